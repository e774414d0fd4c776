#include "meta/layout/copy_table.h"

#include <absl/container/flat_hash_map.h>

#include "meta/layout/segment_table.h"

namespace exnode::meta {

const pb::DepotInfo* find_serving_depot(const Reader& store, const ClusterView& cluster,
                                        SegmentId segment) {
  const auto record = find_segment(store, segment);
  if (!record || record->live_bytes() == 0 || record->damaged_fragments() != 0) return nullptr;
  const pb::DepotInfo* depot = cluster.find_depot(record->segment().fragments(0).depot());
  return depot != nullptr && depot->state() == pb::DEPOT_STATE_UP ? depot : nullptr;
}

void scan_extents_with_copies(const Reader& store, InodeId inode, uint64_t begin,
                              absl::FunctionRef<bool(SegmentId)> is_usable,
                              absl::FunctionRef<bool(const Extent&, bool is_copy)> visitor) {
  bool should_continue = true;
  const auto visit_protected_extents = [&](uint64_t end) {
    scan_extents(store, inode, std::exchange(begin, end), end,
                 [&](const Extent& extent) { return should_continue = visitor(extent, false); });
    return should_continue;
  };
  absl::flat_hash_map<SegmentId, bool> usable_segments;
  const auto visit_copy = [&](const Extent& copy) {
    const auto [entry, is_new] = usable_segments.try_emplace(copy.segment);
    if (is_new) entry->second = is_usable(copy.segment);
    if (!entry->second) return visit_protected_extents(copy.get_end());
    if (!visit_protected_extents(copy.offset)) return false;
    begin = copy.get_end();
    return should_continue = visitor(copy, true);
  };
  scan_extents(store, inode, begin, kEndOfOffsets, visit_copy, LayoutTable::kCopyPages);
  if (should_continue) visit_protected_extents(kEndOfOffsets);
}

void scan_fastest_extents(const Reader& store, const ClusterView& cluster, InodeId inode,
                          uint64_t begin, absl::FunctionRef<bool(const Extent&)> visitor) {
  const auto is_usable = [&](SegmentId segment) {
    const pb::DepotInfo* depot = find_serving_depot(store, cluster, segment);
    return depot != nullptr && !depot->health().is_slow();
  };
  scan_extents_with_copies(store, inode, begin, is_usable,
                           [&](const Extent& extent, bool) { return visitor(extent); });
}

Result<bool> CopyEditor::install_copy(const Extent& copy) {
  uint64_t installed_bytes = 0;
  exnode_.visit(copy.offset, copy.get_end(), [&](const Extent& current) {
    if (current == copy.clip(current.offset, current.get_end())) installed_bytes += current.length;
    return true;
  });
  if (installed_bytes == copy.length) return false;
  TRY(segments_.add_reference(copy, inode_));
  exnode_.map(copy, [&](const Extent& removed) { remove_reference(removed); });
  return true;
}

void CopyEditor::drop_range(uint64_t begin, uint64_t end) {
  exnode_.unmap_backward(begin, end, SIZE_MAX,
                         [&](const Extent& removed) { remove_reference(removed); });
}

void CopyEditor::remove_reference(const Extent& extent) {
  const pb::SegmentRecord* record = segments_.find(extent.segment);
  if (record != nullptr && record->live_bytes() != 0) segments_.remove_reference(extent);
}

}  // namespace exnode::meta
