#pragma once

#include "migrator/services.h"
#include "proto/work_claims.pb.h"

namespace exnode::migrator {

/// Swaps in the copy of the whole segment of `order`, and returns the live bytes that this moved.
Result<uint64_t> swap_segment(client::MetaClient& meta, const ClaimContext& claim,
                              const pb::CopyOrder& order, const pb::SegmentProgress& progress);

}  // namespace exnode::migrator
