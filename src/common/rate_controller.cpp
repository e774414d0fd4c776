#include "common/rate_controller.h"

#include <algorithm>
#include <vector>

#include "common/device_model.h"

namespace exnode {
namespace {

/// The median of the maxima of blocks of this size is the 99th percentile, as 0.99^69 is 0.5.
/// Unlike the percentile of all samples, it ignores one stall that delays many requests.
constexpr uint64_t kBlockSampleCount = 69;
/// The slowdown applies to a job's whole operation, which also spends about this long in the mount,
/// the network and the metadata service.
constexpr Duration kRemainingOperationTime = 1ms;

/// A slow sample takes a tenth off the rate, and kSamplesPerStep others restore it.
constexpr uint64_t kStepDivisor = 10;
constexpr uint64_t kSamplesPerStep = 200;
/// Fewer fast samples in a row, or more, are unlikely near the right rate, so steps are larger.
constexpr uint64_t kShortRunLength = 10;
constexpr uint64_t kShortRunStepDivisor = 4;
constexpr uint64_t kLongRunLength = 350;
constexpr uint64_t kLongRunGain = 8;
/// Requests that one event delays count once.
constexpr Duration kDecreaseInterval = 20ms;
constexpr Duration kStallHoldDuration = 30s;

constexpr Duration kUsageInterval = 250ms;
/// A rate far above the used one is untested, and would admit a burst.
constexpr uint64_t kMaxHeadroomFactor = 4;

}  // namespace

void RateController::add_baseline_sample(RequestClass request_class, Duration latency) {
  Baseline& baseline = baselines_[std::to_underlying(request_class)];
  auto& ring = baseline.block_maxima_us;
  const uint64_t index = baseline.sample_count++;
  const uint64_t block_index = index / kBlockSampleCount;
  std::atomic<uint32_t>& maximum = ring[block_index % ring.size()];
  const uint32_t previous_maximum = index % kBlockSampleCount == 0 ? 0 : maximum.load();
  maximum = std::clamp<int64_t>(latency / 1us, previous_maximum, UINT32_MAX);
  if (block_index > 0 && (index + 1) % kBlockSampleCount != 0) return;
  std::vector<uint32_t> maxima(ring.begin(), ring.begin() + std::min(block_index + 1, ring.size()));
  const auto median = maxima.begin() + (std::ssize(maxima) - 1) / 2;
  std::ranges::nth_element(maxima, median);
  baseline.percentile_us = *median;
}

bool RateController::has_baseline(RequestClass request_class) const {
  return baselines_[std::to_underlying(request_class)].sample_count >= kBlockSampleCount;
}

void RateController::add_loaded_sample(RequestClass request_class, Duration latency,
                                       uint32_t slowdown_percent, TimePoint now) {
  // Without a baseline the rate falls, until requests find the device idle and provide one.
  const Duration baseline =
      baselines_[std::to_underlying(request_class)].percentile_us.load() * 1us;
  if (latency > baseline + (baseline + kRemainingOperationTime) / 100 * slowdown_percent) {
    decrease_rate(now);
  } else {
    increase_rate(++fast_sample_count_ > kLongRunLength ? kLongRunGain : 1, now);
  }
}

void RateController::add_quota_sample(bool is_stalled, TimePoint now) {
  if (!is_stalled) return increase_rate(1, now);
  stall_time_ = now;
  decrease_rate(now);
  rate_after_stall_ = get_rate();
}

void RateController::increase_rate(uint64_t gain, TimePoint now) {
  const uint64_t rate = get_rate();
  const uint64_t limit = is_near(stall_time_, now, kStallHoldDuration)
                             ? rate_after_stall_.load()
                             : std::max(kInitialRate, kMaxHeadroomFactor * get_used_rate());
  if (rate < limit) rate_ = std::min(rate + rate * gain / (kStepDivisor * kSamplesPerStep), limit);
}

void RateController::decrease_rate(TimePoint now) {
  if (is_near(decrease_time_, now, kDecreaseInterval)) return;
  decrease_time_ = now;
  // Unused headroom goes at once, but for enough that one slow sample costs no throughput.
  const uint64_t used_rate = get_used_rate();
  const uint64_t rate = used_rate == 0 ? get_rate() : std::min(get_rate(), used_rate * 3 / 2);
  const bool is_short_run = fast_sample_count_.exchange(0) < kShortRunLength &&
                            !is_near(stall_time_, now, kStallHoldDuration);
  rate_ = rate - rate / (is_short_run ? kShortRunStepDivisor : kStepDivisor);
}

void RateController::record_usage(uint64_t size, uint64_t floor_rate, TimePoint now) {
  floor_rate_ = floor_rate;
  TimePoint start_time = interval_start_time_;
  if (!is_near(start_time, now, kUsageInterval) &&
      interval_start_time_.compare_exchange_strong(start_time, now)) {
    const uint64_t rate = interval_size_.exchange(0) * (1s / kUsageInterval);
    used_rate_ = std::max(rate, get_used_rate() * 7 / 8);
  }
  interval_size_ += size;
}

uint64_t RateController::get_used_rate() const { return std::min(used_rate_.load(), kMaxRate); }

uint64_t RateController::get_rate() const {
  const uint64_t rate = rate_;
  return std::clamp(std::max(rate == 0 ? kInitialRate : rate, floor_rate_.load()), kMinRate,
                    kMaxRate);
}

}  // namespace exnode
