#pragma once

#include <mutex>

#include "client/namespace/generational_map.h"
#include "mount/load/load_counters.h"
#include "mount/mount_state.h"

namespace exnode::mount {

/// Keeps a limit's delays out of the kernel's locks for which other users may wait. The requests
/// that it exempts still take their tokens. Thread-safe.
class LockHolderDelays {
 public:
  explicit LockHolderDelays(MountState& mount) : mount_(mount) {}

  /// Returns whether `call`, a request for `node` that exceeds its limit, may wait.
  bool may_delay(const Call& call, NodeId node);

 private:
  struct ThreadState {
    /// Identifies the last write that was delayed; see CallerInspector::count_returned_writes.
    std::optional<uint64_t> write_number;
    TimePoint write_start_time;
    /// How many further requests the thread's last delay in a changing directory covers.
    int exempt_request_count = 0;
    TimePoint change_time;  ///< Of its last change of a directory.
  };
  struct ChangingDirectory {
    TimePoint first_change_time;
    TimePoint last_change_time;
  };

  bool may_delay_write(const Call& call, InodeId inode);
  bool may_delay_directory_request(const Call& call, InodeId directory);
  /// Requires `mutex_`.
  ThreadState& get_thread_state(pid_t thread);

  MountState& mount_;
  std::mutex mutex_;
  client::GenerationalMap<pid_t, ThreadState> threads_;
  client::GenerationalMap<InodeId, ChangingDirectory> directories_;
};

}  // namespace exnode::mount
