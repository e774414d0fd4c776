#pragma once

#include <cstdint>
#include <ctime>

namespace exnode {

inline constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

inline timespec make_timespec(int64_t time_ns) {
  const int64_t remainder = time_ns % kNanosecondsPerSecond;
  const int64_t seconds = time_ns / kNanosecondsPerSecond;
  if (remainder < 0) return {seconds - 1, remainder + kNanosecondsPerSecond};
  return {seconds, remainder};
}

}  // namespace exnode
