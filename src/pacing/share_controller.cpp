#include "pacing/share_controller.h"

#include <algorithm>
#include <utility>

namespace exnode::meta {
namespace {

/// Followers apply a command this much later than its leader admits it.
constexpr Duration kLoadDuration = 30ms;
/// The part of a user's operation that a node cannot see: FUSE and the network.
constexpr Duration kUnobservedLatency = 200us;
constexpr size_t kSamplesPerUpdate = 32;
constexpr double kSlowFraction = 0.1;
constexpr double kDecrease = 0.06;
constexpr double kIncrease = kDecrease * kSlowFraction / (1 - kSlowFraction);

}  // namespace

void ShareController::Signal::add_baseline_sample(Duration latency) {
  baseline_samples[sample_count++ % baseline_samples.size()] = latency;
  if (sample_count % kSamplesPerUpdate != 0) return;
  auto samples = baseline_samples;
  const size_t count = std::min(sample_count, samples.size());
  const auto index = static_cast<size_t>(static_cast<double>(count) * (1 - kSlowFraction));
  std::nth_element(samples.begin(), samples.begin() + index, samples.begin() + count);
  slow_latency = std::chrono::duration_cast<Duration>(
      (samples[index] + kUnobservedLatency) * kAllowedSlowdown - kUnobservedLatency);
}

void ShareController::record_request(RequestKind kind, TimePoint start_time, TimePoint end_time) {
  Signal& signal = signals_[std::to_underlying(kind)];
  const std::unique_lock lock(signal.mutex, std::try_to_lock);
  if (!lock) return;
  signal.contended_until = std::clamp(signal.contended_until.load() + kContentionStep,
                                      end_time + kContentionStep, end_time + kMaxContentionTime);
  const Duration latency = end_time - start_time;
  if (start_time > load_time_.load() + kLoadDuration) {
    // At kMinShare a request is both the baseline and the evidence for leaving that share.
    signal.add_baseline_sample(latency);
    if (signal.share > kMinShare || start_time > exhaustion_time_.load() + kLoadDuration) return;
  }
  if (!signal.slow_latency) return;
  const double factor = latency > *signal.slow_latency ? 1 - kDecrease : 1 + kIncrease;
  signal.share = std::clamp(signal.share * factor, kMinShare, kMaxShare);
}

void ShareController::record_exhaustion(double share, TimePoint now) {
  exhaustion_time_ = now;
  if (share > kMinShare) load_time_ = now;
}

std::optional<double> ShareController::get_share(TimePoint now, Duration wall_time) const {
  std::optional<double> share;
  for (const Signal& signal : signals_) {
    if (now < signal.contended_until.load()) {
      share = std::min(share.value_or(kMaxShare), signal.share.load());
    }
  }
  return share && wall_time % kProbePeriod < kProbeDuration ? kMinShare : share;
}

}  // namespace exnode::meta
