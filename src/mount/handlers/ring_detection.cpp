#include "mount/handlers/ring_detection.h"

#include <poll.h>
#include <sys/syscall.h>

#include "common/file.h"
#include "mount/load/load_monitor.h"

namespace exnode::mount {
namespace {

/// Requires the mutex of `file.submitter`. Ignores the process ID 0.
void record_writer(OpenFile& file, pid_t process) {
  auto& submitter = file.submitter;
  if (process == 0 || process == submitter.process) return;
  submitter.is_shared |= submitter.process != 0;
  submitter.process = process;
  submitter.has_exited.reset();
}

}  // namespace

bool may_be_opened_by_ring(const Request& request) {
  const auto& call = request.inspector.get_current_call();
  return !call || call->is_kernel_worker || !request.inspector.find_open_flags(*call);
}

void detect_ring_registration(const Request& request, OpenFile& file, const Transfer& write) {
  if (!file.has_closed_descriptor || file.may_close_without_flush) return;
  if (file.submitter.thread.exchange(request.caller.pid) != request.caller.pid) {
    const pid_t process = request.inspector.get_process_id();
    const std::lock_guard lock(file.submitter.mutex);
    record_writer(file, process);
  }
  if (!request.inspector.find_transfer(write) || !is_awaited_write(request, write))
    file.may_close_without_flush = true;
}

client::CancellationCheck watch_submitter(const Request& request, OpenFile& file) {
  pid_t process = LoadMonitor::CallScope::get_delayed_process();
  if (process == 0) process = request.inspector.get_process_id();
  if (process == 0 && !request.inspector.is_asleep()) return nullptr;  // It is hidden.
  const std::lock_guard lock(file.submitter.mutex);
  if (process == 0 && !file.submitter.is_shared) {
    // A thread can exit before its process does. Without a close, no other process has the file.
    process = file.submitter.process != 0 || file.has_closed_descriptor ? file.submitter.process
                                                                        : file.opening_thread;
  }
  if (process == 0) return std::make_shared<const std::function<bool()>>([] { return true; });
  record_writer(file, process);
  // Concurrent writes share the check, and so a commit.
  if (auto check = file.submitter.has_exited.lock()) return check;
  const int descriptor = static_cast<int>(syscall(SYS_pidfd_open, process, 0));
  if (descriptor < 0 && errno != ESRCH) return nullptr;
  auto check = std::make_shared<const std::function<bool()>>(
      [process_file = std::make_shared<FileDescriptor>(descriptor)] {
        pollfd source{.fd = process_file->get(), .events = POLLIN};
        return source.fd < 0 || poll(&source, 1, 0) > 0;
      });
  file.submitter.has_exited = check;
  return check;
}

}  // namespace exnode::mount
