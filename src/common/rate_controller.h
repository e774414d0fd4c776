#pragma once

#include <array>
#include <atomic>
#include <utility>

#include "common/buffer.h"
#include "common/clock.h"

namespace exnode {

/// Foreground requests whose latencies are comparable.
enum class RequestClass : uint8_t { kSmallRead, kLargeRead, kSmallAppend, kLargeAppend, kLogWrite };

/// Chooses a device's background bytes per second. It settles where the 99th percentile of
/// foreground latency exceeds its value without background work by a given share of a whole
/// operation's time. Does no I/O and reads no clock.
///
/// Lock-free, so that it can live in memory that processes share. All zeros is the initial state,
/// and any other contents are valid too. Concurrent updates may be lost, which only slows it.
class RateController {
 public:
  static constexpr uint64_t kMinRate = kMiB;
  static constexpr uint64_t kInitialRate = 128 * kMiB;
  static constexpr uint64_t kMaxRate = 65536 * kMiB;

  /// Records the latency of a request that met no background work.
  void add_baseline_sample(RequestClass request_class, Duration latency);
  /// Returns whether there are enough baseline samples to estimate the percentile.
  bool has_baseline(RequestClass request_class) const;
  /// Records the latency of a request that competed with background work, and adapts the rate.
  void add_loaded_sample(RequestClass request_class, Duration latency, uint32_t slowdown_percent,
                         TimePoint now);
  /// Records a background request to a device with a quota. Few foreground requests may meet a
  /// stall, so these adapt the rate too. A stall lowers it, and limits it to that value for a
  /// while.
  void add_quota_sample(bool is_stalled, TimePoint now);
  /// Records the use of `size` bytes of the rate, and sets the least rate.
  void record_usage(uint64_t size, uint64_t floor_rate, TimePoint now);

  uint64_t get_rate() const;

 private:
  struct Baseline {
    std::array<std::atomic<uint32_t>, 15> block_maxima_us;  // A ring.
    std::atomic<uint32_t> percentile_us;
    std::atomic<uint64_t> sample_count;
  };

  void increase_rate(uint64_t gain, TimePoint now);
  void decrease_rate(TimePoint now);
  uint64_t get_used_rate() const;

  std::array<Baseline, std::to_underlying(RequestClass::kLogWrite) + 1> baselines_{};
  std::atomic<uint64_t> rate_ = 0;  // 0 stands for kInitialRate.
  std::atomic<uint64_t> floor_rate_ = 0;
  std::atomic<uint64_t> fast_sample_count_ = 0;  // Since the last decrease.
  std::atomic<TimePoint> decrease_time_;
  std::atomic<TimePoint> stall_time_;
  std::atomic<uint64_t> rate_after_stall_ = 0;
  std::atomic<uint64_t> used_rate_ = 0;  // A decaying peak over usage intervals.
  std::atomic<uint64_t> interval_size_ = 0;
  std::atomic<TimePoint> interval_start_time_;
};

}  // namespace exnode
