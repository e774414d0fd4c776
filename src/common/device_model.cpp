#include "common/device_model.h"

#include <algorithm>
#include <cmath>

namespace exnode {
namespace {

constexpr size_t kMinSampledSize = 128 * kKiB;
/// The duration of a larger piece is mostly its transfer.
constexpr size_t kMaxCostSampleSize = kMiB;
constexpr Duration kInitialMebibyteDuration = 1ms;
constexpr int64_t kSmoothingDivisor = 16;
/// The minimum over this many pieces excludes those that something else delayed.
constexpr uint32_t kBlockPieceCount = 32;
/// One stall is no evidence of a quota.
constexpr uint32_t kMinStalledBlockCount = 2;
constexpr Duration kMaxRequestCost = 10ms;
/// A quota shows only while it is exhausted, which delays the foreground, so it is remembered.
constexpr Duration kCostHalfLife = 2min;

}  // namespace

void DeviceModel::record_piece(size_t size, Duration duration, TimePoint now) {
  if (size < kMinSampledSize) return;
  const int64_t duration_us = std::min<Duration>(duration, 1s) / 1us;
  const int64_t sample_us = duration_us * int64_t{kMiB} / static_cast<int64_t>(size);
  const int64_t mean_us = mebibyte_duration_us_;
  mebibyte_duration_us_ = mean_us + (sample_us - mean_us) / (mean_us == 0 ? 1 : kSmoothingDivisor);

  if (size > kMaxCostSampleSize) return;
  const uint32_t index = piece_count_++ % kBlockPieceCount;
  block_minimum_us_ =
      std::min<int64_t>(duration_us, index == 0 ? kMaxRequestCost / 1us : block_minimum_us_.load());
  block_sum_us_ += duration_us;
  if (duration < kSlowRequestCost) ++block_fast_count_;
  if (index + 1 < kBlockPieceCount) return;

  const uint32_t mean_cost_us = block_sum_us_.exchange(0) / kBlockPieceCount;
  const bool is_stalled = block_fast_count_.exchange(0) >= kBlockPieceCount * 3 / 4 &&
                          mean_cost_us * 1us >= kSlowRequestCost;
  stalled_block_count_ = is_stalled ? stalled_block_count_ + 1 : 0;
  const bool is_quota_exhausted = stalled_block_count_ >= kMinStalledBlockCount;
  if (is_quota_exhausted) quota_time_ = now;
  const uint32_t cost_us = is_quota_exhausted ? mean_cost_us : block_minimum_us_.load();
  if (cost_us * 1us < get_request_cost(now)) return;
  peak_cost_us_ = cost_us;
  peak_time_ = now;
}

bool DeviceModel::has_quota(TimePoint now) const {
  return is_near(quota_time_, now, kCostHalfLife);
}

uint64_t DeviceModel::get_bandwidth(TimePoint now) const {
  const Duration duration =
      std::max<Duration>(mebibyte_duration_us_.load() * 1us, get_request_cost(now));
  return kMiB * (1s / 1ns) / ((duration == 0s ? kInitialMebibyteDuration : duration) / 1ns);
}

Duration DeviceModel::get_request_cost(TimePoint now) const {
  const TimePoint peak_time = peak_time_;
  if (!is_near(peak_time, now, 10 * kCostHalfLife)) return {};
  const double decay = std::exp2(get_seconds(peak_time - now) / get_seconds(kCostHalfLife));
  return std::min(std::chrono::duration_cast<Duration>(peak_cost_us_.load() * 1us * decay),
                  kMaxRequestCost);
}

}  // namespace exnode
