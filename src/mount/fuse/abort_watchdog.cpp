#include "mount/fuse/abort_watchdog.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <linux/oom.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <thread>
#include <utility>

#include "common/buffer.h"
#include "common/clock.h"
#include "common/file.h"
#include "mount/fuse/detached_mount.h"
#include "mount/fuse/namespace_pin.h"
#include "mount/process/thread_status.h"

namespace exnode::mount {
namespace {

constexpr int kDeathSignal = SIGUSR1;
constexpr int kStopSignal = SIGUSR2;
constexpr timespec kStatusCheckInterval{.tv_nsec = 100'000'000};
/// A drop blocks on the pages of a READ that the dead process had taken. After this long without
/// progress, a further process takes over the remaining files.
constexpr Duration kStallTimeout = 10ms;
constexpr Duration kDropTimeout = 500ms;  ///< Without progress.
/// The leases of a process that has been stopped for this long are about to end.
constexpr Duration kMaxStopDuration = 500ms;
/// The time that the caller of a SEEK_END gets to read the kernel's size. Well below a cache lease.
constexpr Duration kSeekReturnDelay = 400ms;
constexpr int kMaxBlockedDropCount = 64;
/// The kernel refuses a buffer that cannot hold its largest WRITE, of 256 pages and a header.
constexpr size_t kRequestPageCount = 257;

/// Root uses a detached instance, since a container may lack the usual one. Others cannot make one.
Result<FileDescriptor> open_control_directory() {
  if (geteuid() != 0) return open_file("/sys/fs/fuse/connections", O_PATH);
  return create_detached_mount("fusectl");
}

Result<FileDescriptor> open_abort_file(dev_t device) {
  const FileDescriptor root = TRY(open_control_directory());
  constexpr int kMinorBitCount = 20;  // Of the kernel's internal dev_t, which names a connection.
  const std::string path = fmt::format("{}/abort", major(device) << kMinorBitCount | minor(device));
  FileDescriptor file(openat(root.get(), path.c_str(), O_WRONLY | O_CLOEXEC));
  if (file.get() < 0) return make_system_error("open the fusectl file", path);
  return file;
}

// The rest runs in the child of a multithreaded process, so it only makes system calls.

template <typename Body>
void send_notification(int channel, fuse_notify_code code, Body body, size_t data_size = 0) {
  char data = 0;
  fuse_out_header header{.len = static_cast<uint32_t>(sizeof header + sizeof body + data_size),
                         .error = code};
  const std::array<iovec, 3> parts{
      {{&header, sizeof header}, {&body, sizeof body}, {&data, data_size}}};
  std::ignore = writev(channel, parts.data(), parts.size());
}

void raise_size(int channel, const SharedInodeList::Slot& file) {
  send_notification(
      channel, FUSE_NOTIFY_STORE,
      fuse_notify_store_out{
          .nodeid = file.get_inode(), .offset = file.get_hidden_size() - 1, .size = 1},
      1);
}

void drop_pages(int channel, InodeId inode) {
  send_notification(channel, FUSE_NOTIFY_INVAL_INODE, fuse_notify_inval_inode_out{.ino = inode});
}

/// Raises only the sizes of the files that have had no SEEK_END since `seek_limit`.
[[noreturn]] void drop_remaining_files(int channel, SharedInodeList& files, TimePoint seek_limit) {
  while (const auto* file = files.take_next_slot()) {
    if (file->get_last_seek_time() < seek_limit) raise_size(channel, *file);
    drop_pages(channel, file->get_inode());
  }
  _exit(0);
}

/// Fails the next request, if one arrives within a millisecond, as the abort would. A STATFS waits
/// for that abort.
void refuse_request(int channel, const Buffer& buffer) {
  pollfd source{channel, POLLIN};
  poll(&source, 1, 1);
  if (read(channel, buffer.data(), buffer.size()) <= 0) return;
  const auto& request = *reinterpret_cast<const fuse_in_header*>(buffer.data());
  // A successor forces the unmount once statfs fails, and the kernel then takes no notification.
  if (request.opcode == FUSE_STATFS) return;
  const fuse_out_header reply{sizeof reply, -ENOTCONN, request.unique};
  std::ignore = write(channel, &reply, sizeof reply);
}

/// Dropping a page can wait for a request, so other processes drop while this one replies.
void drop_files(int channel, SharedInodeList& files, const Buffer& buffer, TimePoint seek_limit) {
  files.rewind_cursor();
  size_t remaining_count = files.get_remaining_count();
  TimePoint progress_time = Clock::now();
  TimePoint fork_time = progress_time;
  while ((remaining_count > 0 || waitpid(-1, nullptr, WNOHANG) >= 0) &&
         Clock::now() < progress_time + kDropTimeout) {
    if (remaining_count > 0 && Clock::now() >= fork_time) {
      if (fork() == 0) drop_remaining_files(channel, files, seek_limit);
      fork_time = Clock::now() + kStallTimeout;
    }
    refuse_request(channel, buffer);
    const size_t previous_count = std::exchange(remaining_count, files.get_remaining_count());
    if (remaining_count == previous_count) continue;
    progress_time = Clock::now();
    fork_time = progress_time + kStallTimeout;
  }
}

/// The forking thread cannot exit while it waits for its own mount, nor in a core dump while any
/// other thread does.
bool is_parent_being_killed(int status_file, const Buffer& buffer) {
  const ssize_t size = pread(status_file, buffer.data(), buffer.size(), 0);
  return size > 0 && is_being_killed(buffer.get_view().substr(0, size));
}

bool is_parent_stopped(int status_file, const Buffer& buffer) {
  const ssize_t size = pread(status_file, buffer.data(), buffer.size(), 0);
  const std::string_view status = buffer.get_view().substr(0, std::max<ssize_t>(size, 0));
  return status.contains("\nState:\tT") || status.contains("\nState:\tt");
}

/// A drop blocks at a dirty or locked page until the parent continues.
void drop_pages_of_stopped_parent(int channel, SharedInodeList& files) {
  using Cursor = std::atomic<size_t>;
  void* memory =
      mmap(nullptr, sizeof(Cursor), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return;
  Cursor& cursor = *new (memory) Cursor(0);
  size_t previous_index = 0;
  for (int count = 0; count < kMaxBlockedDropCount && files.find_slot(cursor) != nullptr;) {
    if (const size_t index = cursor; std::exchange(previous_index, index) == index) {
      ++count;
      if (fork() == 0) {
        while (auto* file = files.find_slot(cursor++)) {
          file->hide_size([&](InodeId inode) { drop_pages(channel, inode); },
                          [&] { raise_size(channel, *file); });
          files.announce_hidden_sizes();
        }
        _exit(0);
      }
    }
    std::this_thread::sleep_for(kStallTimeout);
  }
  munmap(memory, sizeof(Cursor));
}

[[noreturn]] void watch_parent(pid_t parent, int mount_namespace, int status_file, int abort_file,
                               int channel, SharedInodeList& files, const Buffer& buffer) {
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  setsid();
  abort_file = dup2(abort_file, 0);
  channel = dup2(channel, 1);
  status_file = dup2(status_file, 2);
  dup2(mount_namespace, 3);
  closefrom(4);
  prctl(PR_SET_NAME, "abort-watchdog");
  // Sent when the forking thread exits, even if other threads of the parent cannot.
  prctl(PR_SET_PDEATHSIG, kDeathSignal);
  sigemptyset(&signals);
  sigaddset(&signals, kDeathSignal);
  sigaddset(&signals, kStopSignal);
  int signal = getppid() == parent ? -1 : kDeathSignal;
  TimePoint drop_time = Clock::now() + kMaxStopDuration;
  while (signal < 0 && !is_parent_being_killed(status_file, buffer)) {
    while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
    if (!is_parent_stopped(status_file, buffer)) {
      drop_time = Clock::now() + kMaxStopDuration;
    } else if (Clock::now() >= drop_time) {
      drop_time = TimePoint::max();
      drop_pages_of_stopped_parent(channel, files);
    }
    signal = sigtimedwait(&signals, nullptr, &kStatusCheckInterval);
  }
  if (const TimePoint now = Clock::now(); now - files.get_last_seek_time() < kSeekReturnDelay) {
    drop_files(channel, files, buffer, now - kSeekReturnDelay);
    while (Clock::now() < now + kSeekReturnDelay) refuse_request(channel, buffer);
  }
  drop_files(channel, files, buffer, TimePoint::max());
  // libfuse does not unmount an aborted connection.
  _exit(signal == kStopSignal || write(abort_file, "1", 1) == 1 ? 0 : 1);
}

}  // namespace

Result<std::unique_ptr<AbortWatchdog>> AbortWatchdog::start(dev_t device, int channel,
                                                            SharedInodeList& watched_files) {
  const FileDescriptor abort_file = TRY(open_abort_file(device));
  const FileDescriptor status_file = TRY(open_file("/proc/self/status", O_RDONLY));
  const FileDescriptor mount_namespace = TRY(pin_mount_namespace());
  const Buffer buffer = Buffer::allocate(kRequestPageCount * get_page_size());
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return make_system_error("fork", "the abort watchdog");
  if (child == 0)
    watch_parent(parent, mount_namespace.get(), status_file.get(), abort_file.get(), channel,
                 watched_files, buffer);
  // Exempts it from the OOM killer, even under memory.oom.group. A container may forbid that.
  std::ofstream(fmt::format("/proc/{}/oom_score_adj", child)) << OOM_SCORE_ADJ_MIN;
  return std::unique_ptr<AbortWatchdog>(new AbortWatchdog(child));
}

AbortWatchdog::~AbortWatchdog() {
  kill(process_, kStopSignal);
  kill(process_, SIGCONT);
  waitpid(process_, nullptr, 0);
}

}  // namespace exnode::mount
