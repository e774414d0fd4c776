#include "meta/work/queues/data_loss.h"

#include <absl/container/flat_hash_map.h>

#include "exnode/intact_range.h"
#include "meta/layout/exnode_table.h"
#include "meta/layout/swap.h"

namespace exnode::meta {
namespace {

bool are_extents_destroyed(const pb::SegmentRecord& record, const std::vector<Extent>& extents,
                           const ClusterView& cluster, bool has_met_damage) {
  const pb::Segment& segment = record.segment();
  const SegmentHealth health =
      assess_segment(segment, cluster, {.damaged_mask = record.damaged_fragments()});
  uint32_t retired_count = 0;
  uint32_t damaged_count = 0;
  bool has_unavailable_depot = false;
  for (int index = 0; index < segment.fragments_size(); ++index) {
    const pb::DepotInfo* depot = cluster.find_depot(segment.fragments(index).depot());
    if (depot == nullptr || health.fragments[index] == FragmentState::kEmpty) continue;
    if (is_retired(*depot)) {
      ++retired_count;
    } else if (depot->state() != pb::DEPOT_STATE_UP) {
      has_unavailable_depot = true;
    } else if (health.fragments[index] == FragmentState::kDamaged) {
      ++damaged_count;
    }
  }
  if (!has_met_damage || has_unavailable_depot) damaged_count = 0;
  return retired_count + damaged_count > segment.parity_count() &&
         !std::ranges::all_of(extents, [&](const Extent& extent) {
           return is_range_intact(segment, extent.segment_offset, extent.length,
                                  get_absent_mask(health));
         });
}

}  // namespace

bool has_uncopied_bytes(const Reader& store, const FileRange& range, PolicyId policy) {
  return std::ranges::any_of(range.sources, [&](const Extent& source) {
    bool is_uncopied = false;
    const uint64_t end = std::min(source.get_end(), range.end);
    scan_extents(store, range.inode, source.offset, end, [&](const Extent& extent) {
      is_uncopied = extent == source.clip(extent.offset, extent.get_end()) ||
                    awaits_migration(find_segment(store, extent.segment).value(), policy);
      return !is_uncopied;
    });
    return is_uncopied;
  });
}

bool is_range_destroyed(const Reader& store, const ClusterView& cluster, const FileRange& range,
                        PolicyId policy, bool has_met_damage) {
  absl::flat_hash_map<SegmentId, std::vector<Extent>> segments;
  scan_extents(store, range.inode, range.begin, range.end, [&](const Extent& extent) {
    segments[extent.segment].push_back(extent);
    return true;
  });
  bool has_destroyed_segment = false;
  for (const auto& [id, extents] : segments) {
    const pb::SegmentRecord record = find_segment(store, id).value();
    if (is_in_policy_layout(record.segment(), policy)) continue;
    if (!are_extents_destroyed(record, extents, cluster, has_met_damage)) return false;
    has_destroyed_segment = true;
  }
  return has_destroyed_segment;
}

}  // namespace exnode::meta
