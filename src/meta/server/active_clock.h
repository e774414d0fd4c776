#pragma once

#include <algorithm>
#include <mutex>
#include <utility>

#include "common/clock.h"

namespace exnode::meta {

/// A monotonic clock that omits the periods in which the process did not run. It must be read well
/// within every kMaxStep while the process runs. Thread-safe.
class ActiveClock {
 public:
  static constexpr Duration kMaxStep = 200ms;

  TimePoint get_time() {
    const std::lock_guard lock(mutex_);
    const TimePoint now = Clock::now();
    active_time_ += std::min(now - std::exchange(last_read_time_, now), kMaxStep);
    return active_time_;
  }

 private:
  std::mutex mutex_;
  TimePoint last_read_time_ = Clock::now();
  TimePoint active_time_ = last_read_time_;
};

}  // namespace exnode::meta
