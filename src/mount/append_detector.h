#pragma once

#include <atomic>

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

  enum class Placement : uint8_t {
    kAtOffset,
    kAppend,
    /// The offset is the end of the file, and the flags are unknown. Both meanings have the same
    /// result unless the write replaces bytes or leaves a hole; see undetermined_writes.h.
    kUndetermined,
    /// Only the offset shows RWF_NOAPPEND, which justifies no overwrite.
    kUnsupported,
  };

  Placement find_placement(const Write& write, KernelInodes& kernel_inodes);

 private:
  bool may_override_flag(const Write& write, KernelInodes& kernel_inodes) const;

  std::atomic<bool> has_overridden_flag_ = false;
};

}  // namespace exnode::mount
