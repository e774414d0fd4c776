#include "migrator/swap_executor.h"

#include <utility>

namespace exnode::migrator {

void SwapExecutor::run_swap(ShardId shard, TaskPool::Task swap) {
  if (!try_add_swap(shard)) return swap();
  threads_.post([this, shard, swap = std::move(swap)]() mutable {
    std::exchange(swap, nullptr)();
    remove_swap(shard);
  });
}

bool SwapExecutor::try_add_swap(ShardId shard) {
  const std::lock_guard lock(mutex_);
  size_t& shard_swap_count = shard_swap_counts_[shard];
  if (swap_count_ == kMaxSwapCount || shard_swap_count == max_shard_swap_count_) return false;
  ++shard_swap_count;
  ++swap_count_;
  return true;
}

void SwapExecutor::remove_swap(ShardId shard) {
  const std::lock_guard lock(mutex_);
  --shard_swap_counts_[shard];
  --swap_count_;
}

}  // namespace exnode::migrator
