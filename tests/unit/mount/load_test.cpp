#include <gtest/gtest.h>

#include "mount/load/load_monitor.h"

namespace exnode::mount {
namespace {

using namespace std::string_view_literals;

pb::UserLimits make_limits(double operation_rate, double byte_rate) {
  pb::UserLimits limits;
  pb::UserLimit& limit = *limits.add_limits();
  limit.set_uid(7);
  limit.set_operations_per_second(operation_rate);
  limit.set_bytes_per_second(byte_rate);
  return limits;
}

TEST(UserThrottleTest, HoldsOneUserToTheRateAfterABurst) {
  UserThrottle throttle;
  throttle.set_limits(make_limits(100, 0));
  const TimePoint start_time = TimePoint() + 1h;
  TimePoint now = start_time;
  for (int count = 0; count < 1011; ++count)
    now += throttle.acquire_tokens(7, 4096, now).for_operations;
  EXPECT_NEAR(get_seconds(now - start_time), 10, 0.001);
  EXPECT_EQ(throttle.acquire_tokens(8, 4096, now).for_operations, 0s);
  throttle.set_limits({});
  EXPECT_EQ(throttle.acquire_tokens(7, 4096, now).for_operations, 0s);
}

TEST(UserThrottleTest, BoundsTheDelayAndReturnsUnreadBytes) {
  UserThrottle throttle;
  throttle.set_limits(make_limits(0, 1000));
  const TimePoint now = TimePoint() + 1h;
  EXPECT_EQ(throttle.acquire_tokens(7, 500, now).for_bytes, 0s);
  throttle.return_bytes(7, 200);
  EXPECT_NEAR(get_seconds(throttle.acquire_tokens(7, UINT32_MAX, now).for_bytes), 0.2, 0.001);
  for (int count = 0; count < 3; ++count)
    EXPECT_EQ(throttle.acquire_tokens(7, UINT32_MAX, now).for_bytes, UserThrottle::kMaxDelay);
  EXPECT_EQ(throttle.acquire_tokens(7, 0, now).for_bytes, 0s);
}

TEST(LoadCountersTest, KeepsTheTotalAndTheImportantUsersOfTooManyThreads) {
  constexpr uid_t kUserCount = 10'000;
  LoadCounters counters;
  for (uid_t user = 1; user <= kUserCount; ++user) {
    const auto thread = static_cast<pid_t>(user);
    if (counters.add_thread(user, thread)) counters.set_job(user, thread, std::to_string(user));
    for (int count = user == 9000 ? 50 : 1; count > 0; --count)
      counters.add_call({.user = user, .thread = thread});
  }
  const auto samples = counters.take_samples([](uid_t user) { return user == 77; });
  EXPECT_EQ(samples.size(), op::kMaxLoadSampleCount);
  uint64_t operation_count = 0;
  for (const pb::LoadSample& sample : samples) operation_count += sample.operations();
  EXPECT_EQ(operation_count, kUserCount + 49);
  EXPECT_EQ(samples.front().job(), "77");
  EXPECT_EQ(std::ranges::count(samples, 9000, &pb::LoadSample::uid), 1);
  EXPECT_FALSE(samples.back().has_uid());
  EXPECT_TRUE(counters.take_samples([](uid_t) { return false; }).empty());
}

TEST(JobIdTest, MatchesOnlyTheWholeVariableName) {
  EXPECT_EQ(parse_job_id("A=1\0SLURM_JOB_ID=4711\0B=2\0"sv), "4711");
  EXPECT_EQ(parse_job_id("OLD_SLURM_JOB_ID=1\0SLURM_JOB_IDS=2"sv), "");
  EXPECT_EQ(parse_job_id("SLURM_JOB_ID=" + std::string(100, '9')).size(), 32);
}

}  // namespace
}  // namespace exnode::mount
