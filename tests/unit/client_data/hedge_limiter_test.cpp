#include "client/data/hedge_limiter.h"

#include <gtest/gtest.h>

namespace exnode::client {
namespace {

const TimePoint kStartTime = TimePoint() + 1h;

int count_started_hedges(HedgeLimiter& limiter, uint64_t size, TimePoint now) {
  int count = 0;
  while (limiter.try_start_hedge(size, now)) ++count;
  return count;
}

TEST(HedgeLimiterTest, LimitsThePendingBytes) {
  for (const auto& [size, expected_count] :
       std::vector<std::pair<uint64_t, int>>{{4096, 96}, {6 * kMiB, 4}, {40 * kMiB, 1}}) {
    HedgeLimiter limiter;
    EXPECT_EQ(count_started_hedges(limiter, size, kStartTime), expected_count);
    limiter.finish_hedge(size, kStartTime, kStartTime + 10ms);
    EXPECT_EQ(count_started_hedges(limiter, size, kStartTime + 10ms), 1);
  }
}

TEST(HedgeLimiterTest, SlowHedgesCostATenthOfTheDeliveredBytes) {
  HedgeLimiter limiter;
  constexpr uint64_t kHedgeSize = 6 * kMiB;
  uint64_t hedged_bytes = 0, delivered_bytes = 0;
  for (TimePoint now = kStartTime; now < kStartTime + 1h; now += 1s) {
    const int count = count_started_hedges(limiter, kHedgeSize, now);
    for (int index = 0; index < count; ++index) limiter.finish_hedge(kHedgeSize, now, now + 600ms);
    hedged_bytes += count * kHedgeSize;
    limiter.record_read(4 * kMiB);
    delivered_bytes += 4 * kMiB;
  }
  EXPECT_LE(hedged_bytes, HedgeLimiter::kMaxBudget + delivered_bytes / 10);
  EXPECT_GT(hedged_bytes, delivered_bytes / 20);
}

TEST(HedgeLimiterTest, TheBudgetReturnsWithoutAnyRead) {
  HedgeLimiter limiter;
  ASSERT_TRUE(limiter.try_start_hedge(HedgeLimiter::kMaxBudget, kStartTime));
  limiter.finish_hedge(HedgeLimiter::kMaxBudget, kStartTime, kStartTime + 1s);
  EXPECT_FALSE(limiter.try_start_hedge(kMiB, kStartTime + 12s));
  EXPECT_TRUE(limiter.try_start_hedge(kMiB, kStartTime + 41s));
}

}  // namespace
}  // namespace exnode::client
