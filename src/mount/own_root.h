#pragma once

#include <sys/types.h>

#include <filesystem>

#include "common/file.h"

namespace exnode::mount {

/// Identifies this process's file system in the kernel.
struct MountIdentity {
  std::filesystem::path mount_point;
  dev_t device = 0;
  int channel = -1;  ///< The main thread's descriptor of /dev/fuse.
  bool is_read_only = false;
};

struct OwnRoot {
  std::filesystem::path path;     ///< Valid on the calling thread.
  FileDescriptor detached_mount;  ///< Keeps the file system from ending, so hold it briefly.
};

/// Returns the root directory. After a rename above the mount point, a lazy unmount, or an unmount
/// that leaves a bind mount, this mounts the file system again, which only root may do.
Result<OwnRoot> open_own_root(const MountIdentity& identity);

}  // namespace exnode::mount
