#include "mount/fuse/block_device_mount.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <cstring>
#include <future>

#include "mount/fuse/detached_mount.h"

namespace exnode::mount {
namespace {

/// It has Linux commit d3906d8f3cee. No INIT flag marks that, and the type precedes INIT anyway.
constexpr const char* kFirstSyncfsRelease = "6.18";
constexpr int kMaxAttachAttempts = 1000;

Result<FileDescriptor> attach_loop_device() {
  const FileDescriptor control = TRY(open_file("/dev/loop-control", O_RDWR));
  const FileDescriptor backing_file(memfd_create("exnode", MFD_CLOEXEC));
  if (backing_file.get() < 0) return make_system_error("create", "a memory file");
  const loop_config config{.fd = static_cast<uint32_t>(backing_file.get()),
                           .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
  for (int attempt = 1;; ++attempt) {
    const int index = ioctl(control.get(), LOOP_CTL_GET_FREE);
    if (index < 0) return make_system_error("find", "a free loop device");
    const std::string path = fmt::format("/dev/loop{}", index);
    FileDescriptor device = TRY(open_file(path, O_RDWR));
    if (ioctl(device.get(), LOOP_CONFIGURE, &config) == 0) return device;
    // EBUSY means that another process has just taken the device.
    if (errno != EBUSY || attempt == kMaxAttachAttempts) return make_system_error("attach", path);
  }
}

}  // namespace

Result<FileDescriptor> create_device_node(dev_t device) {
  FileDescriptor directory = TRY(create_detached_mount("tmpfs"));
  if (mknodat(directory.get(), "exnode", S_IFBLK | S_IRUSR | S_IWUSR, device) != 0)
    return make_system_error("create", "a node of the loop device");
  return directory;
}

Result<BlockDeviceMount> BlockDeviceMount::prepare() {
  utsname system{};
  CHECK(uname(&system) == 0);
  if (strverscmp(system.release, kFirstSyncfsRelease) < 0) {
    return make_error(ErrorCode::kUnsupportedVersion, "Linux {} is older than {}", system.release,
                      kFirstSyncfsRelease);
  }
  if (geteuid() != 0)
    return make_error(ErrorCode::kPermissionDenied, "the mount's user is not root");
  BlockDeviceMount mount;
  mount.loop_device_ = TRY(attach_loop_device());
  struct stat device{};
  CHECK(fstat(mount.loop_device_.get(), &device) == 0);
  mount.node_directory_ = TRY(create_device_node(device.st_rdev));
  return mount;
}

int BlockDeviceMount::mount_session(fuse_session* session,
                                    const std::filesystem::path& mount_point) const {
  // The kernel resolves fsname in the working directory, which only this thread changes.
  const auto run_mount = [&, path = std::filesystem::absolute(mount_point)] {
    CHECK(unshare(CLONE_FS) == 0 && fchdir(node_directory_.get()) == 0);
    return fuse_session_mount(session, path.c_str());
  };
  return std::async(std::launch::async, run_mount).get();
}

}  // namespace exnode::mount
