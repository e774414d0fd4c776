#include "meta/layout/repair.h"

#include <algorithm>

#include "exnode/segment_geometry.h"
#include "meta/layout/lineage.h"
#include "meta/layout/segment_editor.h"
#include "meta/layout/target_checks.h"
#include "protocol/operations/layout.h"

namespace exnode::meta {
namespace {

constexpr uint32_t kInheritedDamageFormatVersion = 5;

bool has_allocation(const google::protobuf::RepeatedPtrField<pb::Fragment>& fragments,
                    AllocationId allocation) {
  return std::ranges::count(fragments, allocation, &pb::Fragment::allocation) != 0;
}

/// Returns whether `allocation` belongs to an open segment from an earlier epoch. Only the leader
/// can tell whether the shard has all commits to it, and so whether it may be closed.
bool is_inherited_segment(const CommandContext& context, const pb::AllocationRecord& allocation) {
  return context.format_version >= kInheritedDamageFormatVersion && allocation.length() == 0 &&
         !allocation.is_replacement() &&
         allocation.segment() <
             make_id(context.shard, load_lineage(context.store).epoch().first_id());
}

}  // namespace

Result<uint32_t> find_replaceable_fragment(const pb::SegmentRecord* record, SegmentId segment,
                                           AllocationId allocation) {
  if (record == nullptr || (!record->is_open() && record->live_bytes() == 0)) {
    return make_error(ErrorCode::kNotFound, "segment {:x} has no live byte", segment);
  }
  if (!has_allocation(record->segment().fragments(), allocation)) {
    return make_error(ErrorCode::kConflict, "allocation {:x} is not a fragment of segment {:x}",
                      allocation, segment);
  }
  const uint32_t index = allocation % kMaxFragmentCount;
  if (!record->is_open() && get_fragment_length(record->segment(), index) == 0) {
    return make_error(ErrorCode::kNotFound, "fragment {} of segment {:x} is empty", index, segment);
  }
  return index;
}

Result<pb::ReserveFragmentReply> open_replacement(CommandContext& context,
                                                  const pb::OpenReplacementRequest& request) {
  SegmentEditor segments(context);
  const pb::SegmentRecord* record = segments.find(request.segment());
  const uint32_t index =
      TRY(find_replaceable_fragment(record, request.segment(), request.allocation()));
  if (record->is_open() || record->placement_version() != request.placement_version()) {
    return make_error(ErrorCode::kBusy, "the placement of segment {:x} changed", request.segment());
  }
  pb::ReserveFragmentReply reply;
  *reply.mutable_replacement() =
      segments.open_replacement(request.segment(), index, request.depot(), request.session());
  *reply.mutable_segment() = record->segment();
  reply.set_reservation(get_reservation(reply.replacement().allocation()));
  store_depot_instances(context, reply.reservation(), request.depot_instance());
  reply.set_fragment_index(index);
  reply.set_damaged_fragments(record->damaged_fragments());
  segments.flush();
  return reply;
}

Result<pb::Empty> replace_fragment(CommandContext& context,
                                   const pb::ReplaceFragmentRequest& request) {
  SegmentEditor segments(context);
  const pb::SegmentRecord* record = segments.find(request.segment());
  if (record != nullptr && has_allocation(record->segment().fragments(), request.allocation())) {
    return pb::Empty{};
  }
  if (record == nullptr || !has_allocation(record->replacements(), request.allocation())) {
    return make_closed_error(get_reservation(request.allocation()));
  }
  const uint32_t index = request.allocation() % kMaxFragmentCount;
  const uint32_t expected_checksum = record->segment().fragments(int(index)).checksum();
  if (request.checksum() != expected_checksum) {
    return make_error(ErrorCode::kCorrupt,
                      "rebuilt fragment {} of segment {:x} has checksum {:08x}, expected {:08x}",
                      index, request.segment(), request.checksum(), expected_checksum);
  }
  segments.install_replacement(request.segment(), index);
  segments.flush();
  return pb::Empty{};
}

Result<pb::Empty> report_damage(CommandContext& context, const pb::ReportDamageRequest& request) {
  if (request.allocations_size() > op::kMaxDamageReportSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a damage report has {} allocations, but the limit is {}",
                      request.allocations_size(), op::kMaxDamageReportSize);
  }
  SegmentEditor segments(context);
  for (const AllocationId allocation : request.allocations()) {
    const auto record = find_allocation(context.store, request.depot(), allocation);
    if (!record) continue;
    if (is_held(*record)) {
      // The lost changes may have released one that the depot lacks.
      if (std::ranges::count(request.stored_allocations(), allocation) != 0 ||
          !load_lineage(context.store).is_rolled_back())
        mark_held_allocation_damaged(context, request.depot(), allocation);
      continue;
    }
    if (is_inherited_segment(context, *record)) {
      segments.mark_damaged(record->segment(), allocation % kMaxFragmentCount);
      context.events.emplace_back(ReservationDamaged{record->segment()});
      continue;
    }
    segments.close_reservation(get_reservation(allocation));
    // Closing drops an unfinished replacement and a fragment without a committed byte.
    const auto closed = find_allocation(context.store, request.depot(), allocation);
    if (closed && closed->length() != 0) {
      segments.mark_damaged(record->segment(), allocation % kMaxFragmentCount);
    }
  }
  segments.flush();
  return pb::Empty{};
}

}  // namespace exnode::meta
