#include "mount/truncation_filter.h"

#include <sys/syscall.h>

#include "mount/system_call.h"

namespace exnode::mount {
namespace {

constexpr size_t kGenerationSize = 65536;

}  // namespace

void TruncationFilter::record_privilege_check(pid_t thread, InodeId inode) {
  const std::lock_guard lock(mutex_);
  if (checks_.get_generation_size() >= kGenerationSize) checks_.start_generation();
  checks_.find_or_insert({thread, inode});
}

bool TruncationFilter::take_privilege_check(pid_t thread, InodeId inode) {
  const std::lock_guard lock(mutex_);
  const bool is_recorded = checks_.find({thread, inode}) != nullptr;
  checks_.erase({thread, inode});
  return is_recorded;
}

bool TruncationFilter::is_rollback(pid_t thread, InodeId inode, bool truncates_handle) {
  const bool has_check = take_privilege_check(thread, inode);
  // All threads outside the mount's PID namespace have ID 0, and would take each other's checks.
  if (!truncates_handle || thread == 0) return false;
  // A check can be evicted while its thread waits for the file's lock, and a getxattr call leaves
  // one that no SETATTR follows.
  const auto call = find_system_call(thread);
  if (call && call->number == SYS_io_submit) return true;
  return !has_check && !(call && (call->number == SYS_ftruncate || call->number == SYS_openat));
}

}  // namespace exnode::mount
