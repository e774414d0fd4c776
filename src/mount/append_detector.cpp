#include "mount/append_detector.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <functional>

#include "mount/caller_memory.h"

namespace exnode::mount {
namespace {

/// RWF_NOAPPEND of Linux 6.9.
constexpr uint64_t kNoAppendFlag = 0x20;
constexpr size_t kDescriptorArgument = 0;
constexpr size_t kFlagsArgument = 5;
/// The caller of an extending write always sleeps, but may first wait for a processor.
constexpr Duration kSleepTimeout = 30s;

/// After an asynchronous write, its thread may be in a call on another file.
bool overrides_flag(const AppendDetector::Write& write, const SystemCall& call) {
  const uint64_t flag = write.has_append_flag ? kNoAppendFlag : RWF_APPEND;
  return call.number == SYS_pwritev2 && (call.arguments[kFlagsArgument] & flag) != 0 &&
         is_descriptor_of(write.thread, static_cast<int>(call.arguments[kDescriptorArgument]),
                          write.inode);
}

bool has_placement_flag(const iocb& request) {
  return (request.aio_rw_flags & (RWF_APPEND | kNoAppendFlag)) != 0;
}

/// The parts of a longer `request` would arrive in any order.
bool is_whole_append(const AppendDetector::Write& write, const iocb& request) {
  return request.aio_lio_opcode == IOCB_CMD_PWRITE && (request.aio_rw_flags & RWF_APPEND) != 0 &&
         request.aio_nbytes == write.length &&
         is_descriptor_of(write.thread, static_cast<int>(request.aio_fildes), write.inode);
}

}  // namespace

AppendDetector::Placement AppendDetector::find_placement(const Write& write,
                                                         KernelInodes& kernel_inodes) {
  const Placement placement = write.has_append_flag ? Placement::kAppend : Placement::kAtOffset;
  if (!may_override_flag(write, kernel_inodes)) return placement;
  const auto call = find_system_call(
      write.thread,
      write.offset >= kernel_inodes.list_possible_sizes(write.inode).back() ? kSleepTimeout : 1s);
  if (const auto requests = list_aio_requests(write.thread, call.value_or(SystemCall()));
      !requests.empty()) {
    if (std::ranges::none_of(requests, has_placement_flag)) return placement;
    // An extending write is not an earlier submission: io_submit waits for it.
    if (write.offset == kernel_inodes.list_possible_sizes(write.inode).back() &&
        std::ranges::all_of(requests, std::bind_front(is_whole_append, write)))
      return Placement::kAppend;
  }
  // The kernel makes an append wait, so a thread in a blocking write has no other in progress.
  if (!call || !call->is_blocking_write()) {
    const bool is_asynchronous = call && call->submits_asynchronous_io();
    if (write.has_append_flag && (is_asynchronous || !call) &&
        std::ranges::count(kernel_inodes.list_possible_sizes(write.inode), write.offset) == 0) {
      return Placement::kUnsupported;
    }
    const bool may_append =
        !write.has_append_flag && kernel_inodes.is_recent_size(write.inode, write.offset);
    return may_append ? Placement::kUndetermined : placement;
  }
  if (!overrides_flag(write, *call)) return placement;
  has_overridden_flag_ = true;
  return write.has_append_flag ? Placement::kAtOffset : Placement::kAppend;
}

bool AppendDetector::may_override_flag(const Write& write, KernelInodes& kernel_inodes) const {
  if (has_overridden_flag_) return true;
  // The kernel sends its size as the offset of an append.
  const KernelInodes::Sizes sizes = kernel_inodes.list_possible_sizes(write.inode);
  const auto match_count = std::ranges::count(sizes, write.offset);
  return write.has_append_flag ? match_count != std::ssize(sizes) : match_count > 0;
}

}  // namespace exnode::mount
