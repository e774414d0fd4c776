#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "common/clock.h"
#include "common/ids.h"
#include "proto/inode.pb.h"

namespace exnode::client {

/// Chooses the shard of each new directory. Shallow directories, and those in wide or busy trees,
/// go to the shards in turn; the others stay with their parent, where mkdir and rename need no
/// two-phase commit. A shard with many more inodes than the smallest gets fewer turns. So does an
/// overloaded one, which new directories of any depth also leave. Thread-safe.
class DirectoryPlacement {
 public:
  /// Directories down to this depth are spread; a child of the root has depth 1.
  static constexpr uint32_t kSpreadDepth = 3;
  /// The subdirectory count from which a parent's further subdirectories are spread.
  static constexpr uint32_t kWideSubdirectoryCount = 32;
  /// After this many creations on a shard, the next directory there is spread.
  static constexpr uint32_t kBusyCreationCount = 4096;
  /// A shard is large if it has this many inodes more than 1.25 times those of the smallest.
  static constexpr uint64_t kInodeCountSlack = 10000;
  /// A large shard takes one turn in this many, so that a new shard does not get all the load.
  static constexpr uint64_t kLargeShardTurnInterval = 4;
  static constexpr Duration kInodeCountMaxAge = 10s;

  /// A shard is overloaded if a file's creation takes twice as long there as on another shard, plus
  /// this margin. The latency shows the load of all clients and of the shard's node, at no cost.
  static constexpr Duration kLatencyMargin = 1ms;
  static constexpr uint32_t kMinLatencySampleCount = 256;
  static constexpr Duration kLatencyMaxAge = 1min;
  /// Replaces kBusyCreationCount on an overloaded shard.
  static constexpr uint32_t kOverloadedCreationCount = 32;

  /// Clients should differ in `first_turn`, so that they do not all start on one shard.
  explicit DirectoryPlacement(uint64_t first_turn) : next_turn_(first_turn) {}

  void record_creation(ShardId shard);
  /// Records how long a creation that involved only `shard` took.
  void record_latency(ShardId shard, Duration latency, TimePoint now);
  /// Returns true, once in kInodeCountMaxAge, if the caller should fetch all shards' inode counts.
  bool claim_inode_count_refresh(TimePoint now);
  void set_inode_count(ShardId shard, uint64_t inode_count);
  /// `depth` is that of the new directory, or any value above kSpreadDepth if it is deeper.
  ShardId choose_shard(const pb::Inode& parent, uint32_t depth, uint32_t shard_count,
                       TimePoint now = Clock::now());

 private:
  struct Latency {
    Duration median{};  ///< A running estimate.
    uint64_t sample_count = 0;
    TimePoint sample_time;
  };

  bool is_overloaded(ShardId shard, TimePoint now) const;
  ShardId take_turn(uint32_t shard_count, TimePoint now);

  std::mutex mutex_;
  uint64_t next_turn_;
  absl::flat_hash_map<ShardId, uint64_t> creation_counts_;
  absl::flat_hash_map<ShardId, uint64_t> inode_counts_;
  absl::flat_hash_map<ShardId, Latency> latencies_;
  TimePoint next_refresh_time_;
};

}  // namespace exnode::client
