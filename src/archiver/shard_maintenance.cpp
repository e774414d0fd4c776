#include "archiver/shard_maintenance.h"

#include <spdlog/spdlog.h>

#include "archiver/shard_checkpoint.h"
#include "archiver/shard_files.h"
#include "common/buffer.h"

namespace exnode::archiver {
namespace {

/// Changes are merged once they are as large as the checkpoint, within these bounds.
constexpr uint64_t kMinMergeSize = kMiB;
constexpr uint64_t kMaxMergeSize = 128 * kMiB;
constexpr Duration kMinVerificationInterval = 5s;
/// All shards together are verified for one part in this many of the time.
constexpr int kVerificationTimeRatio = 20;
constexpr Duration kMergeRetryInterval = 30s;

}  // namespace

void ShardMaintenance::advance_tasks(bool has_committed, size_t shard_count) {
  if (outcome_.valid()) {
    if (outcome_.wait_for(0s) != std::future_status::ready) return;
    // The next task waits for the commit of a new checkpoint.
    return finish_task(shard_count);
  }
  if (const Status status = follower_.collect_garbage(); !status)
    spdlog::warn("cannot delete obsolete files of the archive: {}", status.error());
  const pb::ArchivedShard* files = follower_.get_committed();
  if (files == nullptr) return;
  if (Clock::now() >= next_verification_time_) return start_task(/*is_merge=*/false);
  // After a failed round, the last change file may be longer than its committed part.
  if (has_committed && is_merge_due(*files)) start_task(/*is_merge=*/true);
}

bool ShardMaintenance::is_merge_due(const pb::ArchivedShard& files) const {
  return Clock::now() >= next_merge_time_ &&
         sum_file_sizes(files.change_files()) >=
             std::clamp(sum_file_sizes(files.checkpoint_files()), kMinMergeSize, kMaxMergeSize);
}

void ShardMaintenance::start_task(bool is_merge) {
  source_ = *follower_.get_committed();
  is_merge_ = is_merge;
  if (is_merge) follower_.seal_change_file();
  const auto run_task = [is_merge, directory = follower_.get_directory(), source = source_,
                         stop_token = stop_token_]() -> Result<pb::ArchivedShard> {
    TRY(check_not_stopped(stop_token));
    if (is_merge) return merge_change_files(directory, source, stop_token);
    TRY(verify_shard_files(directory, source, stop_token));
    return source;
  };
  std::packaged_task<Outcome()> task([run_task] {
    const TimePoint start_time = Clock::now();
    return Outcome{run_task(), Clock::now() - start_time};
  });
  outcome_ = task.get_future();
  pool_.post(std::move(task));
}

void ShardMaintenance::finish_task(size_t shard_count) {
  const auto [files, duration] = outcome_.get();
  if (stop_token_.stop_requested()) return;
  if (!is_merge_) {
    next_verification_time_ =
        Clock::now() + std::max<Duration>(kMinVerificationInterval,
                                          duration * kVerificationTimeRatio * shard_count);
    if (!files) follower_.report_damage(files.error());
  } else if (files) {
    follower_.install_checkpoint(source_, *files);
  } else {
    spdlog::error("cannot merge the changes of shard {}: {}", source_.shard(), files.error());
    follower_.report_garbage();
    next_verification_time_ = {};
    next_merge_time_ = Clock::now() + kMergeRetryInterval;
  }
}

}  // namespace exnode::archiver
