#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <optional>

#include "common/clock.h"

namespace exnode::meta {

/// Chooses the share of each shard's apply time that migration gets beside users' requests. It
/// converges where their 90th percentile exceeds its baseline by kAllowedSlowdown. One serves a
/// whole node, whose shards share a log and cores (journal/metadata-admission.md). Thread-safe;
/// performs no I/O.
class ShareController {
 public:
  enum class RequestKind : uint8_t { kCommand, kQuery };

  static constexpr double kMinShare = 1.0 / 32;
  static constexpr double kInitialShare = 1.0 / 16;
  static constexpr double kMaxShare = 1.0 / 4;
  static constexpr double kAllowedSlowdown = 1.15;
  /// Each request extends the contention by kContentionStep, up to kMaxContentionTime.
  static constexpr Duration kContentionStep = 50ms;
  static constexpr Duration kMaxContentionTime = 250ms;
  /// Each period starts with a probe at kMinShare, which keeps the baselines current.
  static constexpr Duration kProbePeriod = 2s;
  static constexpr Duration kProbeDuration = 200ms;

  /// Records a user's request. Drops the sample rather than wait for another thread.
  void record_request(RequestKind kind, TimePoint start_time, TimePoint end_time);
  /// Records that a shard has used up `share`. Only then do samples say anything about it.
  void record_exhaustion(double share, TimePoint now);

  /// Returns nullopt while no user competes. `wall_time` aligns the probes of all nodes.
  std::optional<double> get_share(TimePoint now, Duration wall_time) const;

 private:
  struct Signal {
    void add_baseline_sample(Duration latency);

    std::atomic<TimePoint> contended_until;
    std::atomic<double> share = kInitialShare;
    std::mutex mutex;
    std::array<Duration, 512> baseline_samples{};  // A ring of the most recent ones.
    size_t sample_count = 0;
    std::optional<Duration> slow_latency;
  };

  std::array<Signal, 2> signals_;  // By RequestKind.
  std::atomic<TimePoint> exhaustion_time_;
  std::atomic<TimePoint> load_time_;  // Of the last exhaustion of more than kMinShare.
};

}  // namespace exnode::meta
