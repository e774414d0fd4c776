#pragma once

#include <absl/container/inlined_vector.h>

#include <mutex>

#include "client/meta/cache_leases.h"
#include "client/namespace/generational_map.h"

namespace exnode::mount {

using client::LeaseKey;

/// The names under which the kernel has recently received each inode, and which a system call in
/// progress may therefore hold. Bounded and thread-safe.
class RecentLookups {
 public:
  /// Records a reply to a LOOKUP by `thread`. `inode` is 0 for an absent name.
  void add_lookup(pid_t thread, const LeaseKey& entry, InodeId inode);
  /// Records any other reply that gives the kernel `entry`.
  void add_name(const LeaseKey& entry, InodeId inode);
  /// Records that the kernel's own removal or rename has taken `entry` from `inode`.
  void remove_name(const LeaseKey& entry, InodeId inode);
  /// Records that the kernel's own rename has moved `inode` from `source` to `target`.
  void move_name(const LeaseKey& source, const LeaseKey& target, InodeId inode);
  /// Records that a rename in progress has got a substitute for its target `inode` at `entry`.
  void record_hidden_target(const LeaseKey& entry, InodeId inode);
  /// Returns that inode, once, or 0.
  InodeId take_hidden_target(const LeaseKey& entry);
  /// Records that `thread` restarts its system call, and so holds no earlier name of `inode`.
  void record_restart(pid_t thread, InodeId inode);

  /// Returns the names of `inode` that `thread` may hold at `time`.
  std::vector<LeaseKey> list_names(pid_t thread, InodeId inode, TimePoint time);
  /// Returns when the kernel last received a name of `inode`, or the epoch.
  TimePoint get_last_name_time(InodeId inode);
  /// Returns the entry of the last LOOKUP by `thread`, if that has found `inode`.
  std::optional<LeaseKey> find_last_lookup(pid_t thread, InodeId inode);

 private:
  struct Name {
    LeaseKey entry;
    TimePoint time;
  };
  struct ThreadState {
    Name last_lookup;
    InodeId last_inode = 0;
    InodeId restart_inode = 0;
    TimePoint restart_time;
  };

  /// Requires `mutex_`.
  ThreadState& get_thread_state(pid_t thread);

  std::mutex mutex_;
  client::GenerationalMap<InodeId, absl::InlinedVector<Name, 1>> names_;
  client::GenerationalMap<pid_t, ThreadState> threads_;
  client::GenerationalMap<LeaseKey, InodeId> hidden_targets_;
};

}  // namespace exnode::mount
