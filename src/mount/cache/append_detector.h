#pragma once

#include <atomic>

#include "common/clock.h"
#include "mount/process/transfer_calls.h"

namespace exnode::mount {

class Request;

/// The caller of an extending write always sleeps, but may first wait for a processor.
inline constexpr Duration kExtendingWriteTimeout = 30s;

/// For a `write` that matches its thread's blocking call. Returns false if it may be an earlier
/// asynchronous write of that thread instead.
bool is_awaited_write(const Request& request, const Transfer& write);

/// Finds whether the writes of one handle append. A WRITE request has the handle's O_APPEND, but
/// not the RWF_APPEND or RWF_NOAPPEND of a pwritev2 call. So where the offset shows that such a
/// flag may change the result, this asks the CallerInspector. Thread-safe.
class AppendDetector {
 public:
  enum class Placement : uint8_t {
    kAtOffset,
    kAppend,
    /// The offset is the end of the file, and the flags are unknown. Both meanings have the same
    /// result unless the write replaces bytes or leaves a hole; see undetermined_writes.h.
    kUndetermined,
    /// Only the offset shows RWF_NOAPPEND, which justifies no overwrite.
    kUnsupported,
  };

  /// Takes the handle's status flags at its opening and at each write, since fcntl changes them.
  void record_flags(int flags);
  /// Returns whether io_uring may issue a write on the return path of any call of its thread. /proc
  /// then still shows that call.
  bool allows_inline_writes() const { return allows_inline_writes_; }
  Placement find_placement(const Request& request, const Transfer& write);

 private:
  std::atomic<bool> has_overridden_flag_ = false;
  std::atomic<bool> allows_inline_writes_ = false;
};

}  // namespace exnode::mount
