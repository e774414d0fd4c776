#pragma once

#include <array>

#include "common/clock.h"

namespace exnode {

/// Counts latencies from 16 us to 16 s in buckets that are 9% wide. The bucket indexes are part of
/// the wire format.
class LatencyHistogram {
 public:
  static constexpr size_t kBucketCount = 160;

  static size_t get_bucket_index(Duration latency);

  /// An `index` past the last bucket counts towards that one.
  void add_samples(size_t index, double count);
  void add_histogram(const LatencyHistogram& other);

  double get_count() const { return count_; }
  // These two interpolate within a bucket.
  double count_slower(Duration latency) const;
  Duration get_quantile(double fraction) const;

 private:
  std::array<double, kBucketCount> counts_{};
  double count_ = 0;
};

}  // namespace exnode
