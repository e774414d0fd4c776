#pragma once

#include <limits>
#include <map>

#include "pacing/latency_signal.h"
#include "proto/pace.pb.h"

namespace exnode::meta {

/// Chooses the rate of each migrator, such that each kind of jobs' requests keeps its p99 within a
/// given slowdown. It pools all mounts' samples, as one server has too few to tell a percentile
/// quickly (journal/job-latency-feedback.md). Does no I/O and reads no clock.
class PaceController {
 public:
  static constexpr Duration kInterval = 200ms;
  static constexpr double kMinRate = 4e6;  ///< Like all rates here, in bytes a second.
  /// The initial rate, and the least outside an overload or a probe. Below it, a p99 drifts by more
  /// than migration adds to it.
  static constexpr double kMinLimit = 20e6;

  void add_samples(const pb::LatencySamples& samples);
  /// Call every kInterval. `used_rate` is that of the fastest migrator; `slowdown` is a fraction.
  void finish_interval(double used_rate, double slowdown);

  bool has_foreground() const;
  /// Returns nothing while there are too few requests to judge.
  std::optional<double> get_rate() const;

 private:
  static constexpr double kUnlimited = std::numeric_limits<double>::infinity();

  /// In the order of severity.
  enum class Verdict : uint8_t { kFast, kUncertain, kSlow, kOverloaded };
  struct Kind {
    std::map<std::string, LatencySignal> signals;  // By tier.
    double excess_count = 0;     ///< The cumulative sum of slow samples above the tolerated share.
    double tolerated_count = 0;  ///< Since that sum was last zero.
    int burst_interval_count = 0;

    LatencySignal::Counts finish_interval(double slowdown, bool is_baseline);
    Verdict judge_counts(LatencySignal::Counts counts);
  };

  /// Returns the factor for the limit that the slow samples call for, and forgets them.
  double take_decrease();
  void adapt_rate(Verdict verdict, double sample_count);

  std::array<Kind, pb::LatencySamples::Kind_ARRAYSIZE> kinds_;
  int idle_interval_count_ = std::numeric_limits<int>::max() / 2;
  double mean_sample_count_ = 0;  // Of an interval's samples that have a baseline.
  double reported_count_ = 0;     // Of all samples since the last probe.
  double used_rate_ = 0;          // Smoothed.
  double rate_ = kMinLimit;
  /// What jobs tolerate outside bursts. `rate_` approaches it quickly.
  double limit_ = kUnlimited;
  double limit_before_overload_ = kUnlimited;
  bool is_overloaded_ = false;
  double calm_seconds_ = 0;  // Since `limit_` fell.
  int loaded_interval_count_ = 0;
  int probe_interval_count_ = 0;  // Remaining ones.
};

}  // namespace exnode::meta
