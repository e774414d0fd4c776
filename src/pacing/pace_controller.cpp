#include "pacing/pace_controller.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace exnode::meta {
namespace {

constexpr int kIntervalsPerSecond = 1s / PaceController::kInterval;
constexpr int kWindowIntervalCount = kIntervalsPerSecond;
constexpr size_t kMaxClassCount = 128;
/// 20 requests a second.
constexpr double kMinMeanSampleCount = 4;
constexpr double kMaxSampleCount = 200;
constexpr double kMinWindowSampleCount = 5;
/// The part of a job's operation that passes in the kernel and the mount.
constexpr Duration kUnmeasuredLatency = 200us;
/// Below this share of the limit, within the next two bounds, migration counts as idle: jobs' own
/// writes keep migrators at several MB/s.
constexpr double kMaxReferenceShare = 0.2;
constexpr double kMinLoadedRate = 1.5 * PaceController::kProbeRate;
constexpr double kMaxLoadedRate = 16e6;
/// Shorter gaps in the migration do not end a loaded window.
constexpr int kMinUnusedIntervalCount = 3;
/// After kColdWindowCount without migration, its start is ignored: handshakes and first buffers
/// slow jobs at any rate.
constexpr int kStartIntervalCount = 3 * kIntervalsPerSecond;
constexpr int kColdWindowCount = 10;

// The parts of the p99's allowed increase that the p90 and the p99 may grow by. The p90 is less
// noisy, but has grown by only half as much as the p99 where cores are scarce.
constexpr double kP90Share = 0.55;
constexpr double kP99Share = 0.8;
/// Stands for the p99, with a margin for a delay that few requests meet.
constexpr double kTailQuantile = 0.993;
constexpr double kMaxTailRatio = 4;
constexpr double kTailRatioWeight = 0.125;
/// The p99 has more outliers.
constexpr double kMinP99PairCount = 3;
/// Enlarges the allowance of a class that a lower rate did not help.
constexpr double kToleranceFactor = 2.4;
constexpr int kToleranceWindowCount = 120;

// A recent slowdown must exceed its threshold by this many standard errors for a probe.
constexpr double kProbeZScore = 1.25;
constexpr double kUrgentProbeZScore = 5;
// A slowdown above the threshold must exceed zero by this many to lower the limit, or to hold it.
constexpr double kDecreaseZScore = 3;
constexpr double kRecentHoldZScore = 2.5;
constexpr double kPairedHoldZScore = 2;
/// For a decrease, it must also exceed the threshold by this many.
constexpr double kExcessZScore = 1.5;

constexpr double kMinDecreaseFactor = 0.5;
constexpr double kMaxDecreaseFactor = 0.6;
constexpr double kOverloadRatio = 2;
/// Each increase exceeds the last by this, so that the limit stays near a rate that was almost
/// right, and soon leaves one that is outdated.
constexpr double kIncreaseStep = 0.004;
constexpr double kIncreaseAfterDecrease = 0.02;
/// While a slowdown is above its threshold but unconfirmed. It may not depend on the rate at all.
constexpr double kHeldIncrease = 0.015;
constexpr double kMaxIncrease = 0.06;
/// A limit far above the used rate is untested, and does not grow.
constexpr double kMaxHeadroom = 2;

// Probes take between these shares of the time, except for kMaxProbeDebt of them.
constexpr double kMinProbeShare = 0.04;
constexpr double kMaxProbeShare = 0.1;
constexpr double kMaxProbeDebt = 2;

int get_delay_interval_count(const PaceController::Conditions& conditions) {
  return static_cast<int>(std::lround(conditions.feedback_delay * 1.0 / PaceController::kInterval));
}

/// Returns the duration of a probe over that of a window.
double get_probe_length(const PaceController::Conditions& conditions) {
  return 1 + static_cast<double>(get_delay_interval_count(conditions)) / kWindowIntervalCount;
}

double get_log_latency(const LatencyHistogram& window, double quantile) {
  return std::log(get_seconds(window.get_quantile(quantile) + kUnmeasuredLatency));
}

bool is_harmed(std::optional<LatencySignal::Estimate> estimate, double threshold, double z_score) {
  return estimate && estimate->slowdown > threshold && estimate->get_z_score(0) > z_score;
}

bool is_harmed_in_pairs(const LatencySignal& signal, double threshold) {
  return is_harmed(signal.estimate_paired_slowdown(threshold), threshold, kPairedHoldZScore);
}

auto list_percentiles(auto& classes) {
  return classes | std::views::values |
         std::views::transform([](auto& entry) -> auto& { return entry.percentiles; }) |
         std::views::join;
}

}  // namespace

void PaceController::add_samples(const pb::LatencySamples& samples) {
  if (!pb::LatencySamples::Kind_IsValid(samples.kind())) return;
  const std::pair<int, std::string> key(samples.kind(), samples.tier());
  if (classes_.size() >= kMaxClassCount && !classes_.contains(key)) return;
  LatencyHistogram& window = classes_[key].window;
  for (const auto& [index, count] : samples.counts()) {
    if (interval_count_ >= 0) window.add_samples(index, count);
    interval_sample_count_ += count;
  }
  idle_interval_count_ = 0;
}

void PaceController::finish_interval(const Conditions& conditions) {
  conditions_ = conditions;
  const double sample_count = std::min(std::exchange(interval_sample_count_, 0), kMaxSampleCount);
  mean_sample_count_ += (sample_count - mean_sample_count_) / 4;
  if (has_foreground()) ++idle_interval_count_;

  if (!is_probing_) {
    const double loaded_rate =
        std::clamp(kMaxReferenceShare * limit_, kMinLoadedRate, kMaxLoadedRate);
    unused_interval_count_ = conditions.used_rate < loaded_rate
                                 ? std::min(unused_interval_count_, kMinUnusedIntervalCount) + 1
                                 : 0;
    const bool is_loaded = unused_interval_count_ < kMinUnusedIntervalCount;
    if (std::exchange(is_loaded_, is_loaded) != is_loaded) {
      restart_windows();
      if (is_loaded && window_count_ >= cold_start_window_) interval_count_ -= kStartIntervalCount;
      return;
    }
  }
  if (++interval_count_ > 0) used_rate_sum_ += conditions.used_rate;
  if (interval_count_ == kWindowIntervalCount) finish_window();
}

void PaceController::restart_windows() {
  for (RequestClass& request_class : classes_ | std::views::values) request_class.window = {};
  interval_count_ = -get_delay_interval_count(conditions_);
  window_index_ = 0;
  used_rate_sum_ = 0;
}

void PaceController::finish_window() {
  for (RequestClass& request_class : classes_ | std::views::values) {
    const LatencyHistogram window = std::exchange(request_class.window, {});
    auto& [p90, p99] = request_class.percentiles;
    if (window.get_count() < kMinWindowSampleCount) {
      p90.signal.skip_window(is_loaded_);
      p99.signal.skip_window(is_loaded_);
      continue;
    }
    const double p90_value = get_log_latency(window, 0.9);
    const double p99_value = get_log_latency(window, 0.99);
    p90.signal.add_window(p90_value, is_loaded_, window_index_);
    p99.signal.add_window(get_log_latency(window, kTailQuantile), is_loaded_, window_index_);
    std::optional<double>& tail = request_class.log_tail_ratio;
    if (!is_loaded_ || !tail) {
      tail =
          std::lerp(tail.value_or(p99_value - p90_value), p99_value - p90_value, kTailRatioWeight);
    }
    p90.allowance_share = kP90Share * std::min(std::exp(*tail), kMaxTailRatio);
    p99.allowance_share = kP99Share;
    p99.min_pair_count = kMinP99PairCount;
  }
  const double used_rate = std::exchange(used_rate_sum_, 0) / std::exchange(interval_count_, 0);
  window_index_ = std::min(window_index_, LatencySignal::kPairWindowCount) + 1;
  ++window_count_;
  if (is_loaded_) cold_start_window_ = window_count_ + kColdWindowCount;
  if (!is_probing_) {
    probe_debt_ = std::max(0.0, probe_debt_ - kMaxProbeShare / get_probe_length(conditions_));
  }
  if (!is_loaded_) {
    unprobed_window_count_ = 0;
    if (std::exchange(is_probing_, false)) {
      is_loaded_ = true;
      unused_interval_count_ = -get_delay_interval_count(conditions_);
      restart_windows();
    }
  } else if (decrease_ && window_index_ >= LatencySignal::kPairWindowCount) {
    review_decrease(used_rate);
  } else if (get_rate() && !decrease_limit(used_rate)) {
    if (!decrease_) increase_limit(used_rate);
    schedule_probe();
  }
}

double PaceController::get_threshold(const Percentile& percentile) const {
  if (window_count_ < percentile.tolerance_end) return get_tolerated_threshold(percentile);
  return std::log1p(conditions_.slowdown * percentile.allowance_share);
}

double PaceController::get_tolerated_threshold(const Percentile& percentile) const {
  return std::log1p(conditions_.slowdown * percentile.allowance_share * kToleranceFactor);
}

bool PaceController::decrease_limit(double used_rate) {
  Percentile* cause = nullptr;
  LatencySignal::Estimate slowdown;
  double max_z_score = kDecreaseZScore;
  for (Percentile& percentile : list_percentiles(classes_)) {
    const double threshold = get_threshold(percentile);
    const auto estimate = percentile.signal.estimate_paired_slowdown(threshold);
    if (!estimate || estimate->pair_count < percentile.min_pair_count ||
        estimate->get_z_score(threshold) < kExcessZScore ||
        estimate->get_z_score(0) <= max_z_score ||
        percentile.signal.get_last_pair().value_or(0) <= threshold) {
      continue;
    }
    cause = &percentile;
    slowdown = *estimate;
    max_z_score = estimate->get_z_score(0);
  }
  if (cause == nullptr || (decrease_ && limit_ < kMinLimit)) return false;
  const double factor =
      std::expm1(get_threshold(*cause)) / std::expm1(slowdown.slowdown - slowdown.standard_error);
  const bool is_overload = slowdown.get_z_score(std::log(kOverloadRatio)) > kExcessZScore;
  const double limit = std::max(
      std::min(limit_, used_rate) * std::clamp(factor, kMinDecreaseFactor, kMaxDecreaseFactor),
      is_overload && window_count_ >= cause->tolerance_end ? kMinOverloadLimit : kMinLimit);
  if (limit > std::sqrt(kMaxDecreaseFactor) * limit_) return false;  // Too small to measure.
  // A slowdown that is clearly beyond the tolerance keeps the decrease even without an effect,
  // because a delay can stay above the p99 while it becomes rarer. Below kMinLimit, it does not.
  decrease_.reset();
  if (limit < kMinLimit || slowdown.get_z_score(get_tolerated_threshold(*cause)) < 1) {
    decrease_ = {cause, used_rate, limit_};
  }
  // In an overload, the next window can then confirm another decrease without a probe.
  set_limit(limit, /*keeps_last_pair=*/is_overload);
  increase_ = kIncreaseAfterDecrease;
  probe_debt_ = std::max(0.0, probe_debt_ - 1);
  return true;
}

void PaceController::review_decrease(double used_rate) {
  const std::optional<Decrease> decrease = std::exchange(decrease_, std::nullopt);
  if (!decrease || used_rate > std::sqrt(kMaxDecreaseFactor) * decrease->used_rate) return;
  // It has helped if the added latency has fallen by half as much as the rate.
  const double required_factor = (1 + used_rate / decrease->used_rate) / 2;
  const auto is_unimproved = [&](const Percentile& percentile) {
    const double pair = percentile.signal.get_last_pair().value_or(0);
    return pair > get_threshold(percentile) &&
           std::expm1(pair) >= required_factor * std::expm1(percentile.pair_before_decrease);
  };
  if (!is_unimproved(*decrease->cause)) return;
  for (RequestClass& request_class : classes_ | std::views::values) {
    if (std::ranges::none_of(request_class.percentiles, is_unimproved)) continue;
    for (Percentile& percentile : request_class.percentiles) {
      percentile.tolerance_end = window_count_ + kToleranceWindowCount;
    }
  }
  set_limit(decrease->limit, /*keeps_last_pair=*/false);
  increase_ = kInitialIncrease;
}

void PaceController::increase_limit(double used_rate) {
  if (limit_ > kMaxHeadroom * used_rate) return;
  const auto exceeds_threshold = [&](const Percentile& percentile) {
    const double threshold =
        limit_ < kMinLimit ? std::log(kOverloadRatio) : get_threshold(percentile);
    const auto recent = percentile.signal.estimate_recent_slowdown();
    return recent && recent->get_z_score(threshold) >= -kRecentHoldZScore &&
           (is_harmed(recent, threshold, kRecentHoldZScore) ||
            is_harmed_in_pairs(percentile.signal, threshold));
  };
  if (std::ranges::any_of(list_percentiles(classes_), exceeds_threshold)) {
    limit_ *= 1 + kHeldIncrease;
    increase_ = std::min(increase_, kMaxIncrease);
    return;
  }
  if (increase_ < kMaxIncrease) increase_ += kIncreaseStep;
  limit_ *= 1 + increase_;
}

void PaceController::schedule_probe() {
  double z_score = 0;
  for (const Percentile& percentile : list_percentiles(classes_)) {
    const LatencySignal& signal = percentile.signal;
    if (const auto estimate = signal.estimate_recent_slowdown()) {
      z_score = std::max(z_score, estimate->get_z_score(get_threshold(percentile)));
    }
    if (signal.needs_reference() || is_harmed_in_pairs(signal, get_threshold(percentile))) {
      z_score = std::max(z_score, kProbeZScore);
    }
  }
  const bool is_due = ++unprobed_window_count_ * kMinProbeShare >= get_probe_length(conditions_);
  const bool is_suspect = z_score >= kProbeZScore && probe_debt_ + 1 <= kMaxProbeDebt &&
                          window_index_ >= LatencySignal::kPairWindowCount;
  const bool is_urgent = z_score >= kUrgentProbeZScore && probe_debt_ + 1 <= 2 * kMaxProbeDebt;
  if (!is_due && !is_suspect && !is_urgent) return;
  is_probing_ = true;
  is_loaded_ = false;
  ++probe_debt_;
  restart_windows();
}

void PaceController::set_limit(double limit, bool keeps_last_pair) {
  limit_ = limit;
  for (Percentile& percentile : list_percentiles(classes_)) {
    percentile.pair_before_decrease = percentile.signal.get_last_pair().value_or(0);
    percentile.signal.clear_pairs(keeps_last_pair);
  }
  restart_windows();
}

bool PaceController::has_foreground() const {
  return idle_interval_count_ <= 2 * kIntervalsPerSecond;
}

std::optional<double> PaceController::get_rate() const {
  if (mean_sample_count_ < kMinMeanSampleCount) return std::nullopt;
  // The samples of a window's last interval precede a change that is made at its start.
  return is_probing_ && interval_count_ < kWindowIntervalCount - 1 ? kProbeRate : limit_;
}

}  // namespace exnode::meta
