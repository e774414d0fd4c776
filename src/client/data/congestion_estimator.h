#pragma once

#include <cmath>
#include <mutex>

#include "common/clock.h"

namespace exnode::client {

/// The longest recent reply gap of any depot that then replied. A bulk stream moves to other depots
/// with each segment, so one channel's history says too little about a congested network, and each
/// false stall adds to the congestion (journal/stall-detection.md). Thread-safe.
class CongestionEstimator {
 public:
  static constexpr std::chrono::duration<double> kHalfLife = 10s;

  /// Ignores a `reply_gap` far above `stall_timeout`, which is an outage of that depot.
  void record_reply_gap(Duration reply_gap, Duration stall_timeout, TimePoint now) {
    if (reply_gap > kSafetyFactor * stall_timeout) return;
    const std::lock_guard lock(mutex_);
    peak_ = std::max(reply_gap, get_peak(now));
    update_time_ = now;
  }

  Duration get_min_stall_timeout(TimePoint now) const {
    const std::lock_guard lock(mutex_);
    return kSafetyFactor * get_peak(now);
  }

 private:
  static constexpr int kSafetyFactor = 2;

  Duration get_peak(TimePoint now) const {
    return std::chrono::duration_cast<Duration>(peak_ *
                                                std::exp2((update_time_ - now) / kHalfLife));
  }

  mutable std::mutex mutex_;
  Duration peak_{};
  TimePoint update_time_ = Clock::now();
};

}  // namespace exnode::client
