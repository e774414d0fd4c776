#pragma once

#include <algorithm>
#include <cstdint>

#include "proto/exnode.pb.h"

namespace exnode {

/// Maps the logical bytes of a segment to its fragments, as pb::Segment describes.
struct SegmentGeometry {
  uint32_t data_count = 1;
  uint32_t parity_count = 0;
  uint32_t cell_size = 0;

  bool is_mirror() const { return data_count == 1; }
  uint32_t get_fragment_count() const { return data_count + parity_count; }
  uint64_t get_stripe_size() const { return uint64_t{data_count} * cell_size; }

  /// Returns the length of fragment `index` in a segment of `segment_length` logical bytes. For a
  /// data fragment, this is also the fragment offset of its first byte at or after that position.
  uint64_t get_fragment_length(uint32_t index, uint64_t segment_length) const {
    if (is_mirror()) return segment_length;
    const uint64_t remainder = segment_length % get_stripe_size();
    const uint64_t cell_start = index < data_count ? uint64_t{index} * cell_size : 0;
    const uint64_t last_cell_length =
        std::clamp(remainder, cell_start, cell_start + cell_size) - cell_start;
    return segment_length / get_stripe_size() * cell_size + last_cell_length;
  }

  /// Returns the sum of all fragment lengths.
  uint64_t get_stored_bytes(uint64_t segment_length) const {
    return segment_length + parity_count * get_fragment_length(0, segment_length);
  }
};

inline SegmentGeometry get_geometry(const pb::Segment& segment) {
  return {segment.data_count(), segment.parity_count(), segment.cell_size()};
}

/// Returns the committed length of fragment `index`.
inline uint64_t get_fragment_length(const pb::Segment& segment, uint32_t index) {
  return get_geometry(segment).get_fragment_length(index, segment.length());
}

}  // namespace exnode
