#pragma once

#include <memory>

#include "client/data/depot_pool.h"
#include "client/data/transfer_options.h"

namespace exnode::client {

/// Streams fragment `index` of the sealed `segment` (with read capabilities) into `replacement`
/// (with a write capability) and syncs it, in bounded memory. It copies the old fragment where that
/// is readable and reconstructs it elsewhere. Fails with kCorrupt unless the result matches the
/// recorded checksum; other errors are those of SegmentRead and SegmentWriter.
Status rebuild_fragment(DepotPool& depots, std::shared_ptr<const pb::Segment> segment,
                        uint32_t index, const pb::Fragment& replacement,
                        const TransferOptions& options);

}  // namespace exnode::client
