#pragma once

#include "meta/context.h"
#include "proto/layout.pb.h"
#include "proto/layout_records.pb.h"

namespace exnode::meta {

/// A command event: a fragment of an open segment from an earlier epoch is damaged.
struct ReservationDamaged {
  ReservationId reservation;
};

/// Returns the index of `allocation` in a live segment, or the error of op::kReserveFragment.
Result<uint32_t> find_replaceable_fragment(const pb::SegmentRecord* record, SegmentId segment,
                                           AllocationId allocation);

/// The replicated step of op::kReserveFragment. The reply has no capabilities.
Result<pb::ReserveFragmentReply> open_replacement(CommandContext& context,
                                                  const pb::OpenReplacementRequest& request);

/// The handler of op::kReplaceFragment.
Result<pb::Empty> replace_fragment(CommandContext& context,
                                   const pb::ReplaceFragmentRequest& request);

/// The handler of op::kReportDamage.
Result<pb::Empty> report_damage(CommandContext& context, const pb::ReportDamageRequest& request);

}  // namespace exnode::meta
