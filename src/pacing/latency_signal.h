#pragma once

#include <deque>
#include <optional>

#include "common/latency_histogram.h"

namespace exnode::meta {

/// The latency of one kind of jobs' requests to one tier, compared with its baseline: the latency
/// while there was next to no migration.
class LatencySignal {
 public:
  struct Baseline {
    Duration median;
    Duration p99;
  };
  struct Counts {
    double total = 0;
    double slow = 0;
  };

  void add_samples(size_t bucket_index, double count) { current_.add_samples(bucket_index, count); }

  const std::optional<Baseline>& get_baseline() const { return baseline_; }
  /// Counts this interval's samples, and those that exceed the baseline's p99 by `slowdown`. A
  /// migration's destination may have no baseline; its tail is then taken to be twice that of
  /// `other_tier`.
  Counts count_samples(double slowdown, const std::optional<Baseline>& other_tier) const;
  void finish_interval(bool is_baseline);

 private:
  void finish_block();

  LatencyHistogram current_;
  LatencyHistogram loaded_;  // Of all intervals before the first baseline.
  LatencyHistogram open_block_;
  int open_interval_count_ = 0;
  std::deque<LatencyHistogram> blocks_;
  std::optional<Baseline> baseline_;
};

}  // namespace exnode::meta
