#pragma once

#include <limits>
#include <map>

#include "common/latency_histogram.h"
#include "pacing/latency_signal.h"
#include "proto/pace.pb.h"

namespace exnode::meta {

/// Chooses the rate of each migrator, such that each kind of jobs' requests keeps its p99 within a
/// given slowdown. It lowers the rate only after probes, which are short pauses, have shown that
/// migration causes the slowdown (journal/paired-pace-windows.md). It pools all mounts' samples,
/// as one server has too few to tell a percentile quickly. Does no I/O and reads no clock.
class PaceController {
 public:
  static constexpr Duration kInterval = 200ms;
  static constexpr double kProbeRate = 4e6;  ///< Like all rates here, in bytes a second.
  /// Also the first limit, because pairs take 10 to 30 s to confirm harm where latency is noisy.
  static constexpr double kMinLimit = 20e6;
  static constexpr double kMinOverloadLimit = 8e6;

  struct Conditions {
    double used_rate = 0;  ///< Of a typical busy migrator.
    double slowdown = 0;   ///< The allowed one, as a fraction.
    /// From a change of the rate until mounts report only requests that followed it.
    Duration feedback_delay{};
  };

  void add_samples(const pb::LatencySamples& samples);
  /// Call every kInterval.
  void finish_interval(const Conditions& conditions);

  bool has_foreground() const;
  /// Returns nothing while there are too few requests to judge.
  std::optional<double> get_rate() const;

 private:
  static constexpr double kInitialIncrease = 0.15;  ///< Of the limit, in one window.

  struct Percentile {
    LatencySignal signal;
    /// Until this window, the percentile has a larger allowance, as a lower rate did not help it.
    int64_t tolerance_end = 0;
    double pair_before_decrease = 0;
    double allowance_share = 1;  ///< Scales Conditions::slowdown.
    double min_pair_count = 2;   ///< For a decrease.
  };
  struct RequestClass {
    LatencyHistogram window;
    std::array<Percentile, 2> percentiles;  ///< The p90 and the p99.
    std::optional<double> log_tail_ratio;   ///< Of the p99 to the p90, in references.
  };
  /// A decrease whose effect is not measured yet.
  struct Decrease {
    Percentile* cause = nullptr;
    double used_rate = 0;
    double limit = 0;
  };

  void restart_windows();
  void finish_window();
  double get_threshold(const Percentile& percentile) const;
  double get_tolerated_threshold(const Percentile& percentile) const;
  /// Returns whether it has lowered the limit.
  bool decrease_limit(double used_rate);
  /// Restores the limit if the decrease has not helped.
  void review_decrease(double used_rate);
  void increase_limit(double used_rate);
  void schedule_probe();
  void set_limit(double limit, bool keeps_last_pair);

  std::map<std::pair<int, std::string>, RequestClass> classes_;  // By kind and tier.
  Conditions conditions_;
  int idle_interval_count_ = std::numeric_limits<int>::max() / 2;
  double interval_sample_count_ = 0;
  double mean_sample_count_ = 0;  // Of an interval.

  int unused_interval_count_ = std::numeric_limits<int>::max() / 2;  // Without migration.
  bool is_loaded_ = false;
  /// Of the open window; negative while the samples may precede the last switch of the rate.
  int interval_count_ = 0;
  int window_index_ = 0;  // Since that switch.
  int64_t window_count_ = 0;
  int64_t cold_start_window_ = 0;  // From this one on, a migration starts cold.
  double used_rate_sum_ = 0;       // Of the open window.

  double limit_ = kMinLimit;
  std::optional<Decrease> decrease_;
  double increase_ = kInitialIncrease;

  bool is_probing_ = false;
  double probe_debt_ = 0;          // In probes; loaded time pays it off.
  int unprobed_window_count_ = 0;  // Loaded ones since the last reference.
};

}  // namespace exnode::meta
