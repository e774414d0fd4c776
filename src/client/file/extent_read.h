#pragma once

#include <memory>
#include <vector>

#include "client/data/segment_reader.h"
#include "client/file/layout_cache.h"

namespace exnode::client {

/// A started read of a range of a segment, which several extents and threads may share.
class SharedTransfer;
class SegmentCache;

/// A started read of one extent. Thread-safe.
struct ExtentRead {
  Extent extent;
  std::shared_ptr<SharedTransfer> transfer;

  /// Adds the extent's bytes to `output`, at their file offsets.
  Status wait_for_bytes(const TransferOptions& options, ByteMap& output) const;
};

/// Returns a read for each of `sources`, in any order. Extents that are close in one segment share
/// a transfer, because the small writes of one batch are stored side by side. Unless `cache` is
/// null, reads use its transfers, and add theirs when they succeed.
std::vector<ExtentRead> start_extent_reads(DepotPool& depots, SegmentCache* cache,
                                           std::vector<MappedExtent> sources,
                                           Transfer kind = Transfer::kRead);

}  // namespace exnode::client
