#include "client/data/append_sizer.h"

#include <gtest/gtest.h>

namespace exnode::client {
namespace {

class AppendSizerTest : public testing::Test {
 protected:
  /// Returns the size after `count` appends to a depot that takes `mebibyte_duration` for each MiB.
  size_t run_appends(int count, Duration mebibyte_duration) {
    for (; count > 0; --count) {
      const size_t size = sizer_.get_size(now_);
      const Duration interval = mebibyte_duration * static_cast<int64_t>(size / kMiB);
      sizer_.record_reply(size, interval, now_ += interval);
    }
    return sizer_.get_size(now_);
  }

  AppendSizer sizer_;
  TimePoint now_;
};

TEST_F(AppendSizerTest, FollowsTheRateOfTheDepot) {
  EXPECT_EQ(run_appends(0, {}), kMiB);
  EXPECT_EQ(run_appends(20, 100ms), kMiB);
  EXPECT_EQ(run_appends(20, 20ms), 2 * kMiB);
  EXPECT_EQ(run_appends(20, 0ms), 4 * kMiB);
  EXPECT_EQ(run_appends(2, 100ms), kMiB);
}

TEST_F(AppendSizerTest, BackgroundAppendsStayLargeOnASharedSlowDepot) {
  sizer_ = AppendSizer(AppendSizer::kMaxBackgroundReplyInterval);
  EXPECT_EQ(run_appends(20, 100ms), 4 * kMiB);
  EXPECT_EQ(run_appends(2, 1s), kMiB);
}

TEST_F(AppendSizerTest, IgnoresSmallAppendsAndForgetsOldOnes) {
  ASSERT_EQ(run_appends(20, 1ms), 4 * kMiB);
  for (int count = 0; count < 10; ++count) sizer_.record_reply(4 * kKiB, 5ms, now_);
  EXPECT_EQ(sizer_.get_size(now_), 4 * kMiB);
  EXPECT_EQ(sizer_.get_size(now_ + AppendSizer::kObservationLifetime), kMiB);
}

}  // namespace
}  // namespace exnode::client
