#pragma once

#include <algorithm>
#include <bit>

#include "common/buffer.h"
#include "common/clock.h"

namespace exnode::client {

/// Chooses the size of bulk appends to one depot from its recent rate. Each append costs several
/// thread wake-ups and a device request, so large ones are cheaper. On a slow or paced channel,
/// they would make the intervals between replies look like stalls (journal/memory-passes.md).
class AppendSizer {
 public:
  static constexpr size_t kMinSize = kMiB;
  static constexpr size_t kMaxSize = 4 * kMiB;
  static constexpr Duration kMaxReplyInterval = 64ms;
  /// Background stall timeouts are longer, and all migrators' channels share a slow depot.
  static constexpr Duration kMaxBackgroundReplyInterval = 512ms;
  static constexpr Duration kObservationLifetime = 3s;

  explicit AppendSizer(Duration max_reply_interval = kMaxReplyInterval)
      : max_reply_interval_(max_reply_interval) {}

  /// `interval` is the time since the channel's previous reply, or since it was last idle.
  void record_reply(size_t size, Duration interval, TimePoint now) {
    if (size < kMinSize / 2) return;  // Its time is mostly latency.
    const Duration sample = std::min<Duration>(
        interval * int64_t{kMinSize} / static_cast<int64_t>(size), 2 * max_reply_interval_);
    unit_duration_ = get_unit_duration(now);
    unit_duration_ += (sample - unit_duration_) / 4;
    update_time_ = now;
  }

  /// Returns a power of two.
  size_t get_size(TimePoint now) const {
    const size_t unit_count = max_reply_interval_ / std::max<Duration>(get_unit_duration(now), 1ms);
    return std::clamp(std::bit_floor(unit_count) * kMinSize, kMinSize, kMaxSize);
  }

 private:
  Duration get_unit_duration(TimePoint now) const {
    return now < update_time_ + kObservationLifetime ? unit_duration_ : max_reply_interval_;
  }

  Duration max_reply_interval_;
  Duration unit_duration_{};  // Of kMinSize bytes.
  TimePoint update_time_ = TimePoint::min();
};

}  // namespace exnode::client
