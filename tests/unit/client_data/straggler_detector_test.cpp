#include "client/data/straggler_detector.h"

#include <gtest/gtest.h>

namespace exnode::client {
namespace {

const TimePoint kStartTime = Clock::now();

TEST(StragglerDetectorTest, FindsFragmentThatIsLastInEveryBatch) {
  StragglerDetector detector(9, kStartTime);

  EXPECT_FALSE(detector.record_batch(4, kStartTime + 50ms, kStartTime + 250ms));
  EXPECT_TRUE(detector.record_batch(4, kStartTime + 100ms, kStartTime + 500ms));
}

TEST(StragglerDetectorTest, IgnoresLoadThatAllDepotsShare) {
  StragglerDetector detector(9, kStartTime);

  for (int index = 0; index < 100; ++index) {
    const TimePoint end_time = kStartTime + (index + 1) * 1s;
    EXPECT_FALSE(detector.record_batch(index % 9, end_time - 250ms, end_time));
  }
}

}  // namespace
}  // namespace exnode::client
