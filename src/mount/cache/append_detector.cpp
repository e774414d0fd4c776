#include "mount/cache/append_detector.h"

#include <fcntl.h>

#include <algorithm>

#include "mount/request.h"

namespace exnode::mount {
namespace {

/// Returns whether `write` appends, if all the AIO requests that can have caused it agree.
std::optional<bool> is_aio_append(const Request& request, const Transfer& write,
                                  const KernelInodes::Sizes& sizes) {
  const std::vector<TransferCall> calls = request.inspector.find_aio_writes(write);
  if (calls.empty()) return std::nullopt;
  const auto is_append = [&](const auto& call) { return call.is_append(write.has_append_flag); };
  if (std::ranges::none_of(calls, is_append)) return false;
  // The parts of a longer call would arrive in any order.
  const auto is_whole_append = [&](const auto& call) {
    return is_append(call) && call.length == write.length;
  };
  // An extending write is not an earlier submission: io_submit waits for it.
  if (write.offset == sizes.back() && std::ranges::all_of(calls, is_whole_append)) return true;
  return std::nullopt;
}

}  // namespace

bool is_awaited_write(const Request& request, const Transfer& write) {
  // The kernel waits for an extending write even if it is asynchronous (fuse_direct_IO).
  const auto sizes = request.mount.kernel_inodes.list_possible_sizes(write.inode);
  return write.offset + write.length > std::ranges::max(sizes) || request.is_caller_waiting();
}

void AppendDetector::record_flags(int flags) {
  // Otherwise io_write (io_uring/rw.c) passes the write to a worker thread.
  if ((flags & O_DIRECT) != 0 && (flags & O_NONBLOCK) != 0) allows_inline_writes_ = true;
}

AppendDetector::Placement AppendDetector::find_placement(const Request& request,
                                                         const Transfer& write) {
  using enum Placement;
  KernelInodes& kernel_inodes = request.mount.kernel_inodes;
  // The kernel sends its size as the offset of an append.
  const KernelInodes::Sizes sizes = kernel_inodes.list_possible_sizes(write.inode);
  const auto match_count = std::ranges::count(sizes, write.offset);
  const Duration timeout =
      write.offset >= sizes.back() ? kExtendingWriteTimeout : CallerInspector::kSleepTimeout;

  if (write.has_append_flag) {
    if (match_count == std::ssize(sizes) && !has_overridden_flag_) return kAppend;
    const auto call = request.inspector.find_transfer(write, timeout);
    if (call && !call->is_append(/*has_append_flag=*/true)) {
      has_overridden_flag_ = true;
      return kAtOffset;
    }
    return match_count > 0 || (call && is_awaited_write(request, write)) ? kAppend : kUnsupported;
  }

  if (match_count == 0 && !kernel_inodes.may_be_forgotten_size(write.inode, write.offset))
    return kAtOffset;
  if (const auto call = request.inspector.find_transfer(write, timeout)) {
    if (!call->is_append(/*has_append_flag=*/false)) return kAtOffset;
    if (!allows_inline_writes_ && is_awaited_write(request, write)) return kAppend;
  } else if (const auto is_append = is_aio_append(request, write, sizes)) {
    return *is_append ? kAppend : kAtOffset;
  }
  return kernel_inodes.is_recent_size(write.inode, write.offset) ? kUndetermined : kAtOffset;
}

}  // namespace exnode::mount
