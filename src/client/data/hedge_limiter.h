#pragma once

#include <algorithm>
#include <memory>
#include <mutex>

#include "common/clock.h"

namespace exnode::client {

/// Bounds the hedges of reads whose depots answer but are slow. Such a hedge helps only if other
/// depots have spare bandwidth, and multiplies the overload otherwise. Thread-safe.
class HedgeLimiter {
 public:
  /// Returns a permit that the caller holds until its read ends, or null.
  std::shared_ptr<void> try_acquire_permit() {
    const std::lock_guard lock(mutex_);
    const TimePoint now = Clock::now();
    if (permit_count_ == kMaxPermitCount || now < suspension_end_time_) return nullptr;
    ++permit_count_;
    return {this, [now](HedgeLimiter* limiter) { limiter->release_permit(now); }};
  }

 private:
  static constexpr int kMaxPermitCount = 4;
  /// A longer hedge met a queue too. It suspends hedging for a multiple of its duration.
  static constexpr Duration kMaxUsefulDuration = 500ms;
  static constexpr int kSuspensionFactor = 10;
  static constexpr Duration kMaxSuspension = 30s;

  void release_permit(TimePoint start_time) {
    const std::lock_guard lock(mutex_);
    --permit_count_;
    const TimePoint now = Clock::now();
    if (now - start_time <= kMaxUsefulDuration) return;
    suspension_end_time_ =
        std::max(suspension_end_time_,
                 now + std::min(kSuspensionFactor * (now - start_time), kMaxSuspension));
  }

  std::mutex mutex_;
  int permit_count_ = 0;
  TimePoint suspension_end_time_;
};

}  // namespace exnode::client
