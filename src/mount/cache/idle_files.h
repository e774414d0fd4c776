#pragma once

#include <map>

#include "client/meta/inode_watch.h"
#include "common/task_pool.h"
#include "mount/cache/inode_synchronizer.h"

namespace exnode::mount {

/// Bounds the open files that have a lease and a periodic check of their own, the active ones, by
/// making the others idle. One watch for each shard covers all of its idle files, so they cost no
/// time until they change (journal/open-files.md). Thread-safe; no call blocks but stop.
class IdleFiles {
 public:
  /// Keeps a revocation from completing.
  using Hold = std::shared_ptr<void>;
  struct Actions {
    /// Brings the kernel's pages and attributes of files of one shard up to date.
    std::function<void(std::vector<InodeId>, Hold)> refresh_files;
    std::function<void(InodeId, Hold)> drop_pages;
  };

  /// Pages are dropped once less than `lapse_margin` of their watch remains.
  IdleFiles(client::MetaClient& meta, client::MetadataCache& cache, PageCache& pages,
            InodeSynchronizer& synchronizer, Duration lapse_margin, Actions actions);
  ~IdleFiles() { stop(); }
  void stop() { strand_->stop(); }

  /// Renews the watches, and makes files idle if too many are active.
  void tick();
  /// Activates and refreshes those of `inodes`, all of one shard, that differ from the kernel's.
  void revoke_files(std::vector<InodeId> inodes, Hold hold);
  /// Keeps `hold` until the pages of the shard's idle files are dropped and its watch has resumed.
  void revoke_shard(ShardId shard, Hold hold);

 private:
  struct Watch {
    client::InodeRanges ranges;
    client::Lease lease;
    uint64_t sequence = 0;  ///< Of the last request.
    TimePoint next_request_time;
    bool is_granted = false;     ///< The shard has `ranges`, and not those of an earlier request.
    bool is_continuous = false;  ///< The lease has not lapsed since the last grant.
    /// A sweep verifies every idle file, for changes that were made without a watch.
    bool needs_sweep = false;
    bool has_sweep_call = false;
    std::vector<InodeId> unswept_inodes;
  };

  // These run on `strand_`.
  void update_watches();
  void update_watch(ShardId shard, const std::vector<InodeId>& candidates);
  /// Returns whether `watch` covers all of `candidates`.
  bool deactivate_files(const Watch& watch, const std::vector<InodeId>& candidates);
  void request_watch(ShardId shard, bool has_candidates, Hold hold);
  void handle_lapse(ShardId shard, const Hold& hold);
  void continue_sweep(ShardId shard);
  /// Fetches the records without leases, for compare_files. Then calls `done`.
  void verify_files(std::vector<InodeId> inodes, Hold hold, TaskPool::Task done = [] {});
  void compare_files(const std::vector<InodeId>& inodes, const Result<pb::GetInodesReply>& reply,
                     const Hold& hold);

  client::MetaClient& meta_;
  client::MetadataCache& cache_;
  PageCache& pages_;
  InodeSynchronizer& synchronizer_;
  const Duration lapse_margin_;
  const Actions actions_;
  std::atomic<bool> has_queued_tick_ = false;
  std::map<ShardId, Watch> watches_;
  uint64_t last_sequence_ = 0;
  size_t active_count_ =
      0;  ///< At the last tick, plus the files that compare_files activated since.
  /// Shared with the calls in progress, whose replies it drops after stop.
  const std::shared_ptr<TaskPool> strand_ = std::make_shared<TaskPool>(1, "idle-files");
};

}  // namespace exnode::mount
