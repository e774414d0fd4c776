#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <memory>
#include <mutex>

#include "client/namespace/namespace_client.h"
#include "mount/kernel_timeouts.h"
#include "mount/page_cache.h"
#include "mount/page_revocations.h"
#include "mount/task_pool.h"
#include "rpc/runtime.h"

namespace exnode::mount {

/// Carries revocations into the mount's cache and the kernel's, and keeps leases on the files that
/// are open for reading. Kernel invalidations can block on locks that requests hold, so they run on
/// their own threads, and a revocation also completes once the kernel's timeout has passed.
class CacheInvalidator final : public client::LeaseListener {
 public:
  CacheInvalidator(fuse_session* session, client::NamespaceClient& names, KernelTimeouts& timeouts,
                   PageCache& pages, rpc::Runtime& timers);

  /// Waits for the invalidations and calls in progress, so requests must still be served.
  void stop();

  void revoke(std::vector<LeaseKey> keys, std::function<void()> done) override;
  void forget(const std::vector<LeaseKey>& keys) override;
  void revoke_shard(ShardId shard, std::function<void()> done) override;
  void prepare_shard_revocation() override { timeouts_.suspend_grants(); }

  /// Ends the kernel's timeout of an entry in the background.
  void expire_entry(LeaseKey key);
  /// Starts to remove `key`, the kernel's outdated entry of `directory`, unless it is in use.
  void prune_entry(InodeId directory, LeaseKey key);
  /// Waits for that before a lookup by `thread` returns `directory`, but only briefly: the thread
  /// may hold the lock that the removal needs. The kernel then repeats the system call once, and
  /// this waits longer when its path walk, which holds no such lock, reaches `parent`.
  void wait_for_prune(InodeId directory, InodeId parent, pid_t thread);
  /// See PageRevocations.
  std::shared_ptr<void> mark_waiting_read(InodeId inode, uint64_t offset, uint64_t length) {
    return page_revocations_.mark_waiting_read(inode, offset, length);
  }

 private:
  /// The revocation completes when its last copy is destroyed, or at its deadline.
  using RevocationHold = std::shared_ptr<void>;

  RevocationHold start_revocation(std::function<void()> done, TimePoint deadline);
  void revoke_pages(const PageCache::OpenFile& file, RevocationHold hold);
  void drop_pages(InodeId inode, RevocationHold hold);
  void invalidate_attributes(InodeId inode, RevocationHold hold);
  /// Leases `inodes` of one shard again, and brings the kernel's pages and sizes up to date.
  void refresh_files(std::vector<InodeId> inodes, RevocationHold hold, int attempt = 1);
  void synchronize_file(const pb::Inode& record);
  void check_open_files();
  /// Runs `task` unless an earlier one of check_open_files for `inode` is unfinished.
  void post_check_task(InodeId inode, TaskPool::Task task);

  fuse_session* const session_;
  client::NamespaceClient& names_;
  KernelTimeouts& timeouts_;
  PageCache& pages_;
  rpc::Runtime& timers_;
  std::mutex mutex_;
  std::condition_variable call_finished_;
  size_t call_count_ = 0;
  absl::flat_hash_set<InodeId> checked_inodes_;
  absl::flat_hash_set<InodeId> refreshing_inodes_;
  std::condition_variable prune_finished_;
  /// The directories whose outdated entry is being removed, with each thread that gave up waiting
  /// and the parent at which it waits again.
  absl::flat_hash_map<InodeId, absl::flat_hash_set<std::pair<pid_t, InodeId>>> prunes_;
  std::atomic<bool> has_prunes_ = false;  ///< Spares lookups the mutex.
  PageRevocations page_revocations_;      // Outlives the tasks that use it.
  TaskPool tasks_;
  rpc::Timer check_timer_;
};

}  // namespace exnode::mount
