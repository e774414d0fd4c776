#include "mount/handlers/ring_detection.h"

#include <poll.h>
#include <sys/syscall.h>

#include "common/file.h"

namespace exnode::mount {

bool may_be_opened_by_ring(const Request& request) {
  const auto& call = request.inspector.get_current_call();
  return !call || call->is_kernel_worker || !request.inspector.find_open_flags(*call);
}

void detect_ring_registration(const Request& request, OpenFile& file, const Transfer& write) {
  if (!file.has_closed_descriptor || file.may_close_without_flush) return;
  if (!request.inspector.find_transfer(write) || !is_awaited_write(request, write))
    file.may_close_without_flush = true;
}

client::CancellationCheck watch_submitter(const Request& request, OpenFile& file) {
  pid_t process = request.inspector.get_process_id();
  // The worker thread of a ring can exit before its process does.
  if (process == 0 && request.inspector.is_asleep()) process = file.opening_thread;
  if (process == 0) return nullptr;
  const std::lock_guard lock(file.submitter.mutex);
  // Concurrent writes share the check, and so a commit.
  if (auto check = file.submitter.has_exited.lock(); check && file.submitter.process == process)
    return check;
  const int descriptor = static_cast<int>(syscall(SYS_pidfd_open, process, 0));
  if (descriptor < 0 && errno != ESRCH) return nullptr;
  auto check = std::make_shared<const std::function<bool()>>(
      [process_file = std::make_shared<FileDescriptor>(descriptor)] {
        pollfd source{.fd = process_file->get(), .events = POLLIN};
        return source.fd < 0 || poll(&source, 1, 0) > 0;
      });
  file.submitter.process = process;
  file.submitter.has_exited = check;
  return check;
}

}  // namespace exnode::mount
