#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <vector>

#include "common/file.h"
#include "common/ids.h"

namespace exnode::mount {

/// Identifies this process's file system in the kernel.
struct MountIdentity {
  std::filesystem::path mount_point;
  dev_t device = 0;
  int channel = -1;  ///< The main thread's descriptor of /dev/fuse.
  /// Returns the threads that have opened the present handles of a regular file.
  std::function<std::vector<pid_t>(InodeId)> list_opening_threads;
  bool is_writable = false;  ///< The superblock, when it was mounted.
};

struct OwnRoot {
  std::filesystem::path path;     ///< Valid on the calling thread.
  FileDescriptor detached_mount;  ///< Keeps the file system from ending, so hold it briefly.
};

/// Returns the root directory. After a rename above the mount point, a lazy unmount, or an unmount
/// that leaves a bind mount, this mounts the file system again, which only root may do. So it does
/// with `needs_new_mount`, since the mount point can be read-only.
Result<OwnRoot> open_own_root(const MountIdentity& identity, bool needs_new_mount = false);

struct OwnFile {
  std::filesystem::path path;  ///< Valid on the calling thread.
  FileDescriptor reference;    ///< Keeps the file system from ending, so hold it briefly.
  bool is_proc_link = false;   ///< `path` is a link in /proc, which a call must follow.
};

/// For a mount without a reachable root. Finds the regular file `inode` among the descriptors of
/// the processes that this one may inspect.
Result<OwnFile> open_through_descriptor(const MountIdentity& identity, InodeId inode);

/// Returns whether any of those processes has a descriptor of `inode` on `device`.
bool has_open_descriptor(dev_t device, InodeId inode);

}  // namespace exnode::mount
