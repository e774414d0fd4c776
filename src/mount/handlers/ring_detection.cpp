#include "mount/handlers/ring_detection.h"

#include <poll.h>
#include <sys/syscall.h>

#include "common/file.h"
#include "mount/fuse/own_root.h"
#include "mount/load/load_monitor.h"

namespace exnode::mount {
namespace {

constexpr size_t kMaxOwnerCount = 1024;  ///< For one handle.

/// Requires the mutex of `file.submitters`.
void record_owner(OpenFile& file, uint64_t owner, pid_t process) {
  auto& submitters = file.submitters;
  if (submitters.processes.size() == kMaxOwnerCount) {
    submitters.processes.clear();
    submitters.has_forgotten_owners = true;
  }
  submitters.processes[owner] = process;
}

/// For a write whose thread has exited. Returns its process, 0 if that process's exit waits for the
/// write, and nullopt if neither is known. `lock` holds the mutex of `file.submitters`.
std::optional<pid_t> find_owner_process(const MountState& mount, const OpenFile& file,
                                        uint64_t owner, std::unique_lock<std::mutex>& lock) {
  const auto& submitters = file.submitters;
  if (const auto entry = submitters.processes.find(owner); entry != submitters.processes.end())
    return entry->second;
  // Without a close, no other process has the file.
  if (!file.has_closed_descriptor) return file.opening_thread;
  if (submitters.has_forgotten_owners) return std::nullopt;
  // The owner has closed no descriptor, so it still has one, unless it has only inherited a ring.
  // The search can wait for an execve, whose FLUSH needs the mutex.
  lock.unlock();
  const bool has_descriptor = has_open_descriptor(mount.device, file.identity.inode);
  lock.lock();
  if (const auto entry = submitters.processes.find(owner); entry != submitters.processes.end())
    return entry->second;
  return has_descriptor ? std::optional(0) : std::nullopt;
}

}  // namespace

bool may_be_opened_by_ring(const Request& request) {
  const auto& call = request.inspector.get_current_call();
  return !call || call->is_kernel_worker || !request.inspector.find_open_flags(*call);
}

void detect_ring_registration(const Request& request, OpenFile& file, const Transfer& write) {
  if (!file.has_closed_descriptor || file.may_close_without_flush) return;
  if (!request.inspector.find_transfer(write) || !is_awaited_write(request, write))
    file.may_close_without_flush = true;
}

void record_descriptor_close(const Request& request, OpenFile& file, uint64_t owner) {
  const pid_t process = request.caller.pid == file.opening_thread
                            ? file.opening_thread
                            : request.inspector.get_process_id();
  const std::lock_guard lock(file.submitters.mutex);
  if (process != 0) record_owner(file, owner, process);
}

void forget_owner(OpenFile& file, uint64_t owner) {
  const std::lock_guard lock(file.submitters.mutex);
  file.submitters.processes.erase(owner);
}

client::CancellationCheck watch_submitter(const Request& request, OpenFile& file, uint64_t owner) {
  pid_t process = LoadMonitor::CallScope::get_delayed_process();
  if (process == 0) process = request.inspector.get_process_id();
  if (process == 0 && !request.inspector.is_asleep()) return nullptr;  // It is hidden.
  auto& submitters = file.submitters;
  std::unique_lock lock(submitters.mutex);
  if (process == 0) {
    const auto owner_process = find_owner_process(request.mount, file, owner, lock);
    if (!owner_process) return std::make_shared<const std::function<bool()>>([] { return true; });
    process = *owner_process;
  }
  record_owner(file, owner, process);
  if (process == 0) return nullptr;
  // Concurrent writes share the check, and so a commit.
  if (std::exchange(submitters.watched_process, process) != process) submitters.has_exited.reset();
  if (auto check = submitters.has_exited.lock()) return check;
  const int descriptor = static_cast<int>(syscall(SYS_pidfd_open, process, 0));
  if (descriptor < 0 && errno != ESRCH) return nullptr;
  auto check = std::make_shared<const std::function<bool()>>(
      [process_file = std::make_shared<FileDescriptor>(descriptor)] {
        pollfd source{.fd = process_file->get(), .events = POLLIN};
        return source.fd < 0 || poll(&source, 1, 0) > 0;
      });
  submitters.has_exited = check;
  return check;
}

}  // namespace exnode::mount
