#pragma once

#include <atomic>

#include "common/buffer.h"
#include "common/clock.h"

namespace exnode {

/// Stored times may be from an earlier boot, so those in the future count as distant too.
/// Zero means never, also just after a boot.
inline bool is_near(TimePoint time, TimePoint now, Duration distance) {
  return time != TimePoint() && time > now - distance && time < now + distance;
}

/// Estimates a device's speed from the durations of background pieces. Like RateController, it does
/// no I/O, is lock-free, starts from all zeros and tolerates any contents.
class DeviceModel {
 public:
  /// No flash device takes this long for a request.
  static constexpr Duration kSlowRequestCost = 2ms;

  /// Records a read or write that was the only background piece in flight.
  void record_piece(size_t size, Duration duration, TimePoint now);

  /// Returns the bytes per second while a piece is in flight, at most 1 MiB for each request cost.
  uint64_t get_bandwidth(TimePoint now) const;
  /// Returns the time that a request takes in a sustained sequence: a seek and a short transfer, or
  /// the reciprocal of an IOPS quota.
  Duration get_request_cost(TimePoint now) const;
  /// Returns whether the device has recently behaved like a volume with an exhausted quota: it
  /// served most requests at once, but stalled so often that their mean was slow.
  bool has_quota(TimePoint now) const;

 private:
  std::atomic<uint32_t> mebibyte_duration_us_ = 0;
  std::atomic<uint32_t> piece_count_ = 0;
  std::atomic<uint32_t> block_minimum_us_ = 0;
  std::atomic<uint32_t> block_sum_us_ = 0;
  std::atomic<uint32_t> block_fast_count_ = 0;
  std::atomic<uint32_t> stalled_block_count_ = 0;  // Consecutive ones.
  std::atomic<TimePoint> quota_time_;
  std::atomic<uint32_t> peak_cost_us_ = 0;
  std::atomic<TimePoint> peak_time_;
};

}  // namespace exnode
