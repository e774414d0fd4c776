#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "common/ids.h"
#include "meta/store/store.h"
#include "proto/layout_records.pb.h"

namespace exnode::meta {

// Command events. Each is a hint that one of the indexes below has a new entry.
struct SegmentDamaged {
  SegmentId segment;
};
struct SegmentBecameSparse {
  SegmentId segment;
};

/// Visitors return false to stop, and may read the store.
using SegmentVisitor = absl::FunctionRef<bool(SegmentId)>;

/// A record exists from the reservation until a grace period after the segment's death. A segment
/// is dead, for good, once it is closed and has no live byte.
std::optional<pb::SegmentRecord> find_segment(const Reader& store, SegmentId id);

/// Returns, sorted, every inode that references the segment and possibly some that no longer do.
std::vector<InodeId> list_segment_inodes(const Reader& store, const pb::SegmentRecord& record);

/// Visits the segments from `start` on, in ID order. Dead and open ones are included.
void scan_segments(const Reader& store, SegmentId start,
                   absl::FunctionRef<bool(const pb::SegmentRecord&)> visitor);

/// Visits the fragments on `depot` in allocation order from `start` on, those of open and dead
/// segments included. The fragment index is allocation % kMaxFragmentCount.
void scan_depot_fragments(const Reader& store, DepotId depot, AllocationId start,
                          absl::FunctionRef<bool(AllocationId, SegmentId)> visitor);

/// Visits, in ID order, the closed segments of which some but less than half the bytes are live.
void scan_sparse_segments(const Reader& store, SegmentId start, SegmentVisitor visitor);

/// Visits, in ID order, the live segments with a nonzero SegmentRecord.damaged_fragments. Such a
/// fragment may still be readable, in part or in whole.
void scan_damaged_segments(const Reader& store, SegmentId start, SegmentVisitor visitor);

/// Returns the logical bytes, live or dead, for which a closed segment takes space.
inline uint64_t get_written_length(const pb::SegmentRecord& record) {
  return record.segment().length() + record.uncommitted_bytes();
}

/// Returns true if `segment` is in the layout of `policy` itself, so a migration need not copy it.
inline bool is_in_policy_layout(const pb::Segment& segment, PolicyId policy) {
  return segment.policy() == policy && !segment.is_staged();
}

}  // namespace exnode::meta
