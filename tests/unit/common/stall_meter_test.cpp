#include "common/stall_meter.h"

#include <gtest/gtest.h>

namespace exnode {
namespace {

TEST(StallMeterTest, CountsRecurringStallsUntilTheyLeaveTheWindow) {
  StallMeter meter;
  TimePoint now{1h};
  for (int count = 0; count < 100; ++count) meter.record_stall(150ms, now += 200ms);
  EXPECT_EQ(meter.get_recurring_percent(), 75U);
  meter.record_stall(StallMeter::kMinStall - 1ms, now + StallMeter::kWindow);
  EXPECT_EQ(meter.get_stall_percent(), 0U);
  EXPECT_EQ(meter.get_stall_percent(1s), 25U);
}

TEST(StallMeterTest, OneLongPauseIsNotRecurring) {
  StallMeter meter;
  TimePoint now{1h};
  meter.record_stall(1min, now);
  EXPECT_EQ(meter.get_stall_percent(), 100U);
  EXPECT_EQ(meter.get_recurring_percent(), 0U);
  for (int count = 0; count < 3; ++count) meter.record_stall(100ms, now += 200ms);
  EXPECT_EQ(meter.get_recurring_percent(), 10U);
}

}  // namespace
}  // namespace exnode
