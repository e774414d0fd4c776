#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "common/clock.h"

namespace exnode::client {

/// The latencies of a depot's last requests that did not overlap, so that one stall is one sample.
class LatencyWindow {
 public:
  static constexpr size_t kSampleCount = 16;

  void record_request(TimePoint start_time, TimePoint end_time) {
    if (start_time < last_end_time_) return;
    if (end_time - last_end_time_ > kLifetime) count_ = 0;
    last_end_time_ = end_time;
    samples_[count_++ % kSampleCount] = end_time - start_time;
  }

  /// Returns nothing unless there are kSampleCount samples, and the last is recent.
  std::optional<Duration> find_min_latency(TimePoint now) const {
    if (count_ < kSampleCount || now - last_end_time_ > kLifetime) return std::nullopt;
    return std::ranges::min(samples_);
  }

 private:
  /// New segments avoid a slow depot, which then gets no request until its samples expire.
  static constexpr Duration kLifetime = 30s;

  std::array<Duration, kSampleCount> samples_{};
  size_t count_ = 0;
  TimePoint last_end_time_;
};

}  // namespace exnode::client
