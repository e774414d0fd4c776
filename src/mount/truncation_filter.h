#pragma once

#include <sys/types.h>

#include <mutex>

#include "client/namespace/generational_map.h"
#include "common/ids.h"

namespace exnode::mount {

/// Tells an ftruncate from the kernel's rollback of a failed asynchronous write, which truncates
/// the file to the kernel's size and so removes what another mount has just added.
///
/// The two SETATTR requests are equal. But ftruncate first asks for the size of the file's
/// security.capability attribute (do_truncate), and the rollback (fuse_do_truncate) does not.
/// All threads outside the mount's PID namespace have ID 0, so their checks are counted together.
/// Bounded and thread-safe.
class TruncationFilter {
 public:
  /// For a GETXATTR request for the size of security.capability.
  void record_privilege_check(pid_t thread, InodeId inode);
  /// For each request that such a check may precede. Returns whether one did.
  bool take_privilege_check(pid_t thread, InodeId inode);
  /// For each SETATTR request. `fields` has its FUSE_SET_ATTR flags.
  bool is_rollback(pid_t thread, InodeId inode, int fields, bool has_handle);

 private:
  std::mutex mutex_;
  client::GenerationalMap<std::pair<pid_t, InodeId>, uint32_t> check_counts_;
};

}  // namespace exnode::mount
