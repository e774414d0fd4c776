#pragma once

#include <cstdint>

namespace exnode {

using ShardId = uint32_t;
using NodeId = uint32_t;    ///< A metadata node; starts at 1.
using DepotId = uint32_t;   ///< One depot disk; starts at 1. A wiped depot gets a new ID.
using PolicyId = uint32_t;  ///< Starts at 1. A policy's definition never changes.

// These IDs hold their shard in the top 16 bits and are never reused.
using InodeId = uint64_t;
using SessionId = uint64_t;      ///< One client incarnation on one shard; 0 means none.
using ReservationId = uint64_t;  ///< A multiple of kMaxFragmentCount.
using SegmentId = uint64_t;      ///< The ID of the reservation that created the segment.
using AllocationId = uint64_t;   ///< Its reservation's ID plus the fragment index.

inline constexpr int kShardShift = 48;
inline constexpr uint32_t kMaxFragmentCount = 64;
inline constexpr ShardId kRootShard = 0;  ///< Holds the root directory and the cluster map.
inline constexpr InodeId kRootInode = 1;
inline constexpr PolicyId kDefaultPolicy = 1;

constexpr ShardId get_shard(uint64_t id) { return static_cast<ShardId>(id >> kShardShift); }

constexpr uint64_t make_id(ShardId shard, uint64_t sequence) {
  return uint64_t{shard} << kShardShift | sequence;
}

constexpr ReservationId get_reservation(AllocationId allocation) {
  return allocation - allocation % kMaxFragmentCount;
}

}  // namespace exnode
