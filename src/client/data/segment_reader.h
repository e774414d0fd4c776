#pragma once

#include <memory>
#include <vector>

#include "client/data/depot_pool.h"
#include "client/data/transfer_options.h"
#include "common/buffer.h"

namespace exnode::client {

/// Returns true if a read failed because allocations are gone or capabilities are invalid, so that
/// the caller should refetch the segment. If the refetched one fails with kNotFound, its data is
/// lost; kConflict means that some fragments are gone and others unreachable, so a retry may work.
bool is_stale_layout(const Error& error);

/// One read of a logical range of a segment. Construction sends the requests (one for each 4 MiB of
/// a fragment) without blocking, so a caller pipelines by holding several. Destruction abandons
/// them. Every block is checked against its CRC; dead, stalled and corrupt fragments are replaced
/// by another copy or reconstructed. Not thread-safe.
class SegmentRead {
 public:
  /// The range must lie within `segment->length()`; all of it is held in memory.
  SegmentRead(DepotPool& depots, std::shared_ptr<const pb::Segment> segment, uint64_t offset,
              uint64_t length, pb::Priority priority = pb::PRIORITY_FOREGROUND,
              Transfer transfer = Transfer::kRead);
  SegmentRead(SegmentRead&&) noexcept;
  SegmentRead& operator=(SegmentRead&&) noexcept;
  ~SegmentRead();

  /// Blocks and returns the bytes as slices of the received buffers. Errors: see is_stale_layout;
  /// kCorrupt if too many fragments are damaged; kUnavailable after `options.retry_timeout`;
  /// kCancelled, after which it may be called again.
  Result<BufferList> wait_for_bytes(const TransferOptions& options = {});

 private:
  struct Part;
  std::vector<Part> parts_;
};

/// Reads a range with a SegmentRead and waits for it.
Result<BufferList> read_segment(DepotPool& depots, std::shared_ptr<const pb::Segment> segment,
                                uint64_t offset, uint64_t length,
                                const TransferOptions& options = {});

}  // namespace exnode::client
