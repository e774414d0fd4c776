#include "pacing/latency_signal.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace exnode::meta {
namespace {

constexpr size_t kMaxPairCount = 16;
constexpr int kMaxVarianceCount = 24;
/// A histogram resolves no more than this.
constexpr double kMinVariance = 0.02 * 0.02;
/// The variance of a difference of windows, over that of one window.
constexpr double kPairVarianceFactor = 1.5;
/// A larger difference between windows is a change of the jobs' latency.
constexpr double kMaxNoiseZScore = 3.5;

}  // namespace

void LatencySignal::add_window(double value, bool is_loaded, int index) {
  if (previous_value_ && index > 0) {
    variance_count_ = std::min(variance_count_ + 1, kMaxVarianceCount);
    variance_ += (std::pow(value - *previous_value_, 2) / 2 - variance_) / variance_count_;
    variance_ = std::max(variance_, kMinVariance);
  }
  previous_value_ = value;
  if (!is_loaded) {
    skip_window(is_loaded);
    previous_value_ = last_reference_ = value;
    const double mean = mean_reference_.value_or(value);
    mean_reference_ = std::abs(value - mean) > get_max_noise() ? value : (mean + value) / 2;
    return;
  }
  mean_loaded_ = (mean_loaded_.value_or(value) + value) / 2;
  loaded_count_ = std::min(loaded_count_, kPairWindowCount) + 1;
  if (!last_reference_ || loaded_count_ > kPairWindowCount) return;
  if (loaded_count_ == 1) pairs_.push_back(0);
  pairs_.back() += (value - *last_reference_ - pairs_.back()) / loaded_count_;
  if (pairs_.size() > kMaxPairCount) pairs_.pop_front();
}

void LatencySignal::skip_window(bool is_loaded) {
  previous_value_ = last_reference_ = mean_loaded_ = std::nullopt;
  if (!is_loaded) loaded_count_ = 0;
}

void LatencySignal::clear_pairs(bool keeps_last_pair) {
  while (pairs_.size() > (keeps_last_pair ? 1 : 0)) pairs_.pop_front();
  mean_loaded_.reset();
  loaded_count_ = 0;
}

double LatencySignal::get_max_noise() const { return kMaxNoiseZScore * std::sqrt(variance_); }

bool LatencySignal::needs_reference() const {
  return mean_loaded_ && (!mean_reference_ || *mean_loaded_ < *mean_reference_ - get_max_noise());
}

std::optional<LatencySignal::Estimate> LatencySignal::estimate_recent_slowdown() const {
  if (!mean_loaded_ || !mean_reference_) return std::nullopt;
  return Estimate{*mean_loaded_ - *mean_reference_, std::sqrt(variance_)};
}

std::optional<LatencySignal::Estimate> LatencySignal::estimate_paired_slowdown(
    double threshold) const {
  std::optional<Estimate> best;
  double count = 0;
  double sum = 0;
  double square_sum = 0;
  for (const double pair : pairs_ | std::views::reverse) {
    sum += pair;
    square_sum += pair * pair;
    if (++count < 2) continue;
    // With the pairs' own variance, a single outlier has a z-score of at most 1.
    const double variance =
        std::max(kPairVarianceFactor * variance_, (square_sum - sum * sum / count) / (count - 1));
    const Estimate estimate{sum / count, std::sqrt(variance / count), count};
    if (!best || estimate.get_z_score(threshold) > best->get_z_score(threshold)) best = estimate;
  }
  return best;
}

std::optional<double> LatencySignal::get_last_pair() const {
  if (!last_reference_ || loaded_count_ == 0 || loaded_count_ > kPairWindowCount) {
    return std::nullopt;
  }
  return pairs_.back();
}

}  // namespace exnode::meta
