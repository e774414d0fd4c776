#include "mount/fuse/superblock_pin.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <climits>
#include <fstream>

#include "common/clock.h"
#include "common/file.h"

namespace exnode::mount {
namespace {

constexpr Duration kCheckInterval = 100ms;
constexpr const char* kMountTablePath = "/proc/self/mountinfo";

/// Returns no descriptor unless `mount_point` has a mount of `device`.
FileDescriptor pick_superblock(const std::filesystem::path& mount_point, dev_t device) {
  const auto root = open_file(mount_point, O_PATH);
  struct statx status{};
  // With an empty path, fstatat can ignore AT_STATX_DONT_SYNC, and then waits for shard 0.
  if (!root || statx(root->get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0 ||
      makedev(status.stx_dev_major, status.stx_dev_minor) != device) {
    return FileDescriptor();
  }
  return FileDescriptor(fspick(root->get(), "", FSPICK_EMPTY_PATH | FSPICK_CLOEXEC));
}

/// Unlike a path walk, this cannot make a concurrent unmount fail with EBUSY.
bool is_mounted(dev_t device) {
  const std::string field = fmt::format(" {}:{} ", major(device), minor(device));
  std::ifstream table(kMountTablePath);
  for (std::string line; std::getline(table, line);) {
    if (line.contains(field)) return true;
  }
  return false;
}

}  // namespace

void SuperblockPin::start(const std::filesystem::path& mount_point, dev_t device) {
  thread_ = std::jthread(
      [=, this](const std::stop_token& stop_token) { run(stop_token, mount_point, device); });
}

void SuperblockPin::add_writer() {
  std::unique_lock lock(mutex_);
  ++writer_count_;
  if (may_hold_reference_) changed_.notify_all();
  changed_.wait(lock, [&] { return !may_hold_reference_; });
}

void SuperblockPin::remove_writer() {
  const std::lock_guard lock(mutex_);
  --writer_count_;
}

void SuperblockPin::run(const std::stop_token& stop_token, const std::filesystem::path& mount_point,
                        dev_t device) {
  // If the process is killed, this thread may wait for DESTROY until /dev/fuse is closed.
  CHECK(close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_UNSHARE) == 0);
  const FileDescriptor table(open(kMountTablePath, O_RDONLY | O_CLOEXEC));
  FileDescriptor reference;
  std::unique_lock lock(mutex_);
  do {
    changed_.wait_for(lock, stop_token, kCheckInterval,
                      [&] { return may_hold_reference_ && writer_count_ > 0; });
    const bool is_needed = writer_count_ == 0 && !stop_token.stop_requested();
    may_hold_reference_ |= is_needed;
    lock.unlock();
    pollfd change{table.get(), POLLPRI};
    if (!is_needed || (poll(&change, 1, 0) > 0 && !is_mounted(device))) {
      reference = FileDescriptor();
    } else if (reference.get() < 0) {
      reference = pick_superblock(mount_point, device);
    }
    lock.lock();
    may_hold_reference_ = reference.get() >= 0;
    changed_.notify_all();
  } while (may_hold_reference_ || !stop_token.stop_requested());
}

}  // namespace exnode::mount
