#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <mutex>

#include "client/namespace/namespace_client.h"
#include "common/task_pool.h"
#include "mount/cache/acl_expiry.h"
#include "mount/cache/entry_notifier.h"
#include "mount/cache/idle_files.h"
#include "mount/cache/inode_synchronizer.h"
#include "mount/cache/kernel_timeouts.h"
#include "mount/cache/late_replies.h"
#include "mount/cache/page_cache.h"
#include "mount/cache/page_revocations.h"
#include "rpc/runtime.h"

namespace exnode::mount {

/// Carries revocations into the mount's cache and the kernel's. It keeps a lease on every inode
/// that the kernel can use without a request: those that are open or have a timeout running.
/// IdleFiles bounds their number. Kernel invalidations can block on locks that requests hold, so
/// they run on their own threads, and a revocation also completes once the kernel's timeout has
/// passed. The pages and size of an open file have no timeout.
class CacheInvalidator final : public client::LeaseListener {
 public:
  CacheInvalidator(client::MetaClient& meta, client::NamespaceClient& names,
                   KernelTimeouts& timeouts, DirectoryNodes& nodes, PageCache& pages,
                   InodeSynchronizer& synchronizer, LateReplies& late_replies, rpc::Runtime& timers,
                   std::stop_token stop_token);

  /// Waits for the invalidations and calls in progress, so requests must still be served.
  void stop();

  void revoke(std::vector<LeaseKey> keys, std::function<void(size_t)> done) override;
  void forget(const std::vector<LeaseKey>& keys) override;
  void revoke_shard(ShardId shard, std::function<void()> done) override;
  void handle_lapse(ShardId shard) override;
  void prepare_shard_revocation() override { timeouts_.suspend_grants(); }

  AclExpiry& get_acl_expiry() { return acl_expiry_; }
  EntryNotifier& get_entry_notifier() { return entry_notifier_; }
  /// Ends the kernel's timeout of an entry in the background.
  void expire_entry(LeaseKey key) { notify_entry(std::move(key), FUSE_LL_EXPIRE_ONLY, nullptr); }
  /// Follows a change of `name` in the directory `node`, or of its attributes if `name` is empty.
  /// The kernel updates only that node, so this waits for the timeouts of the directory's others.
  void update_other_nodes(NodeId node, const std::string& name = {});

 private:
  /// The revocation completes when its last copy is destroyed, or at its deadline.
  using RevocationHold = std::shared_ptr<void>;

  struct RenewalDelay {
    TimePoint due_time;
    Duration interval{};
  };
  using RenewalDelays = absl::flat_hash_map<InodeId, RenewalDelay>;

  /// Exists while the kernel may still hold a revoked entry with a timeout.
  struct RevokedEntry {
    LeaseKey key;
    RevocationHold hold;
    std::promise<void> end;  ///< Its destruction makes its future ready.
  };

  RevocationHold start_revocation(std::function<void()> done, TimePoint deadline);
  /// Removes from the kernel what it holds of `shard` without a timeout, except for file sizes.
  /// Returns the shard's active files.
  std::vector<InodeId> drop_kernel_caches(ShardId shard, const RevocationHold& hold);
  /// Polls `entries` until each has left the kernel, or is being mutated and so gets block_walks.
  void watch_revoked_entries(std::vector<std::weak_ptr<RevokedEntry>> entries);
  /// Completes a revocation without the directory's lock, whose holder may be waiting for the
  /// revoking mount. Path walks through the directory wait instead, while `entry` exists.
  void block_walks(const std::shared_ptr<RevokedEntry>& entry);
  /// Removes the kernel's entry if it has changed, and else only ends its timeout: a failed command
  /// and an eviction also revoke, and a removal breaks getcwd and detaches the mounts below it.
  void revoke_entry(const LeaseKey& key, RevocationHold hold);
  void notify_entry(LeaseKey key, fuse_expire_flags flags, RevocationHold hold);
  /// Makes stop wait for finish_call, which requires `mutex_`.
  void start_call();
  void finish_call();
  void drop_pages(InodeId inode, RevocationHold hold);
  /// For the intent of another mount's truncation, which is applied once `hold` has ended.
  void prepare_truncation(InodeId inode, RevocationHold hold);
  void invalidate_attributes(InodeId inode, RevocationHold hold);
  /// Ends the timeout of attributes that have not changed.
  void expire_attributes(InodeId inode, RevocationHold hold);
  /// Leases `inodes` of one shard again, and brings the kernel's pages and attributes up to date.
  void refresh_files(std::vector<InodeId> inodes, RevocationHold hold, int attempt = 1);
  /// Repeats refresh_files after a delay. New retries of a single file share a pending one.
  void retry_refresh(std::vector<InodeId> inodes, RevocationHold hold, int attempt);
  /// Sends the retry of `inode` after a delay, unless the file has a lease by then.
  void schedule_file_retry(InodeId inode, int attempt);
  /// Posts the tasks that bring the kernel up to `reply`, which lacks the records of failed
  /// `inodes`.
  void synchronize_files(const std::vector<InodeId>& inodes, const pb::GetInodesReply& reply,
                         const RevocationHold& hold);
  /// For a file whose lease is about to end.
  void drop_expiring_pages(const PageCache::CachedFile& file);
  void hide_expiring_size(const PageCache::CachedFile& file);
  void check_open_files();
  /// For a file whose lease is short or absent. If the shard's renewals are late, a request helps
  /// only without a grant, and is due at growing intervals. Stores the file's state in `delays`.
  bool is_renewal_due(const PageCache::CachedFile& file, RenewalDelays& delays) const;
  /// Runs `task` unless an earlier one of check_open_files for `inode` is unfinished.
  void post_check_task(InodeId inode, TaskPool::Task task);

  client::MetaClient& meta_;
  client::NamespaceClient& names_;
  KernelTimeouts& timeouts_;
  DirectoryNodes& nodes_;
  PageCache& pages_;
  InodeSynchronizer& synchronizer_;
  LateReplies& late_replies_;
  rpc::Runtime& timers_;
  const std::stop_token stop_token_;
  std::stop_source refresh_cancellation_;
  std::mutex mutex_;
  std::condition_variable call_finished_;
  size_t call_count_ = 0;
  absl::flat_hash_set<InodeId> checked_inodes_;
  absl::flat_hash_set<InodeId> refreshing_inodes_;
  absl::flat_hash_map<InodeId, std::vector<RevocationHold>> retry_holds_;
  absl::flat_hash_map<InodeId, int> expiry_drop_counts_;  ///< Of the tasks in progress.
  absl::flat_hash_map<ShardId, TimePoint> reply_times_;   ///< Of the last successful refresh.
  RenewalDelays renewal_delays_;                          ///< Used only by check_open_files.
  PageRevocations page_revocations_;                      // Outlives the tasks that use it.
  AclExpiry acl_expiry_;
  EntryNotifier entry_notifier_{stop_token_};
  TaskPool tasks_;
  IdleFiles idle_files_;
  rpc::Timer check_timer_;
};

}  // namespace exnode::mount
