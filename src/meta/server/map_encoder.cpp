#include "meta/server/map_encoder.h"

#include <algorithm>

#include "common/hash.h"

namespace exnode::meta {
namespace {

uint64_t compute_depot_digest(const pb::ClusterMap& map) {
  uint64_t digest = 1;
  for (const pb::DepotInfo& depot : map.depots())
    digest = mix_bits(digest + std::hash<std::string>()(depot.SerializeAsString()));
  return digest;
}

/// Returns false, and changes nothing, unless both maps have the same depot IDs.
bool remove_unchanged_depots(const pb::ClusterMap& base, pb::ClusterMap& map) {
  if (!std::ranges::equal(base.depots(), map.depots(), {}, &pb::DepotInfo::id, &pb::DepotInfo::id))
    return false;
  google::protobuf::RepeatedPtrField<pb::DepotInfo> depots;
  depots.Swap(map.mutable_depots());
  for (int index = 0; index < depots.size(); ++index) {
    if (depots[index].SerializeAsString() != base.depots(index).SerializeAsString())
      *map.add_depots() = std::move(depots[index]);
  }
  return true;
}

}  // namespace

MapEncoder::EncodedMap MapEncoder::encode_map(std::shared_ptr<const ClusterView> view,
                                              const pb::GetMapRequest& request,
                                              bool includes_keys) {
  const std::lock_guard lock(mutex_);
  if (bases_.empty() || view->get_map().version() > bases_.front().view->get_map().version()) {
    const uint64_t digest = compute_depot_digest(view->get_map());
    bases_.push_front({digest, std::move(view)});
    if (bases_.size() > kMaxBaseCount) bases_.pop_back();
    encodings_.clear();
  }
  const auto base = std::ranges::find(bases_, request.depot_digest(), &Base::depot_digest);
  const bool has_base = base != bases_.end();
  const auto [entry, is_new] =
      encodings_.try_emplace({has_base ? base->depot_digest : 0, includes_keys});
  EncodedMap& encoded = entry->second;
  if (!is_new) return encoded;
  pb::ClusterMap map = bases_.front().view->get_map();
  if (!includes_keys) map.clear_capability_keys();
  encoded.reply.set_depot_digest(bases_.front().depot_digest);
  encoded.reply.set_has_only_changed_depots(has_base &&
                                            remove_unchanged_depots(base->view->get_map(), map));
  encoded.payload = Buffer::copy_from(map.SerializeAsString());
  return encoded;
}

}  // namespace exnode::meta
