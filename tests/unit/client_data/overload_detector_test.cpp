#include "client/data/overload_detector.h"

#include <gtest/gtest.h>

namespace exnode::client {
namespace {

TEST(OverloadDetectorTest, AttributesRepeatedLagsToTwoSlowHosts) {
  OverloadDetector detector;
  for (int index = 0; index < 100; ++index) {
    EXPECT_FALSE(detector.record_lag(index % 2 == 0 ? "a" : "b", TimePoint(index * 1s)));
  }
}

TEST(OverloadDetectorTest, ReportsAnOverloadWhileLagsMoveAmongHosts) {
  OverloadDetector detector;
  EXPECT_FALSE(detector.record_lag("a", TimePoint(1s)));
  EXPECT_FALSE(detector.record_lag("b", TimePoint(2s)));
  EXPECT_TRUE(detector.record_lag("c", TimePoint(3s)));
  EXPECT_TRUE(detector.record_lag("a", TimePoint(4s)));
  EXPECT_FALSE(detector.record_lag("a", TimePoint(14s)));
}

}  // namespace
}  // namespace exnode::client
