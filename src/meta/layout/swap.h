#pragma once

#include "meta/context.h"
#include "proto/layout.pb.h"
#include "proto/layout_records.pb.h"

namespace exnode::meta {

/// A command event: a compaction has moved bytes to `segment`, which may be outside its tier.
struct CompactionSwapped {
  SegmentId segment;
};

/// Returns true if the bytes of `record` still await a migration to `policy`, although a compaction
/// has moved them.
bool awaits_migration(const pb::SegmentRecord& record, PolicyId policy);

/// The handler of op::kSwap (I3, I4, I5). Another command may call it, and must then fail if it
/// fails. Costs two gets and one put for each small file, and a few operations for each segment.
Result<pb::SwapReply> apply_swap(CommandContext& context, const pb::SwapRequest& request);

}  // namespace exnode::meta
