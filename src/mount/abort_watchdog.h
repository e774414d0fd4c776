#pragma once

#include <sys/types.h>

#include <memory>

#include "common/error.h"

namespace exnode::mount {

/// A child process that aborts the FUSE connection if this process is killed. Without it, a thread
/// inside a kernel invalidation can wait for ever on a lock that an unanswered request holds; it
/// keeps /dev/fuse open, so neither this process nor the mount's users ever return.
class AbortWatchdog {
 public:
  /// `device` is the mount's st_dev. The calling thread must outlive the result.
  static Result<std::unique_ptr<AbortWatchdog>> start(dev_t device);

  AbortWatchdog(const AbortWatchdog&) = delete;
  AbortWatchdog& operator=(const AbortWatchdog&) = delete;
  ~AbortWatchdog();

 private:
  explicit AbortWatchdog(pid_t process) : process_(process) {}

  pid_t process_;
};

}  // namespace exnode::mount
