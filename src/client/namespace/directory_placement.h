#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "common/clock.h"
#include "common/ids.h"
#include "proto/inode.pb.h"

namespace exnode::client {

/// Chooses the shard of each new directory. Shallow directories, and those in wide or busy trees,
/// go to the shards in turn; the others stay with their parent, where mkdir and rename need no
/// two-phase commit. A shard with many more inodes than the smallest gets fewer turns. Thread-safe.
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

  /// Clients should differ in `first_turn`, so that they do not all start on one shard.
  explicit DirectoryPlacement(uint64_t first_turn) : next_turn_(first_turn) {}

  void record_creation(ShardId shard);
  /// Returns true, once in kInodeCountMaxAge, if the caller should fetch all shards' inode counts.
  bool claim_inode_count_refresh(TimePoint now);
  void set_inode_count(ShardId shard, uint64_t inode_count);
  /// `depth` is that of the new directory, or any value above kSpreadDepth if it is deeper.
  ShardId choose_shard(const pb::Inode& parent, uint32_t depth, uint32_t shard_count);

 private:
  ShardId take_turn(uint32_t shard_count);

  std::mutex mutex_;
  uint64_t next_turn_;
  absl::flat_hash_map<ShardId, uint64_t> creation_counts_;
  absl::flat_hash_map<ShardId, uint64_t> inode_counts_;
  TimePoint next_refresh_time_;
};

}  // namespace exnode::client
