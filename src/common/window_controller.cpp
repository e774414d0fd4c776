#include "common/window_controller.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>
#include <vector>

namespace exnode {
namespace {

constexpr int32_t kPercentile = 95;
constexpr size_t kSamplesPerUpdate = 16;
/// The slowdown applies to a job's whole operation, which also spends about this long in the mount,
/// the network and the metadata service.
constexpr Duration kRemainingOperationTime = 1ms;

/// A slow sample lowers the level by kPercentile and any other raises it by 100 - kPercentile, so
/// the level is stationary when 5% are slow. 120 fast samples in a row double the window.
constexpr int32_t kLevelsPerDoubling = 600;

constexpr int32_t get_level(size_t window) {
  return (std::countr_zero(window) - std::countr_zero(WindowController::kInitialWindow)) *
         kLevelsPerDoubling;
}

int32_t clamp_level(int32_t level) {
  return std::clamp(level, get_level(WindowController::kMinWindow),
                    get_level(WindowController::kMaxWindow));
}

}  // namespace

void WindowController::add_baseline_sample(RequestClass request_class, Duration latency) {
  Baseline& baseline = baselines_[std::to_underlying(request_class)];
  auto& ring = baseline.latencies_us;
  const uint64_t index = baseline.sample_count++;
  ring[index % ring.size()] = std::clamp<int64_t>(latency / 1us, 1, UINT32_MAX);
  if (index % kSamplesPerUpdate != kSamplesPerUpdate - 1) return;
  std::vector<uint32_t> samples(ring.begin(), ring.begin() + std::min(index, ring.size() - 1) + 1);
  const auto percentile = samples.begin() + std::ssize(samples) * kPercentile / 100;
  std::ranges::nth_element(samples, percentile);
  baseline.percentile_us = *percentile;
}

void WindowController::add_loaded_sample(RequestClass request_class, Duration latency,
                                         uint32_t slowdown_percent) {
  const Duration baseline =
      baselines_[std::to_underlying(request_class)].percentile_us.load() * 1us;
  if (baseline == Duration::zero()) return;
  const bool is_slow =
      latency > baseline + (baseline + kRemainingOperationTime) / 100 * slowdown_percent;
  level_ = clamp_level(clamp_level(level_) + (is_slow ? -kPercentile : 100 - kPercentile));
}

size_t WindowController::get_window() const {
  return std::llround(kInitialWindow * std::exp2(double(clamp_level(level_)) / kLevelsPerDoubling));
}

}  // namespace exnode
