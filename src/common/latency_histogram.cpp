#include "common/latency_histogram.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace exnode {
namespace {

constexpr Duration kMinLatency = 16us;
constexpr double kBucketsPerDoubling = 8;

/// Returns the bucket index with its fraction.
double get_position(Duration latency) {
  const double ratio = get_seconds(std::max(latency, kMinLatency)) / get_seconds(kMinLatency);
  return std::min(kBucketsPerDoubling * std::log2(ratio), LatencyHistogram::kBucketCount - 0.5);
}

}  // namespace

size_t LatencyHistogram::get_bucket_index(Duration latency) {
  return static_cast<size_t>(get_position(latency));
}

void LatencyHistogram::add_samples(size_t index, double count) {
  counts_[std::min(index, kBucketCount - 1)] += count;
  count_ += count;
}

void LatencyHistogram::add_histogram(const LatencyHistogram& other) {
  for (size_t index = 0; index < kBucketCount; ++index) add_samples(index, other.counts_[index]);
}

double LatencyHistogram::count_slower(Duration latency) const {
  const double position = get_position(latency);
  const auto index = static_cast<size_t>(position);
  return std::reduce(counts_.begin() + index + 1, counts_.end(),
                     counts_[index] * (1 - std::fmod(position, 1)));
}

Duration LatencyHistogram::get_quantile(double fraction) const {
  double remaining_count = fraction * count_;
  size_t index = 0;
  for (; index + 1 < kBucketCount && remaining_count > counts_[index]; ++index) {
    remaining_count -= counts_[index];
  }
  const double position = static_cast<double>(index) +
                          (remaining_count < counts_[index] ? remaining_count / counts_[index] : 1);
  return duration_cast<Duration>(kMinLatency * std::exp2(position / kBucketsPerDoubling));
}

}  // namespace exnode
