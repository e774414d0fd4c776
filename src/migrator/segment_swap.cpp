#include "migrator/segment_swap.h"

#include "protocol/operations/work.h"

namespace exnode::migrator {

Result<uint64_t> swap_segment(client::MetaClient& meta, const ClaimContext& claim,
                              const pb::CopyOrder& order, const pb::SegmentProgress& progress) {
  pb::SwapSegmentRequest request;
  request.set_queue(order.queue());
  request.set_segment(order.segments(0).id());
  request.set_prepared_swap(order.prepared_swap());
  *request.mutable_progress() = progress;
  return TRY(meta.call(op::kSwapSegment, claim.shard, request, claim.get_call_options()))
      .swapped_bytes();
}

}  // namespace exnode::migrator
