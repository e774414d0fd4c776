// Defines nothing else, so that a simulation can link its own Clock::now instead.
#include "common/clock.h"

namespace exnode {

TimePoint Clock::now() noexcept {
  timespec time{};
  clock_gettime(kId, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

}  // namespace exnode
