#pragma once

#include <future>

#include "archiver/shard_follower.h"
#include "common/task_pool.h"

namespace exnode::archiver {

/// Verifies the files of one shard and merges its changes into a checkpoint. The tasks run on
/// `pool`, so that they delay no restore point.
class ShardMaintenance {
 public:
  ShardMaintenance(ShardFollower& follower, TaskPool& pool, std::stop_token stop_token)
      : follower_(follower), pool_(pool), stop_token_(std::move(stop_token)) {}

  /// Runs between two rounds. It applies the result of a finished task, deletes obsolete files and
  /// starts a task that is due. `has_committed` says whether the last round succeeded.
  void advance_tasks(bool has_committed, size_t shard_count);

 private:
  struct Outcome {
    Result<pb::ArchivedShard> files;
    Duration duration;
  };

  bool is_merge_due(const pb::ArchivedShard& files) const;
  void start_task(bool is_merge);
  void finish_task(size_t shard_count);

  ShardFollower& follower_;
  TaskPool& pool_;
  const std::stop_token stop_token_;
  /// RocksDB ends the process at a corrupt table, so the first task is a verification.
  TimePoint next_verification_time_;
  TimePoint next_merge_time_;
  // The running task, if `outcome_` is valid.
  std::future<Outcome> outcome_;
  pb::ArchivedShard source_;
  bool is_merge_ = false;
};

}  // namespace exnode::archiver
