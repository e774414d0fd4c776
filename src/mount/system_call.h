#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <optional>

#include "common/clock.h"
#include "common/ids.h"

namespace exnode::mount {

/// The system call in which a thread waits. It tells what the thread's FUSE request omits.
struct SystemCall {
  /// The `number` of a thread that did not go to sleep.
  static constexpr int64_t kRunning = -2;

  int64_t number = kRunning;
  std::array<uint64_t, 6> arguments{};
  /// A thread of io_uring, whose registers are those of an earlier call by another thread.
  bool is_kernel_worker = false;

  /// Returns whether this call sends WRITE requests and waits for all of their replies.
  bool is_blocking_write() const;
  /// Returns whether this call runs requests of AIO or io_uring.
  bool submits_asynchronous_io() const;
  /// Requires is_blocking_write.
  int get_target_descriptor() const;
};

/// Waits up to `timeout` for `thread` to sleep. Returns nullopt if this process may not trace it.
std::optional<SystemCall> find_system_call(pid_t thread, Duration timeout = 1s);
/// Returns the `number` of that call, or nullopt also for a kernel worker.
std::optional<int64_t> find_own_call_number(pid_t thread, Duration timeout = 1s);

/// Returns the ID of the first thread of `thread`'s process, which outlasts the others, or 0.
pid_t get_process_id(pid_t thread);

/// Returns nullopt unless `descriptor` refers to `inode`. A call updates this when it returns.
std::optional<uint64_t> find_file_position(pid_t thread, int descriptor, InodeId inode);

/// Returns false also if `thread` cannot be traced.
bool is_descriptor_of(pid_t thread, int descriptor, InodeId inode);

}  // namespace exnode::mount
