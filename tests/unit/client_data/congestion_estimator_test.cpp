#include "client/data/congestion_estimator.h"

#include <gtest/gtest.h>

namespace exnode::client {
namespace {

TEST(CongestionEstimatorTest, LateReplyRaisesTimeoutUntilItDecays) {
  CongestionEstimator estimator;
  const TimePoint now = Clock::now();

  estimator.record_reply_gap(400ms, 250ms, now);
  estimator.record_reply_gap(10ms, 800ms, now);

  EXPECT_EQ(estimator.get_min_stall_timeout(now), 800ms);
  EXPECT_EQ(estimator.get_min_stall_timeout(now + 20s), 200ms);
}

TEST(CongestionEstimatorTest, OutageOfOneDepotLeavesTimeout) {
  CongestionEstimator estimator;
  const TimePoint now = Clock::now();

  estimator.record_reply_gap(1s, 250ms, now);

  EXPECT_EQ(estimator.get_min_stall_timeout(now), 0s);
}

}  // namespace
}  // namespace exnode::client
