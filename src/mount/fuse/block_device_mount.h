#pragma once

#include <fuse_lowlevel.h>

#include <filesystem>

#include "common/error.h"
#include "common/file.h"

namespace exnode::mount {

/// Mounts a session with the type fuseblk, the only one for which the kernel sends SYNCFS. Its
/// block device is an empty loop device, which the kernel detaches when the mount ends.
class BlockDeviceMount {
 public:
  /// Fails if this kernel sends no SYNCFS, or this process may not create a loop device.
  static Result<BlockDeviceMount> prepare();

  /// As fuse_session_mount. `session` must have the options blkdev and fsname=exnode.
  int mount_session(fuse_session* session, const std::filesystem::path& mount_point) const;

 private:
  /// A detached tmpfs with the device's node. The mount table shows that node's name, "exnode".
  FileDescriptor node_directory_;
  FileDescriptor loop_device_;
};

/// Returns a detached directory in which `exnode` is a node of the block device `device`.
Result<FileDescriptor> create_device_node(dev_t device);

}  // namespace exnode::mount
