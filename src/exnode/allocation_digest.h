#pragma once

#include <array>
#include <cstdint>

#include "common/hash.h"
#include "common/ids.h"

namespace exnode {

// A depot and a shard compare their sets of closed allocations through a tree of buckets. A bucket
// is an aligned range of allocation IDs, and its digest is the sum of its allocations' hashes.
// These definitions are part of the stored and wire formats.

inline constexpr uint32_t kRootLevel = 0;  ///< One bucket with all IDs of a shard.
inline constexpr uint32_t kLeafLevel = 2;  ///< Buckets of 256 reservations.

constexpr uint64_t get_bucket_width(uint32_t level) {
  return uint64_t{1} << std::array{kShardShift, 24, 14}[level];
}

/// Returns the first ID of the bucket at `level` that holds `allocation`.
constexpr AllocationId get_bucket_start(uint32_t level, AllocationId allocation) {
  return allocation & ~(get_bucket_width(level) - 1);
}

constexpr uint64_t hash_allocation(AllocationId allocation, uint64_t length) {
  return mix_bits(mix_bits(allocation) + length);
}

}  // namespace exnode
