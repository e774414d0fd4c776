#pragma once

#include <atomic>

#include "client/file/file_io.h"
#include "mount/kernel_inodes.h"

namespace exnode::mount {

/// Finds whether the writes of one handle append. A WRITE request has the handle's O_APPEND, but
/// not the RWF_APPEND or RWF_NOAPPEND of a pwritev2 call. So where the offset shows that such a
/// flag may change the result, this reads the caller's arguments from /proc. Thread-safe.
class AppendDetector {
 public:
  struct Write {
    pid_t thread = 0;
    InodeId inode = 0;
    uint64_t offset = 0;
    uint64_t length = 0;
    bool has_append_flag = false;  ///< The handle's O_APPEND.
  };

  bool is_append(const Write& write, KernelInodes& kernel_inodes, client::FileIo& file_io);

 private:
  bool may_override_flag(const Write& write, KernelInodes& kernel_inodes, client::FileIo& file_io);

  /// The end of the last request whose call overrode O_APPEND, where that call may continue; or 0.
  std::atomic<uint64_t> overridden_end_ = 0;
  std::atomic<TimePoint> check_time_;
};

}  // namespace exnode::mount
