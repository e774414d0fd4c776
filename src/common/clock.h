#pragma once

#include <chrono>
#include <cstdint>
#include <ctime>

namespace exnode {

using namespace std::chrono_literals;

/// Measures every timeout and lease. Wall-clock time is only for timestamps and capabilities.
/// Unlike std::chrono::steady_clock, it counts a suspend, during which a lease's grantor runs on.
struct Clock {
  // NOLINTBEGIN(readability-identifier-naming): the standard's Cpp17Clock requirements.
  using duration = std::chrono::nanoseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<Clock>;
  static constexpr bool is_steady = true;
  // NOLINTEND(readability-identifier-naming)
  static constexpr clockid_t kId = CLOCK_BOOTTIME;

  static time_point now() noexcept;
};
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

/// Returns nanoseconds since the Unix epoch.
inline int64_t get_wall_time_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

inline double get_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace exnode
