#pragma once

#include <array>

#include "common/clock.h"
#include "proto/exnode.pb.h"

namespace exnode::depot {

inline constexpr size_t kPriorityCount = pb::Priority_ARRAYSIZE;

/// Divides a simulated device's bandwidth among the priority classes. Foreground requests preempt
/// the others, each of which is still guaranteed a share. Does no I/O; not thread-safe.
class Throttle {
 public:
  /// 0 sets no limit.
  explicit Throttle(uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  /// Returns when a request of `size` bytes, queued at `queue_time`, may start.
  TimePoint get_start_time(pb::Priority priority, size_t size, TimePoint queue_time) const;
  /// Records that a request starts at `now`, and returns when its transfer would end.
  TimePoint start_transfer(pb::Priority priority, size_t size, TimePoint now);

 private:
  struct Transfer {
    TimePoint start_time;
    Duration duration{};
  };

  Duration get_transfer_duration(size_t size) const;

  uint64_t bytes_per_second_;
  TimePoint busy_until_;             // All transfers so far would end at this time.
  TimePoint foreground_busy_until_;  // The foreground ones alone would end at this time.
  std::array<Transfer, kPriorityCount> last_transfers_;
};

}  // namespace exnode::depot
