#include "mount/append_detector.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>

#include "mount/system_call.h"

namespace exnode::mount {
namespace {

/// RWF_NOAPPEND of Linux 6.9.
constexpr uint64_t kNoAppendFlag = 0x20;
constexpr size_t kDescriptorArgument = 0;
constexpr size_t kFlagsArgument = 5;
constexpr Duration kStreamCheckInterval = 100ms;

/// After an asynchronous write, its thread may be in a call on another file.
bool overrides_flag(const AppendDetector::Write& write) {
  const auto call = find_system_call(write.thread);
  const uint64_t flag = write.has_append_flag ? kNoAppendFlag : RWF_APPEND;
  return call && call->number == SYS_pwritev2 && (call->arguments[kFlagsArgument] & flag) != 0 &&
         is_descriptor_of(write.thread, static_cast<int>(call->arguments[kDescriptorArgument]),
                          write.inode);
}

}  // namespace

bool AppendDetector::is_append(const Write& write, KernelInodes& kernel_inodes,
                               client::FileIo& file_io) {
  if (!may_override_flag(write, kernel_inodes, file_io)) return write.has_append_flag;
  check_time_ = Clock::now();
  if (!overrides_flag(write)) return write.has_append_flag;
  overridden_end_ = write.offset + write.length;
  return !write.has_append_flag;
}

bool AppendDetector::may_override_flag(const Write& write, KernelInodes& kernel_inodes,
                                       client::FileIo& file_io) {
  const uint64_t overridden_end = overridden_end_;
  if (overridden_end != 0 && write.offset == overridden_end) return true;
  // The kernel sends its size as the offset of an append.
  const KernelInodes::Sizes sizes = kernel_inodes.list_possible_sizes(write.inode);
  const auto match_count = std::ranges::count(sizes, write.offset);
  if (write.has_append_flag) return match_count != std::ssize(sizes);
  if (match_count == 0) return false;
  // Spares a sequential writer a check for each request. Its unsaved bytes at the end of the file
  // would overwrite another mount's append in any case.
  const bool continues_stream = overridden_end == 0 &&
                                Clock::now() - check_time_.load() < kStreamCheckInterval &&
                                sizes.size() == 1 && file_io.has_dirty_bytes(write.inode);
  return !continues_stream;
}

}  // namespace exnode::mount
