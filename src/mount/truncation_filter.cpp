#include "mount/truncation_filter.h"

#include <fuse_lowlevel.h>
#include <sys/syscall.h>

#include "mount/system_call.h"

namespace exnode::mount {
namespace {

constexpr size_t kGenerationSize = 65536;

}  // namespace

void TruncationFilter::record_privilege_check(pid_t thread, InodeId inode) {
  const std::lock_guard lock(mutex_);
  if (check_counts_.get_generation_size() >= kGenerationSize) check_counts_.start_generation();
  uint32_t& count = check_counts_.find_or_insert({thread, inode});
  count = thread == 0 ? count + 1 : 1;
}

bool TruncationFilter::take_privilege_check(pid_t thread, InodeId inode) {
  const std::lock_guard lock(mutex_);
  uint32_t* count = check_counts_.find({thread, inode});
  if (count == nullptr) return false;
  if (--*count == 0) check_counts_.erase({thread, inode});
  return true;
}

bool TruncationFilter::is_rollback(pid_t thread, InodeId inode, int fields, bool has_handle) {
  // No check precedes a change of only the mode or times, so it would take another thread's.
  constexpr int kCheckedFields = FUSE_SET_ATTR_SIZE | FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID;
  if (thread == 0 && fields != 0 && (fields & kCheckedFields) == 0) return false;
  const bool has_check = take_privilege_check(thread, inode);
  if (!has_handle || fields != FUSE_SET_ATTR_SIZE) return false;
  // A check can be evicted while its thread waits for the file's lock, and a getxattr call leaves
  // one that no SETATTR follows.
  const auto call = find_system_call(thread);
  if (call && call->number == SYS_io_submit) return true;
  return !has_check && !(call && (call->number == SYS_ftruncate || call->number == SYS_openat));
}

}  // namespace exnode::mount
