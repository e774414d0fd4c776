#pragma once

#include <chrono>
#include <cstdint>

namespace exnode {

using namespace std::chrono_literals;

/// Measures every timeout and lease. Wall-clock time is only for timestamps and capabilities.
using Clock = std::chrono::steady_clock;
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
