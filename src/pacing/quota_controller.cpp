#include "pacing/quota_controller.h"

#include <algorithm>
#include <array>

#include "pacing/shared_tables.h"

namespace exnode {
namespace {

constexpr uint32_t kBlockPieceCount = 32;
constexpr Duration kMaxFastDuration = 2ms;
/// Pieces at a lower rate exhaust no quota, so their stalls have another cause.
constexpr Duration kMaxBlockDuration = 2s;
/// One stall is no evidence of a quota.
constexpr uint32_t kMinStalledBlockCount = 2;
/// A quota shows only while it is exhausted, which delays the foreground, so it is remembered. But
/// only its stalls return whenever the limit ends, so each recognition in a row has a longer time.
constexpr std::array<Duration, 3> kQuotaLifetimes{4s, 24s, 2min};
/// This many blocks without a stall or a limit end a row of recognitions.
constexpr uint32_t kMinFastBlockCount = 32;
constexpr Duration kDismissalDuration = 2min;

constexpr Duration kMinStallDuration = 30ms;
/// Stalls this soon after another one are still due to the pieces before it.
constexpr Duration kRefillDuration = 1s;
/// The rate does not grow for this long after a stall.
constexpr Duration kHoldDuration = 30s;
/// This many stalls at kMinRate, each within kMaxStallGap of the previous one, show that the limit
/// does not prevent them.
constexpr uint32_t kMaxMinRateStallCount = 5;
constexpr Duration kMaxStallGap = 4s;
constexpr uint64_t kDecreaseDivisor = 10;
constexpr uint64_t kIncreaseDivisor = 2000;
constexpr uint64_t kInitialRate = 128 * kMiB;
constexpr uint64_t kMaxRate = 64 * kGiB;

}  // namespace

void QuotaController::record_piece(Duration duration, TimePoint now) {
  if (!has_quota(now)) return detect_quota(duration, now);
  const uint64_t rate = get_rate();
  if (duration >= kMinStallDuration && !is_near(stall_time_, now, kRefillDuration)) {
    record_stall(duration, now);
  } else if (!is_near(stall_time_, now, kHoldDuration)) {
    rate_ = rate + rate / kIncreaseDivisor;
  }
}

void QuotaController::record_stall(Duration duration, TimePoint now) {
  const uint64_t rate = get_rate();
  rate_ = rate - rate / kDecreaseDivisor;
  const bool is_repeated = now - duration - stall_time_.exchange(now) < kMaxStallGap;
  min_rate_stall_count_ = rate == kMinRate && is_repeated ? min_rate_stall_count_ + 1 : 0;
  if (min_rate_stall_count_ < kMaxMinRateStallCount) return;
  min_rate_stall_count_ = 0;
  recognition_count_ = 0;
  stall_time_ = TimePoint();
  dismissal_time_ = now;
}

void QuotaController::detect_quota(Duration duration, TimePoint now) {
  if (is_near(dismissal_time_, now, kDismissalDuration)) return;
  // One stall, or one stop of this process, delays all pieces that are in flight.
  if (duration >= kMinStallDuration && now - duration < last_slow_time_.exchange(now)) return;
  block_sum_us_ += std::min<Duration>(duration, 1s) / 1us;
  if (duration < kMaxFastDuration) ++block_fast_count_;
  if (++piece_count_ % kBlockPieceCount != 0) return;
  const Duration mean_duration = block_sum_us_.exchange(0) / kBlockPieceCount * 1us;
  const bool is_stalled = block_fast_count_.exchange(0) >= kBlockPieceCount * 3 / 4 &&
                          mean_duration >= kMaxFastDuration;
  if (!is_near(block_end_time_.exchange(now), now, kMaxBlockDuration)) stalled_block_count_ = 0;
  stalled_block_count_ = is_stalled ? stalled_block_count_ + 1 : 0;
  if (!is_stalled && ++fast_block_count_ >= kMinFastBlockCount) recognition_count_ = 0;
  if (stalled_block_count_ < kMinStalledBlockCount) return;
  stalled_block_count_ = 0;
  fast_block_count_ = 0;
  lifetime_ = kQuotaLifetimes[std::min<size_t>(recognition_count_++, kQuotaLifetimes.size() - 1)];
  stall_time_ = now;
  rate_ = kInitialRate;
}

bool QuotaController::has_quota(TimePoint now) const {
  return is_near(stall_time_, now, lifetime_);
}

uint64_t QuotaController::get_rate() const { return std::clamp(rate_.load(), kMinRate, kMaxRate); }

}  // namespace exnode
