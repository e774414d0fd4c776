#include "mount/cache/truncation_filter.h"

#include <sys/syscall.h>

namespace exnode::mount {
namespace {

constexpr size_t kGenerationSize = 65536;

}  // namespace

void TruncationFilter::record_privilege_check(pid_t thread, InodeId inode) {
  const std::lock_guard lock(mutex_);
  if (checks_.get_generation_size() >= kGenerationSize) checks_.start_generation();
  checks_.find_or_insert({thread, inode});
}

bool TruncationFilter::has_privilege_check(pid_t thread, InodeId inode) {
  const std::lock_guard lock(mutex_);
  return checks_.find({thread, inode}) != nullptr;
}

void TruncationFilter::record_removal(pid_t thread, InodeId inode, uint64_t file_size) {
  const std::lock_guard lock(mutex_);
  checks_.find_or_insert({thread, inode}).size_at_removal = file_size;
}

std::optional<TruncationFilter::PrivilegeCheck> TruncationFilter::take_privilege_check(
    pid_t thread, InodeId inode) {
  const std::lock_guard lock(mutex_);
  const PrivilegeCheck* entry = checks_.find({thread, inode});
  if (entry == nullptr) return std::nullopt;
  const PrivilegeCheck check = *entry;
  checks_.erase({thread, inode});
  return check;
}

bool TruncationFilter::is_rollback(const CallerInspector& inspector, InodeId inode, uint64_t size,
                                   const std::optional<PrivilegeCheck>& check) {
  const auto call = inspector.get_call_number();
  if (!call) return !check || !check->size_at_removal;
  // A getxattr call can leave a check, and one can be evicted while its thread waits for the lock.
  if (call == SYS_io_submit || call == SYS_io_uring_enter) return true;
  return !check && !inspector.is_truncating(inode, size);
}

}  // namespace exnode::mount
