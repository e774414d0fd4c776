#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "common/ids.h"
#include "common/task_pool.h"

namespace exnode::mount {

/// Keeps a revocation from waiting for the pages of a READ that waits for this mount's commit.
///
/// The shard withholds that commit's reply until the revocation completes, and the READ keeps its
/// pages locked, so each would wait for the other until the lease ran out. Such a READ fetches the
/// file's record again afterwards, so the revocation needs to drop only the other pages.
/// Thread-safe.
class PageRevocations {
 public:
  /// A revocation or a wait lasts until the last copy of its hold is destroyed.
  using Hold = std::shared_ptr<void>;
  /// Drops `length` bytes of pages from `offset`; `length` 0 means up to the end of the file.
  using DropFunction = std::function<void(InodeId inode, uint64_t offset, uint64_t length)>;

  /// `finish_revocation` runs after a partial drop, in place of the rest of the blocked task.
  PageRevocations(TaskPool& tasks, DropFunction drop_pages,
                  std::function<void(InodeId)> finish_revocation)
      : tasks_(tasks),
        drop_pages_(std::move(drop_pages)),
        finish_revocation_(std::move(finish_revocation)) {}

  /// Runs `task`, which drops the pages of `inode`. Keeps `revocation` until it returns, or until
  /// all pages but those of waiting READs have been dropped.
  void post_task(InodeId inode, Hold revocation, TaskPool::Task task);
  /// Marks a READ as waiting. It must fetch the file's record after it has released the result.
  Hold mark_waiting_read(InodeId inode, uint64_t offset, uint64_t length);

 private:
  using Range = std::pair<uint64_t, uint64_t>;  // begin, end
  struct File {
    std::vector<std::shared_ptr<Hold>> revocations;
    std::vector<Range> waiting_ranges;
  };

  /// Applies `change`. If that `may_block` a revocation on a READ, starts a partial drop.
  void update_file(InodeId inode, bool may_block, const std::function<void(File&)>& change);
  void drop_other_pages(InodeId inode, File file);

  TaskPool& tasks_;
  const DropFunction drop_pages_;
  const std::function<void(InodeId)> finish_revocation_;
  std::mutex mutex_;
  absl::flat_hash_map<InodeId, File> files_;
};

}  // namespace exnode::mount
