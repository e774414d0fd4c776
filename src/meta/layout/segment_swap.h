#pragma once

#include "meta/context.h"
#include "proto/segment_swap.pb.h"

namespace exnode::meta {

/// Re-encodes every file of a segment by rewriting the segment's record. It reads no inode or
/// extent. The segment keeps its ID and its bytes, and has new allocation IDs (I1).
Result<pb::SwapSegmentReply> apply_segment_swap(CommandContext& context,
                                                const pb::SwapSegmentRequest& request);

}  // namespace exnode::meta
