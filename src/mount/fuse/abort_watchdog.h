#pragma once

#include <sys/types.h>

#include <memory>

#include "common/error.h"
#include "mount/fuse/shared_inode_list.h"

namespace exnode::mount {

/// A child process that makes the mount's users fail once this process dies or stops serving.
///
/// It drops the kernel's pages and sizes of the open files, which no lease covers any more. After a
/// kill or crash it then aborts the FUSE connection. Otherwise a thread inside a kernel
/// invalidation can wait for ever on a lock that an unanswered request holds; it keeps /dev/fuse
/// open, so neither this process nor the mount's users ever return.
///
/// It also drops the pages while a signal or a debugger keeps this process stopped, and hides the
/// sizes that are not in use; see SharedInodeList.
class AbortWatchdog {
 public:
  /// `device` is the mount's st_dev, and `channel` its non-blocking descriptor of /dev/fuse. The
  /// calling thread must outlive the result.
  static Result<std::unique_ptr<AbortWatchdog>> start(dev_t device, int channel,
                                                      SharedInodeList& watched_files);

  AbortWatchdog(const AbortWatchdog&) = delete;
  AbortWatchdog& operator=(const AbortWatchdog&) = delete;
  /// Waits for the drop. No other thread may receive requests any more.
  ~AbortWatchdog();

 private:
  explicit AbortWatchdog(pid_t process) : process_(process) {}

  pid_t process_;
};

}  // namespace exnode::mount
