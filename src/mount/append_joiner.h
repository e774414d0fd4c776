#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <string>

#include "common/error.h"
#include "mount/append_detector.h"
#include "mount/system_call.h"

namespace exnode::mount {

/// The kernel splits a write whose buffers span over 256 pages into requests, and does not mark the
/// last. For the appends of one handle, this takes the whole record from the caller's memory at its
/// first request, so that no other mount's append lands inside it. Thread-safe.
class AppendJoiner {
 public:
  /// Calls `append` with the record that `bytes` starts, or not at all if they continue a record.
  Status append_part(const AppendDetector::Write& write, std::string_view bytes,
                     absl::FunctionRef<Status(std::string_view)> append);

 private:
  std::mutex mutex_;
  // Of the request that would continue the last one. The thread is 0 if none can.
  pid_t next_thread_ = 0;
  uint64_t next_offset_ = 0;
  std::string remainder_;   ///< Already appended.
  SystemCall joined_call_;  ///< The call that `remainder_` belongs to.
};

}  // namespace exnode::mount
