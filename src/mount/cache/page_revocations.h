#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "common/ids.h"
#include "common/task_pool.h"
#include "proto/inode.pb.h"

namespace exnode::mount {

/// Runs the revocations of each file on one thread at a time, so that a file whose pages are slow
/// to drop does not take the threads of the others. Thread-safe.
class PageRevocations {
 public:
  /// A revocation lasts until the last copy of its hold is destroyed.
  using Hold = std::shared_ptr<void>;

  PageRevocations(TaskPool& tasks, std::function<void(const pb::Inode&)> synchronize)
      : tasks_(tasks), synchronize_(std::move(synchronize)) {}

  /// Keeps `revocation` until `synchronize` has run for `record` or a newer one.
  void post_record(const pb::Inode& record, Hold revocation);

 private:
  struct Batch {
    pb::Inode record;
    std::vector<Hold> revocations;
  };

  void run_batches(InodeId inode);

  TaskPool& tasks_;
  const std::function<void(const pb::Inode&)> synchronize_;
  std::mutex mutex_;
  absl::flat_hash_map<InodeId, Batch> next_batches_;  ///< Of the files that have a task.
};

}  // namespace exnode::mount
