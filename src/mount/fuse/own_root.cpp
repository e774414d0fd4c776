#include "mount/fuse/own_root.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "mount/fuse/block_device_mount.h"
#include "mount/fuse/detached_mount.h"
#include "mount/process/caller_inspector.h"

namespace exnode::mount {
namespace {

std::filesystem::path get_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/thread-self/fd/{}", descriptor.get());
}

/// A subdirectory can be bound over the mount point.
bool is_own_root(const std::filesystem::path& path, dev_t device) {
  struct stat status{};
  return fstatat(AT_FDCWD, path.c_str(), &status, AT_STATX_DONT_SYNC) == 0 &&
         status.st_dev == device && status.st_ino == kRootInode;
}

/// fuse_get_tree (fs/fuse/inode.c) finds the existing superblock by its block device or connection.
Result<FileDescriptor> mount_superblock(const MountIdentity& identity) {
  MountOptions options;
  if (major(identity.device) != 0) {
    const FileDescriptor directory = TRY(create_device_node(identity.device));
    options["source"] = get_descriptor_path(directory) / "exnode";
    // get_tree_bdev (fs/super.c) requires the present read-only state, which a remount can change.
    if (auto root = create_detached_mount("fuseblk", options)) return root;
    options["ro"] = "";
    return create_detached_mount("fuseblk", options);
  }
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  const FileDescriptor channel(
      static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), identity.channel, 0)));
  options["fd"] = std::to_string(channel.get());
  return create_detached_mount("fuse", options);
}

/// Ends at an error, since the process of a `directory` in /proc may exit.
std::vector<int> list_numeric_entries(const std::filesystem::path& directory) {
  std::vector<int> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry);
       entry.increment(error)) {
    if (int number = 0; absl::SimpleAtoi(entry->path().filename().native(), &number))
      numbers.push_back(number);
  }
  return numbers;
}

/// Starts with the threads that opened `inode`. Any process may have inherited their descriptors.
std::vector<pid_t> list_possible_holders(const MountIdentity& identity, InodeId inode) {
  std::vector<pid_t> threads = identity.list_opening_threads(inode);
  if (!threads.empty())
    std::ranges::copy(list_numeric_entries("/proc"), std::back_inserter(threads));
  return threads;
}

}  // namespace

Result<OwnRoot> open_own_root(const MountIdentity& identity, bool needs_new_mount) {
  if (!needs_new_mount && is_own_root(identity.mount_point, identity.device)) {
    return OwnRoot{identity.mount_point, FileDescriptor()};
  }
  FileDescriptor root = TRY(mount_superblock(identity));
  return OwnRoot{get_descriptor_path(root), std::move(root)};
}

Result<OwnFile> open_through_descriptor(const MountIdentity& identity, InodeId inode) {
  for (const pid_t thread : list_possible_holders(identity, inode)) {
    const std::filesystem::path directory = fmt::format("/proc/{}/fd", thread);
    for (const int descriptor : list_numeric_entries(directory)) {
      if (!CallerInspector(thread, identity.device).find_descriptor_status(descriptor, inode))
        continue;
      auto file = open_file(directory / std::to_string(descriptor), O_PATH);
      // The thread may have reused its descriptor meanwhile.
      if (file &&
          CallerInspector(gettid(), identity.device).find_descriptor_status(file->get(), inode)) {
        return OwnFile{get_descriptor_path(*file), std::move(*file), /*is_proc_link=*/true};
      }
    }
  }
  return make_posix_error(ENOENT);
}

bool has_open_descriptor(dev_t device, InodeId inode) {
  return std::ranges::any_of(list_numeric_entries("/proc"), [&](pid_t process) {
    const CallerInspector inspector(process, device);
    return std::ranges::any_of(
        list_numeric_entries(fmt::format("/proc/{}/fd", process)), [&](int descriptor) {
          return inspector.find_descriptor_status(descriptor, inode).has_value();
        });
  });
}

}  // namespace exnode::mount
