// A WRITE at the kernel's size whose flags are unknown may be a plain write or have RWF_APPEND. It
// is committed before its reply, and refused without an effect if another mount has moved the end
// of the file so that the two would differ. Most programs repeat a call after EINTR. The
// offset is then the new size if it is an append, and otherwise no longer a size.
#pragma once

#include <mutex>

#include "common/error.h"
#include "mount/process/transfer_calls.h"

namespace exnode::mount {

class Request;

/// Follows such writes of one handle. The kernel sends all requests of a long asynchronous call at
/// once, and fails the whole call with the first error. Thread-safe.
class UndeterminedWrites {
 public:
  /// Must precede each write without O_APPEND. Waits for the earlier requests of its call, and
  /// fails if they may have been refused.
  Status check_earlier_parts(Request& request, const Transfer& write);
  /// Follows the commit of an undetermined write, and returns its result.
  Status finish_write(Request& request, const Transfer& write, bool is_refused);

 private:
  struct Part {
    uint64_t end_offset = UINT64_MAX;
    bool is_refused = false;
    bool may_continue = false;  ///< A request at `end_offset` may belong to the same call.
  };

  std::mutex mutex_;
  Part last_part_;
};

}  // namespace exnode::mount
