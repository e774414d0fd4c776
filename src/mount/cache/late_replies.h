#pragma once

#include <functional>

#include "common/task_pool.h"
#include "mount/cache/directory_moves.h"
#include "mount/cache/kernel_timeouts.h"
#include "mount/cache/pending_grants.h"

namespace exnode::mount {

/// Keeps a reply that its recipient applies late from reviving a revoked entry or attributes.
///
/// The kernel ignores late attributes of an inode that was invalidated meanwhile, but it accepts a
/// late entry, and the attributes of an inode that it did not hold yet. For those, the directory
/// gets no attribute timeout. Each path walk through it then sends a GETATTR, which waits until the
/// outdated value cannot return. Other mounts never wait for the recipient. Thread-safe.
class LateReplies {
 public:
  LateReplies(fuse_session* session, client::NamespaceClient& names, PendingGrants& grants,
              KernelTimeouts& timeouts, DirectoryNodes& nodes, DirectoryMoves& moves,
              InodeSynchronizer& synchronizer, std::stop_token stop_token);

  /// Waits for the tasks in progress, so requests must still be served.
  void stop() { tasks_.stop(); }

  /// Must precede the reply with `grant`, whose attributes are those of record `version`. Returns
  /// false if a revocation has intervened, so that the reply must carry no timeout.
  [[nodiscard]] bool track_grant(const PendingGrants::GrantPointer& grant, uint64_t version);
  /// Follows the end of the lease on `key`. Returns the task that must complete before the
  /// revocation does, which does not block, or null if there is none.
  [[nodiscard]] TaskPool::Task revoke_key(const LeaseKey& key);
  /// As revoke_key, for all leases of `shard`.
  [[nodiscard]] TaskPool::Task revoke_shard(ShardId shard);
  /// Removes or expires the kernel's `entry`, and ends the grants that cannot outlast that. Returns
  /// true only if the kernel has had the entry, and has waited for the lock of its directory.
  bool notify_entry(const LeaseKey& entry, fuse_expire_flags flags);
  /// Finds the replies that have been applied, and the leases that are about to lapse.
  void tick();

  /// Returns whether the attributes of `directory` may get a timeout.
  bool can_cache_directory(InodeId directory);
  /// Must precede the reply to a GETATTR. Blocks while a path walk could find an outdated entry in
  /// `directory`, or outdated attributes through one.
  void wait_for_valid_entries(InodeId directory, const std::stop_token& stop_token);

 private:
  using GrantPointer = PendingGrants::GrantPointer;

  /// Returns whether a lease covers the entry of `grant` for longer than `duration`, if needed.
  bool has_valid_entry(const PendingGrant& grant, Duration duration = 0s);
  /// Invalidates the attributes of `grant` if they are revoked. Returns false if the kernel has yet
  /// to create the inode from them.
  bool drop_revoked_attributes(PendingGrant& grant);
  TaskPool::Task make_revocation_task(PendingGrants::GrantList grants);
  void post_entry_validation(const GrantPointer& grant);
  /// Leases the entry of `grant` again, or makes one attempt to take it from the kernel.
  void validate_entry(PendingGrant& grant);
  /// Returns whether the kernel no longer finds `old_inode` as `entry`, which names `new_inode`.
  bool replace_dentry(const LeaseKey& entry, InodeId old_inode, InodeId new_inode);

  fuse_session* const session_;
  client::NamespaceClient& names_;
  PendingGrants& grants_;
  KernelTimeouts& timeouts_;
  DirectoryNodes& nodes_;
  DirectoryMoves& moves_;
  InodeSynchronizer& synchronizer_;
  const std::stop_token stop_token_;
  std::atomic<bool> is_sweeping_ = false;
  TaskPool tasks_;
};

}  // namespace exnode::mount
