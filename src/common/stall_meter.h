#pragma once

#include <algorithm>
#include <deque>

#include "common/clock.h"

namespace exnode {

/// Measures the share of the last seconds that a process has lost to stalls, as when it swaps,
/// lacks CPU time or waits for its disk.
class StallMeter {
 public:
  static constexpr Duration kMinStall = 100ms;
  static constexpr Duration kWindow = 4s;

  /// Records a stall of `duration` that ends at `now`, unless it is shorter than kMinStall.
  void record_stall(Duration duration, TimePoint now) {
    while (!stalls_.empty() && stalls_.front().end_time <= now - kWindow) stalls_.pop_front();
    if (duration >= kMinStall) stalls_.push_back({now, duration});
  }

  /// As of the last call of record_stall(), plus a stall of `ongoing_duration`.
  uint32_t get_stall_percent(Duration ongoing_duration = {}) const {
    return convert_to_percent(sum_stalls() +
                              (ongoing_duration >= kMinStall ? ongoing_duration : 0s));
  }

  /// Like get_stall_percent(), but 0 for fewer than three stalls. The longest counts only as the
  /// mean of the others, so that one pause is not taken for a lasting condition.
  uint32_t get_recurring_percent() const {
    const auto count = std::ssize(stalls_);
    if (count < 3) return 0;
    const Duration longest = std::ranges::max(stalls_, {}, &Stall::duration).duration;
    return convert_to_percent((sum_stalls() - longest) * count / (count - 1));
  }

 private:
  struct Stall {
    TimePoint end_time;
    Duration duration;
  };

  static uint32_t convert_to_percent(Duration total) {
    return static_cast<uint32_t>(100 * std::min(total, kWindow) / kWindow);
  }
  Duration sum_stalls() const {
    Duration total{};
    for (const Stall& stall : stalls_) total += stall.duration;
    return total;
  }

  std::deque<Stall> stalls_;
};

}  // namespace exnode
