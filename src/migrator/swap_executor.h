#pragma once

#include <map>
#include <mutex>

#include "common/ids.h"
#include "common/task_pool.h"

namespace exnode::migrator {

/// Runs the swaps of finished copies on its own threads, so that workers copy further orders while
/// a shard delays the admission (journal/worker-waits.md). Thread-safe.
class SwapExecutor {
 public:
  static constexpr size_t kMaxSwapCount = 32;

  /// `max_shard_swap_count` bounds what this migrator adds to one shard's admission queue, and
  /// leaves threads for the other shards.
  explicit SwapExecutor(size_t max_shard_swap_count)
      : max_shard_swap_count_(max_shard_swap_count) {}

  /// Returns at once, unless kMaxSwapCount swaps, or `max_shard_swap_count` of `shard`, are
  /// pending. It then runs `swap` on the calling thread, which thus takes no further claim.
  void run_swap(ShardId shard, TaskPool::Task swap);

 private:
  bool try_add_swap(ShardId shard);
  void remove_swap(ShardId shard);

  const size_t max_shard_swap_count_;
  std::mutex mutex_;
  std::map<ShardId, size_t> shard_swap_counts_;
  size_t swap_count_ = 0;
  TaskPool threads_{kMaxSwapCount, "swap"};
};

}  // namespace exnode::migrator
