// A thread can be in any system call during its io_uring request: it does not wait for a write, and
// runs a linked request as task work.
#include "mount/ring_detection.h"

#include <sys/syscall.h>

#include "mount/caller_memory.h"

namespace exnode::mount {
namespace {

constexpr std::array kOpenCalls{
#ifdef SYS_open
    SYS_open, SYS_creat,
#endif
    SYS_openat, SYS_openat2, SYS_open_by_handle_at};

bool belongs_to_blocking_call(const AppendDetector::Write& write, bool is_append) {
  const auto call = find_system_call(write.thread);
  if (!call || !call->is_blocking_write()) return false;
  if (is_append || call->number == SYS_splice || call->number == SYS_copy_file_range ||
      call->number == SYS_sendfile) {
    return is_descriptor_of(write.thread, call->get_target_descriptor(), write.inode);
  }
  const auto start_offset = find_start_offset(write.thread, *call, write.inode);
  return start_offset && write.offset >= *start_offset &&
         write.offset - *start_offset < get_total_length(list_buffers(write.thread, *call));
}

}  // namespace

bool may_be_opened_by_ring(pid_t thread) {
  const auto call = find_own_call_number(thread);
  return !call || std::ranges::count(kOpenCalls, *call) == 0;
}

void detect_ring_registration(OpenFile& file, const AppendDetector::Write& write, bool is_append) {
  if (!file.has_closed_descriptor || file.may_close_without_flush) return;
  if (!belongs_to_blocking_call(write, is_append)) file.may_close_without_flush = true;
}

}  // namespace exnode::mount
