#include "meta/layout/segment_table.h"

#include <algorithm>

#include "meta/layout/allocation_table.h"
#include "meta/layout/keys.h"

namespace exnode::meta {
namespace {

void scan_segment_index(const Reader& store, LayoutTable table, SegmentId start,
                        SegmentVisitor visitor) {
  store.scan(
      make_layout_key(table), make_layout_key(table, start),
      [&](std::string_view key, std::string_view) { return visitor(get_key_number(key, 0)); });
}

}  // namespace

std::optional<pb::SegmentRecord> find_segment(const Reader& store, SegmentId id) {
  return store.load<pb::SegmentRecord>(make_layout_key(LayoutTable::kSegments, id));
}

std::vector<InodeId> list_segment_inodes(const Reader& store, const pb::SegmentRecord& record) {
  std::vector<InodeId> inodes(record.recent_inodes().begin(), record.recent_inodes().end());
  for (uint32_t index = 0; index < record.inode_list_count(); ++index) {
    const auto list = store.load<pb::InodeList>(
        make_layout_key(LayoutTable::kInodeLists, record.segment().id(), index));
    CHECK(list);
    InodeId inode = 0;
    for (const uint64_t delta : list->deltas()) inodes.push_back(inode += delta);
  }
  std::ranges::sort(inodes);
  inodes.erase(std::unique(inodes.begin(), inodes.end()), inodes.end());
  return inodes;
}

void scan_segments(const Reader& store, SegmentId start,
                   absl::FunctionRef<bool(const pb::SegmentRecord&)> visitor) {
  store.scan(make_layout_key(LayoutTable::kSegments),
             make_layout_key(LayoutTable::kSegments, start),
             [&](std::string_view, std::string_view value) {
               return visitor(parse_record<pb::SegmentRecord>(value));
             });
}

void scan_depot_fragments(const Reader& store, DepotId depot, AllocationId start,
                          absl::FunctionRef<bool(AllocationId, SegmentId)> visitor) {
  scan_allocations(
      store, depot, start, [&](AllocationId allocation, const pb::AllocationRecord& record) {
        return record.is_replacement() || is_held(record) || visitor(allocation, record.segment());
      });
}

void scan_sparse_segments(const Reader& store, SegmentId start, SegmentVisitor visitor) {
  scan_segment_index(store, LayoutTable::kSparseSegments, start, visitor);
}

void scan_damaged_segments(const Reader& store, SegmentId start, SegmentVisitor visitor) {
  scan_segment_index(store, LayoutTable::kDamagedSegments, start, visitor);
}

}  // namespace exnode::meta
