#pragma once

#include "common/clock.h"

namespace exnode {

/// Measures the time for which the calling thread is blocked, as in a wait for a device. It omits
/// the thread's CPU time and, where the kernel reports it, its time in a run queue. On busy cores
/// those would make any device look slow to a thread in the idle class. Use it on one thread.
class BlockedTimer {
 public:
  BlockedTimer();

  /// Returns the blocked time since the construction.
  Duration get_elapsed_time() const;

 private:
  const Duration initial_runnable_time_;
  const TimePoint start_time_;
};

}  // namespace exnode
