#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "protocol/lease_key.h"

namespace exnode::mount {

using client::LeaseKey;

/// The timeouts that one reply gives to an entry, to the attributes of an inode, or to both.
struct PendingGrant {
  pid_t thread = 0;  ///< The recipient, or 0 if it is outside the mount's PID namespace.
  /// Expires once the reply has been written.
  std::weak_ptr<void> reply_token;
  LeaseKey entry;     ///< Empty for a reply to GETATTR.
  InodeId inode = 0;  ///< 0 for an absent entry.
  /// Whether the recipient certainly holds the directory's lock until it has applied the reply.
  bool holds_directory_lock = false;
  std::atomic<bool> has_entry_timeout = false;
  std::atomic<bool> has_attribute_timeout = false;

  TimePoint reply_time = Clock::now();
  /// When the timeouts have certainly ended, or the mount stops tracking them.
  std::atomic<TimePoint> expiry_time;
  std::atomic<bool> is_applied = false;
  std::atomic<bool> is_entry_revoked = false;
  std::atomic<bool> is_inode_revoked = false;
  std::atomic<bool> has_running_task = false;

  bool is_active() const {
    return (has_entry_timeout || has_attribute_timeout) && Clock::now() < expiry_time.load();
  }
  /// Records that the recipient has applied the reply, and so has started its timeouts.
  void mark_applied();
};

/// The grants whose timeouts may end later than KernelTimeouts assumes. The kernel starts a timeout
/// when the recipient of the reply runs next, which takes arbitrarily long on a busy CPU.
/// Thread-safe; performs no I/O.
class PendingGrants {
 public:
  using GrantPointer = std::shared_ptr<PendingGrant>;
  using GrantList = std::vector<GrantPointer>;

  /// Of the grants without a thread ID. Few of those are ever confirmed.
  static constexpr size_t kMaxAnonymousGrantCount = 4096;

  /// A reply to `thread` must have no timeout unless this holds.
  bool has_capacity(pid_t thread);
  void add_grant(const GrantPointer& grant);
  /// `thread` has sent a request for which it waits, and so has applied all earlier replies.
  void confirm_thread(pid_t thread);
  /// A request holds the lock of `directory` exclusively, so earlier holders have released it.
  void confirm_lock_holders(InodeId directory);
  /// The kernel has dropped its last reference to `inode` before `time`.
  void forget_inode(InodeId inode, TimePoint time);

  /// Returns the active grants that name `inode` or one of its entries.
  GrantList list_grants(InodeId inode);
  /// Returns all active grants, and frees the others.
  GrantList sweep_grants();

 private:
  struct alignas(64) ThreadStripe {
    std::mutex mutex;
    absl::flat_hash_map<pid_t, GrantList> unconfirmed_grants;
    GrantList confirmed_grants;
  };
  struct alignas(64) InodeStripe {
    std::mutex mutex;
    /// Has each grant under its inode, and under the directory of its entry.
    absl::btree_map<std::pair<InodeId, uintptr_t>, GrantPointer> grants;
  };
  static constexpr size_t kStripeCount = 61;

  ThreadStripe& get_thread_stripe(pid_t thread) { return thread_stripes_[thread % kStripeCount]; }
  InodeStripe& get_inode_stripe(InodeId inode) { return inode_stripes_[inode % kStripeCount]; }
  void erase_from_index(const GrantPointer& grant);

  std::array<ThreadStripe, kStripeCount> thread_stripes_;  // Locked before `inode_stripes_`.
  std::array<InodeStripe, kStripeCount> inode_stripes_;
};

}  // namespace exnode::mount
