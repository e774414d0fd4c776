// Decodes /proc/TID/syscall. Handlers get a call only through CallerInspector.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <optional>

namespace exnode::mount {

/// The system call in which a thread sleeps.
struct SystemCall {
  /// The `number` of a thread that is not asleep.
  static constexpr int64_t kRunning = -2;
  /// The `number` of an i386 call that has no entry in the table of i386_calls.cpp.
  static constexpr int64_t kUnlisted = -3;

  /// In the mount's own ABI, also for an i386 call.
  int64_t number = kRunning;
  std::array<uint64_t, 6> arguments{};
  uint64_t return_address = 0;
  /// Its pointers and lengths in memory have 4 bytes.
  bool is_32_bit = false;
  /// A thread of io_uring, whose registers are those of an earlier call by another thread.
  bool is_kernel_worker = false;

  bool operator==(const SystemCall&) const = default;
  /// Returns whether this call runs requests of AIO or io_uring.
  bool submits_asynchronous_io() const;
};

/// Returns nullopt if this process may not trace `thread`, or cannot decode its ABI. Reads none of
/// its memory, whose lock the thread may hold.
std::optional<SystemCall> read_system_call(pid_t thread);

}  // namespace exnode::mount
