#include "meta/layout/fsck_queries.h"

#include "exnode/cached_copies.h"
#include "exnode/intact_range.h"
#include "meta/layout/allocation_table.h"
#include "meta/layout/exnode_table.h"
#include "meta/layout/segment_table.h"
#include "protocol/operations/layout.h"

namespace exnode::meta {
namespace {

constexpr int kAllocationPageSize = 1024;
constexpr size_t kSegmentPageSize = 256;
constexpr int kMaxSegmentFiles = 256;
constexpr size_t kMaxVisitedExtents = 65536;

Result<pb::AllocationStatuses> query_allocations(QueryContext& context,
                                                 const pb::CheckAllocationsRequest& request) {
  if (request.allocations_size() > op::kMaxRenewalAllocations) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a query has {} allocations, but the limit is {}", request.allocations_size(),
                      op::kMaxRenewalAllocations);
  }
  return check_allocations(context.store, context.shard, request.depot(),
                           {request.allocations().data(), size_t(request.allocations_size())});
}

uint64_t get_committed_length(const Reader& store, AllocationId allocation,
                              const pb::AllocationRecord& record) {
  if (record.length() > 0 || record.is_replacement()) return record.length();
  return get_fragment_length(find_segment(store, record.segment())->segment(),
                             allocation % kMaxFragmentCount);
}

Result<pb::ListExpectedAllocationsReply> list_expected_allocations(
    QueryContext& context, const pb::ListExpectedAllocationsRequest& request) {
  pb::ListExpectedAllocationsReply reply;
  reply.set_end(kEndOfOffsets);
  int visited_count = 0;
  scan_allocations(context.store, request.depot(), request.start(),
                   [&](AllocationId allocation, const pb::AllocationRecord& record) {
                     if (++visited_count > kAllocationPageSize) {
                       reply.set_end(allocation);
                       return false;
                     }
                     if (is_held(record)) return true;
                     pb::ExpectedAllocation& expected = *reply.add_allocations();
                     expected.set_allocation(allocation);
                     expected.set_length(get_committed_length(context.store, allocation, record));
                     return true;
                   });
  return reply;
}

Result<pb::GetExpectedFragmentReply> get_expected_fragment(
    QueryContext& context, const pb::GetExpectedFragmentRequest& request) {
  const auto allocation = find_allocation(context.store, request.depot(), request.allocation());
  const auto record =
      allocation ? find_segment(context.store, allocation->segment()) : std::nullopt;
  for (int index = 0; record && index < record->segment().fragments_size(); ++index) {
    const pb::Fragment& fragment = record->segment().fragments(index);
    if (fragment.allocation() != request.allocation()) continue;
    pb::GetExpectedFragmentReply reply;
    reply.set_length(get_fragment_length(record->segment(), index));
    reply.set_checksum(fragment.checksum());
    return reply;
  }
  return make_error(ErrorCode::kNotFound, "no segment names allocation {:#x} on depot {}",
                    request.allocation(), request.depot());
}

Result<pb::ListSegmentsReply> list_segments(QueryContext& context,
                                            const pb::ListSegmentsRequest& request) {
  pb::ListSegmentsReply reply;
  reply.set_end(kEndOfOffsets);
  size_t visited_count = 0;
  scan_segments(context.store, request.start(), [&](const pb::SegmentRecord& record) {
    if (++visited_count > kSegmentPageSize) {
      reply.set_end(record.segment().id());
      return false;
    }
    if (record.live_bytes() == 0 || holds_copies(record.segment())) return true;
    pb::Segment& segment = *reply.add_segments() = record.segment();
    segment.set_damaged_fragments(record.damaged_fragments());
    return true;
  });
  return reply;
}

/// Once kMaxVisitedExtents extents have been read, it lists the remaining candidates unverified.
Result<pb::ListSegmentFilesReply> list_segment_files(QueryContext& context,
                                                     const pb::ListSegmentFilesRequest& request) {
  pb::ListSegmentFilesReply reply;
  const auto record = find_segment(context.store, request.segment());
  if (!record) return reply;
  size_t visited_count = 0;
  for (const InodeId inode : list_segment_inodes(context.store, *record)) {
    if (inode < request.start()) continue;
    if (reply.inodes_size() == kMaxSegmentFiles || visited_count >= kMaxVisitedExtents) {
      reply.set_next_start(inode);
      break;
    }
    scan_extents(context.store, inode, 0, kEndOfOffsets, [&](const Extent& extent) {
      const bool is_match =
          extent.segment == request.segment() &&
          (request.absent_mask() == 0 || !is_range_intact(record->segment(), extent.segment_offset,
                                                          extent.length, request.absent_mask()));
      if (!is_match && ++visited_count < kMaxVisitedExtents) return true;
      reply.add_inodes(inode);
      return false;
    });
  }
  return reply;
}

}  // namespace

void register_fsck_queries(Registry& registry) {
  registry.add_query(op::kGetExpectedFragment, get_expected_fragment);
  registry.add_long_query(op::kCheckAllocations, query_allocations);
  registry.add_long_query(op::kListExpectedAllocations, list_expected_allocations);
  registry.add_long_query(op::kListSegments, list_segments);
  registry.add_long_query(op::kListSegmentFiles, list_segment_files);
}

}  // namespace exnode::meta
