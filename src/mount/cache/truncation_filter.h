#pragma once

#include <sys/types.h>

#include <mutex>
#include <optional>

#include "client/namespace/generational_map.h"
#include "common/ids.h"
#include "mount/process/caller_inspector.h"

namespace exnode::mount {

/// Tells an ftruncate from the kernel's rollback of a failed asynchronous write, which truncates
/// the file to the kernel's size and so removes what another mount has just added.
///
/// The two SETATTR requests are equal. But ftruncate first asks for the size of the file's
/// security.capability attribute (do_truncate), and the rollback (fuse_do_truncate) does not.
/// See ambiguous_truncations.h for a caller that the mount cannot trace. Bounded and thread-safe.
class TruncationFilter {
 public:
  struct PrivilegeCheck {
    /// The file's size during the REMOVEXATTR request of such a caller.
    std::optional<uint64_t> size_at_removal;
  };

  /// For a GETXATTR request for the size of security.capability.
  void record_privilege_check(pid_t thread, InodeId inode);
  bool has_privilege_check(pid_t thread, InodeId inode);
  void record_removal(pid_t thread, InodeId inode, uint64_t file_size);
  /// For each request that such a check may precede.
  std::optional<PrivilegeCheck> take_privilege_check(pid_t thread, InodeId inode);
  /// For a SETATTR request that has a handle and changes only the size.
  static bool is_rollback(const CallerInspector& inspector, InodeId inode, uint64_t size,
                          const std::optional<PrivilegeCheck>& check);

 private:
  std::mutex mutex_;
  client::GenerationalMap<std::pair<pid_t, InodeId>, PrivilegeCheck> checks_;
};

}  // namespace exnode::mount
