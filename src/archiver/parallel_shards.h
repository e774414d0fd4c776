#pragma once

#include <absl/functional/function_ref.h>

#include <future>
#include <vector>

#include "common/error.h"
#include "common/ids.h"
#include "common/task_pool.h"

namespace exnode::archiver {

/// Runs `function` on `pool` for each shard below `shard_count`, waits for all, and returns the
/// first error with its shard.
inline Status run_on_shards(TaskPool& pool, size_t shard_count,
                            absl::FunctionRef<Status(ShardId)> function) {
  std::vector<std::future<Status>> results;
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    std::packaged_task<Status()> task([function, shard] { return function(shard); });
    results.push_back(task.get_future());
    pool.post(std::move(task));
  }
  for (const auto& result : results) result.wait();
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    if (const Status status = results[shard].get(); !status)
      return make_error(status.error().code, "shard {}: {}", shard, status.error());
  }
  return {};
}

}  // namespace exnode::archiver
