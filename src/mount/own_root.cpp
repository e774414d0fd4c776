#include "mount/own_root.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "mount/block_device_mount.h"
#include "mount/detached_mount.h"

namespace exnode::mount {
namespace {

std::filesystem::path get_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/thread-self/fd/{}", descriptor.get());
}

/// fuse_get_tree (fs/fuse/inode.c) finds the existing superblock by its block device or connection.
Result<FileDescriptor> mount_superblock(const MountIdentity& identity) {
  MountOptions options;
  if (identity.is_read_only) options["ro"] = "";
  if (major(identity.device) != 0) {
    const FileDescriptor directory = TRY(create_device_node(identity.device));
    options["source"] = get_descriptor_path(directory) / "exnode";
    return create_detached_mount("fuseblk", options);
  }
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  const FileDescriptor channel(
      static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), identity.channel, 0)));
  options["fd"] = std::to_string(channel.get());
  return create_detached_mount("fuse", options);
}

}  // namespace

Result<OwnRoot> open_own_root(const MountIdentity& identity) {
  struct stat status{};
  if (fstatat(AT_FDCWD, identity.mount_point.c_str(), &status, AT_STATX_DONT_SYNC) == 0 &&
      status.st_dev == identity.device) {
    return OwnRoot{identity.mount_point, FileDescriptor()};
  }
  FileDescriptor root = TRY(mount_superblock(identity));
  return OwnRoot{get_descriptor_path(root), std::move(root)};
}

}  // namespace exnode::mount
