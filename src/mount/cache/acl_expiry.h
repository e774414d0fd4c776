#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "common/task_pool.h"
#include "mount/cache/inode_synchronizer.h"
#include "mount/cache/kernel_timeouts.h"

namespace exnode::mount {

/// Gives the kernel's ACLs the timeout that FUSE lacks, so that none outlives the lease under which
/// it was fetched. Thread-safe.
class AclExpiry {
 public:
  AclExpiry(client::NamespaceClient& names, KernelTimeouts& timeouts,
            InodeSynchronizer& synchronizer, TaskPool& tasks, std::stop_token stop_token)
      : names_(names),
        timeouts_(timeouts),
        synchronizer_(synchronizer),
        tasks_(tasks),
        stop_token_(std::move(stop_token)) {}

  /// Must precede the lease check for a reply with an ACL of `inode`.
  void add_inode(InodeId inode);
  /// The caller is about to drop the ACLs of `inode` itself.
  void remove_inode(InodeId inode);
  /// Starts to drop the ACLs whose timeout has passed.
  void tick();
  /// Drops all ACLs of `shard`, and then releases `hold`.
  void expire_shard(ShardId shard, const std::shared_ptr<void>& hold);

 private:
  using Deadlines = absl::flat_hash_map<InodeId, TimePoint>;

  /// Requires `mutex_`.
  void post_drops(Deadlines& deadlines, TimePoint time, const std::shared_ptr<void>& hold);
  void drop_acls(InodeId inode);

  client::NamespaceClient& names_;
  KernelTimeouts& timeouts_;
  InodeSynchronizer& synchronizer_;
  TaskPool& tasks_;
  const std::stop_token stop_token_;
  std::mutex mutex_;
  absl::flat_hash_map<ShardId, Deadlines> deadlines_;
};

}  // namespace exnode::mount
