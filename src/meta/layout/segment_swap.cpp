#include "meta/layout/segment_swap.h"

#include "meta/layout/prepared_swaps.h"
#include "meta/layout/segment_editor.h"
#include "meta/layout/segment_table.h"

namespace exnode::meta {
namespace {

Status check_copy(const pb::SegmentRecord& source, const pb::SegmentRecord& copy, PolicyId policy) {
  if (!is_in_policy_layout(copy.segment(), policy) || copy.live_bytes() != 0 ||
      copy.segment().length() != source.segment().length()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "segment {:x} with policy {} and length {} is not an unreferenced copy of "
                      "segment {:x} with policy {} and length {}",
                      copy.segment().id(), copy.segment().policy(), copy.segment().length(),
                      source.segment().id(), policy, source.segment().length());
  }
  return {};
}

}  // namespace

Result<pb::SwapSegmentReply> apply_segment_swap(CommandContext& context,
                                                const pb::SwapSegmentRequest& request) {
  pb::SwapSegmentReply reply;
  SegmentEditor segments(context);
  const pb::SegmentRecord* source = segments.find(request.segment());
  if (source == nullptr || source->live_bytes() == 0 ||
      (source->last_swap() != 0 && source->last_swap() == request.prepared_swap())) {
    return reply;
  }
  const auto prepared = find_prepared_swap(context.store, request.segment());
  if (!prepared || prepared->id() != request.prepared_swap() || source->is_open()) {
    return make_error(ErrorCode::kConflict,
                      "prepared swap {} of segment {:x} was cancelled by a change of its files",
                      request.prepared_swap(), request.segment());
  }
  TRY(segments.apply_progress(request.progress()));
  const SegmentId copy = request.progress().segment();
  TRY(check_copy(*source, *segments.find(copy), prepared->policy()));
  segments.exchange_fragments(request.segment(), copy, prepared->id());
  PreparedSwapEditor(context).cancel_segment(request.segment());
  reply.set_swapped_bytes(source->live_bytes());
  segments.flush();
  return reply;
}

}  // namespace exnode::meta
