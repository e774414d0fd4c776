#pragma once

#include <optional>
#include <vector>

#include "client/data/buffer_queue.h"
#include "exnode/checksums.h"
#include "exnode/erasure_code.h"
#include "exnode/segment_geometry.h"

namespace exnode::client {

/// The next bytes of one fragment.
struct FragmentAppend {
  uint64_t offset = 0;
  BufferList payload;
  std::vector<uint32_t> checksums;
};

/// Turns a segment's logical bytes into fragment appends, with parity and checksums. Does no I/O.
class StripeEncoder {
 public:
  explicit StripeEncoder(SegmentGeometry geometry);

  void add_bytes(const BufferList& bytes) { pending_.add_buffers(bytes); }
  uint64_t get_pending_length() const { return pending_.get_size(); }

  /// Encodes the first `length` pending bytes and returns one append for each fragment. Only the
  /// last call for an erasure code may end within a stripe.
  std::vector<FragmentAppend> encode_pending(uint64_t length);
  /// Returns the length and checksums of all that was encoded.
  pb::SegmentProgress get_progress(uint64_t segment_id) const;

 private:
  void encode_stripe(uint64_t length, std::vector<FragmentAppend>& appends);
  /// Fills the parity cells of one stripe, and adds all its cells to the checksums.
  void code_cells(const std::vector<BufferList>& cells);

  SegmentGeometry geometry_;
  std::optional<ErasureCoder> coder_;  ///< Absent for a mirror.
  BufferQueue pending_;
  uint64_t encoded_length_ = 0;
  std::vector<FragmentChecksummer> checksummers_;  ///< The copies of a mirror share one.
};

}  // namespace exnode::client
