// A segment that has lost more fragments than its parity still serves the ranges that lie wholly in
// its remaining data fragments, as small files often do.
#pragma once

#include "exnode/segment_geometry.h"
#include "exnode/segment_health.h"

namespace exnode {

/// Returns whether the range of `segment` needs no fragment whose bit is set in `absent_mask`.
inline bool is_range_intact(const pb::Segment& segment, uint64_t segment_offset, uint64_t length,
                            uint64_t absent_mask) {
  const SegmentGeometry geometry = get_geometry(segment);
  if (geometry.is_mirror()) return false;
  length = std::min(length, geometry.get_stripe_size());
  for (uint64_t cell = segment_offset / geometry.cell_size;
       cell * geometry.cell_size < segment_offset + length; ++cell) {
    if ((absent_mask >> cell % geometry.data_count & 1) != 0) return false;
  }
  return true;
}

/// Returns the mask of the fragments that are down, lost or damaged.
inline uint64_t get_absent_mask(const SegmentHealth& health) {
  uint64_t mask = 0;
  for (size_t index = 0; index < health.fragments.size(); ++index) {
    if (health.fragments[index] >= FragmentState::kDown) mask |= uint64_t{1} << index;
  }
  return mask;
}

}  // namespace exnode
