#pragma once

#include "meta/leader_service.h"

namespace exnode::meta {

/// A leader's wall clock, for a retention period. A clock that is set years ahead must not end all
/// periods at once. So this one starts from a time that the shard has stored, may jump by
/// kMaxJump, and otherwise runs at most twice as fast as the monotonic clock.
class CheckedClock {
 public:
  static constexpr Duration kMaxJump = 1h;
  /// How often a leader stores the time, so that its successor does not start behind.
  static constexpr Duration kStoreInterval = 10min;

  CheckedClock(const LeaderContext& context, int64_t stored_time_ns)
      : context_(context), start_time_(context.get_time()), start_time_ns_(stored_time_ns) {}

  int64_t get_time_ns() {
    const TimePoint now = context_.get_time();
    const int64_t wall_time_ns = context_.get_wall_time_ns();
    const int64_t limit_ns = start_time_ns_ + 2 * (now - start_time_) / 1ns;
    // A clock that has been right for long must not have saved up for a longer jump.
    if (wall_time_ns < limit_ns) {
      start_time_ = now;
      start_time_ns_ = wall_time_ns;
    }
    return std::min(wall_time_ns, limit_ns + kMaxJump / 1ns);
  }

 private:
  const LeaderContext& context_;
  TimePoint start_time_;
  int64_t start_time_ns_;
};

}  // namespace exnode::meta
