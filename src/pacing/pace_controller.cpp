#include "pacing/pace_controller.h"

#include <algorithm>
#include <cmath>

namespace exnode::meta {
namespace {

constexpr int kIntervalsPerSecond = 1s / PaceController::kInterval;
constexpr size_t kMaxTierCount = 32;
/// 20 requests a second.
constexpr double kMinMeanSampleCount = 4;

/// Except for a read, a request is only a part of an operation, and may use more of its allowance.
/// At 2, synced writes reached 1.56 times their idle p99 (journal/seeks-before-reads.md).
constexpr double kPartialRequestFactor = 1.3;
/// The share of slow requests at which the rate converges; below 1%, for the error of the baseline.
constexpr double kSlowShare = 0.008;
/// More samples in an interval count as this many, which keeps the steps small in a large cluster.
constexpr double kMaxSampleCount = 200;
/// One stall delays many requests, so an interval alone cannot reach kSlowExcessCount.
constexpr double kMaxIntervalExcessCount = 3;
constexpr double kUncertainExcessCount = 3;
constexpr double kSlowExcessCount = 7;
/// An interval with this many slow samples is a burst, and two in a row are an overload.
constexpr double kBurstShare = 0.1;
constexpr double kMinBurstCount = 4;

constexpr double kMinLimitFactor = 0.65;
constexpr double kMaxLimitFactor = 0.85;
constexpr double kOverloadDecrease = 0.5;
/// Of each interval: the rate doubles in 0.5 s.
constexpr double kRateIncrease = 1.32;
/// A rate far above the used one is untested.
constexpr double kMaxHeadroom = 2;
/// The limit grows by this much a second for each second since it fell, so that it stays near a
/// rate that was almost right, and soon leaves one that is outdated.
constexpr double kLimitAcceleration = 0.02;
constexpr double kMinEvidenceWeight = 0.1;

/// The rate is kMinRate for a moment after each such period, to keep the baselines current.
constexpr int kProbePeriodIntervalCount = 120 * kIntervalsPerSecond;
constexpr int kProbeIntervalCount = 5 * kIntervalsPerSecond;
constexpr double kMaxBaselineRate = 1.5 * PaceController::kMinRate;

}  // namespace

void PaceController::add_samples(const pb::LatencySamples& samples) {
  if (!pb::LatencySamples::Kind_IsValid(samples.kind())) return;
  auto& signals = kinds_[samples.kind()].signals;
  if (signals.size() >= kMaxTierCount && !signals.contains(samples.tier())) return;
  LatencySignal& signal = signals[samples.tier()];
  for (const auto& [index, count] : samples.counts()) {
    signal.add_samples(index, count);
    reported_count_ += count;
  }
  idle_interval_count_ = 0;
}

LatencySignal::Counts PaceController::Kind::finish_interval(double slowdown, bool is_baseline) {
  std::optional<LatencySignal::Baseline> slowest;
  for (const auto& [tier, signal] : signals) {
    const auto& baseline = signal.get_baseline();
    if (baseline && (!slowest || baseline->p99 > slowest->p99)) slowest = baseline;
  }
  LatencySignal::Counts sum;
  for (auto& [tier, signal] : signals) {
    const LatencySignal::Counts counts = signal.count_samples(slowdown, slowest);
    sum.total += counts.total;
    sum.slow += counts.slow;
    signal.finish_interval(is_baseline);
  }
  return sum;
}

PaceController::Verdict PaceController::Kind::judge_counts(LatencySignal::Counts counts) {
  if (counts.total == 0) {
    burst_interval_count = 0;
    return Verdict::kFast;
  }
  const double weight = std::min(1.0, kMaxSampleCount / counts.total);
  const double excess = weight * (counts.slow - kSlowShare * counts.total);
  excess_count = std::max(0.0, excess_count + std::min(excess, kMaxIntervalExcessCount));
  tolerated_count = excess_count == 0 ? 0 : tolerated_count + weight * kSlowShare * counts.total;
  const bool is_burst = counts.slow >= std::max(kMinBurstCount, kBurstShare * counts.total);
  burst_interval_count = is_burst ? burst_interval_count + 1 : 0;
  if (burst_interval_count > 1) return Verdict::kOverloaded;
  if (excess_count > kSlowExcessCount) return Verdict::kSlow;
  return is_burst || excess_count > kUncertainExcessCount ? Verdict::kUncertain : Verdict::kFast;
}

void PaceController::finish_interval(double used_rate, double slowdown) {
  used_rate_ += (used_rate - used_rate_) / 3;
  const bool is_baseline = used_rate_ < kMaxBaselineRate;
  Verdict verdict = Verdict::kFast;
  double sample_count = 0;
  for (Kind& kind : kinds_) {
    const bool is_read = &kind == &kinds_[pb::LatencySamples::KIND_READ];
    const LatencySignal::Counts counts =
        kind.finish_interval(slowdown * (is_read ? 1 : kPartialRequestFactor), is_baseline);
    verdict = std::max(verdict, kind.judge_counts(counts));
    sample_count += counts.total;
  }
  mean_sample_count_ += (std::min(sample_count, kMaxSampleCount) - mean_sample_count_) / 4;
  if (has_foreground()) ++idle_interval_count_;

  if (is_baseline) {
    loaded_interval_count_ =
        std::max(0, loaded_interval_count_ - kProbePeriodIntervalCount / kProbeIntervalCount);
  } else if (++loaded_interval_count_ >= kProbePeriodIntervalCount) {
    loaded_interval_count_ = 0;
    if (std::exchange(reported_count_, 0) >= kMinMeanSampleCount * kProbePeriodIntervalCount &&
        has_foreground()) {
      // A first baseline, as after a change of leader, takes longer than an update.
      probe_interval_count_ =
          kProbeIntervalCount * (mean_sample_count_ < kMinMeanSampleCount ? 2 : 1);
    }
  }
  adapt_rate(verdict, sample_count);
}

double PaceController::take_decrease() {
  const Kind& worst = *std::ranges::max_element(kinds_, {}, &Kind::excess_count);
  // The root, because the samples that set off a decrease overstate the share of slow ones.
  const double factor =
      std::sqrt(worst.tolerated_count / (worst.tolerated_count + worst.excess_count));
  for (Kind& kind : kinds_) kind.excess_count = kind.tolerated_count = 0;
  return std::clamp(factor, kMinLimitFactor, kMaxLimitFactor);
}

void PaceController::adapt_rate(Verdict verdict, double sample_count) {
  const bool was_overloaded = std::exchange(is_overloaded_, verdict == Verdict::kOverloaded);
  if (verdict >= Verdict::kSlow) {
    const double decrease = take_decrease();
    const double tested_rate = std::min(rate_, used_rate_);
    if (!was_overloaded) {
      limit_before_overload_ = limit_;
      // Slow requests at a far lower rate have another cause.
      if (tested_rate > (limit_ == kUnlimited ? kMaxBaselineRate : limit_ / kMaxHeadroom / 2)) {
        limit_ = std::max(decrease * tested_rate, kMinLimit);
        calm_seconds_ = 0;
      }
    } else if (rate_ <= kMinRate) {
      limit_ = limit_before_overload_;  // The jobs have overloaded the cluster themselves.
    }
    if (is_overloaded_) rate_ = tested_rate * kOverloadDecrease;
  } else {
    rate_ = std::min(rate_ * kRateIncrease, std::max(kMinLimit, kMaxHeadroom * used_rate_));
  }
  // Fast requests while nothing migrates say nothing about the limit.
  if (verdict == Verdict::kFast && limit_ != kUnlimited && used_rate_ >= kMaxBaselineRate) {
    const double weight = std::clamp(sample_count / kMaxSampleCount, kMinEvidenceWeight, 1.0);
    const double seconds = weight * get_seconds(kInterval);
    calm_seconds_ += seconds;
    limit_ *= std::exp(kLimitAcceleration * calm_seconds_ * seconds);
    if (limit_ > 2 * kMaxHeadroom * used_rate_ && calm_seconds_ > 10) limit_ = kUnlimited;
  }
  rate_ = std::clamp(rate_, kMinRate, limit_);
  if (probe_interval_count_ > 0) {
    --probe_interval_count_;
    rate_ = kMinRate;
  }
}

bool PaceController::has_foreground() const {
  return idle_interval_count_ <= 2 * kIntervalsPerSecond;
}

std::optional<double> PaceController::get_rate() const {
  if (mean_sample_count_ < kMinMeanSampleCount && probe_interval_count_ == 0) return std::nullopt;
  return rate_;
}

}  // namespace exnode::meta
