#include "meta/layout/release_holds.h"

#include "meta/layout/keys.h"
#include "meta/layout/number_record.h"

namespace exnode::meta {
namespace {

constexpr std::array kHolders{ReleaseHolder::kBackup};

Key make_hold_key(ReleaseHolder holder) {
  return make_layout_key(LayoutTable::kReleaseHolds, static_cast<uint64_t>(holder));
}

}  // namespace

void set_release_hold(Transaction& store, ReleaseHolder holder, uint64_t first_index) {
  CHECK(first_index != 0);
  store_number(store, make_hold_key(holder), first_index);
}

void clear_release_hold(Transaction& store, ReleaseHolder holder) {
  store.erase(make_hold_key(holder));
}

bool is_release_held(const Reader& store, uint64_t command_index) {
  return std::ranges::any_of(kHolders, [&](ReleaseHolder holder) {
    const uint64_t first_index = load_number(store, make_hold_key(holder));
    return first_index != 0 && first_index <= command_index;
  });
}

std::map<DepotId, uint64_t> list_held_bytes(const Reader& store) {
  std::map<DepotId, uint64_t> byte_counts;
  const Key prefix = make_layout_key(LayoutTable::kHeldBytes);
  store.scan(prefix, prefix, [&](std::string_view key, std::string_view value) {
    byte_counts[get_key_number(key, 0)] = parse_record<NumberRecord>(value).value();
    return true;
  });
  return byte_counts;
}

std::map<std::string, uint64_t> sum_held_bytes(const Reader& store, const ClusterView& cluster) {
  std::map<std::string, uint64_t> byte_counts;
  for (const auto& [id, byte_count] : list_held_bytes(store)) {
    if (const pb::DepotInfo* depot = cluster.find_depot(id))
      byte_counts[depot->tier()] += byte_count;
  }
  return byte_counts;
}

}  // namespace exnode::meta
