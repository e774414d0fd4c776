#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <latch>

#include "common/buffer.h"
#include "depot/scheduler.h"

namespace exnode::depot {
namespace {

constexpr TimePoint kStart(1h);

/// Simulates 100 s of 1 MiB requests of each of `priorities` against 100 MiB/s. Returns MiB/s.
std::array<double, kPriorityCount> simulate_saturation(
    const std::vector<pb::Priority>& priorities) {
  Throttle throttle(100 * kMiB);
  std::array<double, kPriorityCount> rates{};
  for (TimePoint now = kStart; now < kStart + 100s; now += 1ms) {
    for (const pb::Priority priority : priorities) {
      if (throttle.get_start_time(priority, kMiB, kStart) > now) continue;
      throttle.start_transfer(priority, kMiB, now);
      rates[priority] += 0.01;
    }
  }
  return rates;
}

TEST(ThrottleTest, SharesTheBandwidthWithoutStarvation) {
  EXPECT_NEAR(simulate_saturation({pb::PRIORITY_MIGRATION})[2], 100, 1);
  const auto background = simulate_saturation({pb::PRIORITY_REPAIR, pb::PRIORITY_MIGRATION});
  EXPECT_NEAR(background[1], 90, 1);
  EXPECT_NEAR(background[2], 10, 1);
  const auto all =
      simulate_saturation({pb::PRIORITY_FOREGROUND, pb::PRIORITY_REPAIR, pb::PRIORITY_MIGRATION});
  EXPECT_NEAR(all[0], 80, 1);
  EXPECT_NEAR(all[1], 10, 1);
  EXPECT_NEAR(all[2], 10, 1);
}

TEST(ThrottleTest, ForegroundPreemptsABackgroundTransfer) {
  Throttle throttle(100 * kMiB);
  EXPECT_GT(throttle.start_transfer(pb::PRIORITY_MIGRATION, 8 * kMiB, kStart), kStart + 70ms);
  EXPECT_LE(throttle.get_start_time(pb::PRIORITY_FOREGROUND, 4096, kStart), kStart);
  EXPECT_LE(throttle.start_transfer(pb::PRIORITY_FOREGROUND, 4096, kStart), kStart);
}

TEST(SchedulerTest, BlockedBackgroundJobsDoNotDelayTheForeground) {
  std::latch foreground_done(1);
  std::latch background_done(100);
  std::atomic<int> finished_count = 0;
  Scheduler scheduler(0, [] {});
  for (int index = 0; index < 100; ++index) {
    scheduler.submit({.priority = pb::PRIORITY_MIGRATION, .run = [&](TimePoint) {
                        foreground_done.wait();
                        ++finished_count;
                        background_done.count_down();
                      }});
  }
  scheduler.submit({.run = [&](TimePoint) {
    EXPECT_EQ(finished_count, 0);
    foreground_done.count_down();
  }});
  background_done.wait();
}

TEST(SchedulerTest, DropsAnAllocationsObsoleteJobs) {
  Scheduler scheduler(0, [] {});
  std::latch are_submitted(1);
  std::latch has_ended(1);
  bool is_obsolete = false;
  scheduler.submit({.exclusive_allocation = 1, .run = [&](TimePoint) {
                      are_submitted.wait();
                      is_obsolete = true;
                    }});
  scheduler.submit({.exclusive_allocation = 1,
                    .run = [](TimePoint) { ADD_FAILURE() << "an obsolete job ran"; },
                    .is_obsolete = [&] { return is_obsolete; }});
  scheduler.submit({.exclusive_allocation = 1, .run = [&](TimePoint) { has_ended.count_down(); }});
  are_submitted.count_down();
  has_ended.wait();
  scheduler.stop();
}

TEST(SchedulerTest, ThreadsOfABurstExitUnderLightLoad) {
  constexpr int kThreadCount = 16;
  std::atomic<int> live_count = 0;
  std::latch all_started(kThreadCount + 1);
  Scheduler scheduler(0, [] {}, /*idle_timeout=*/200ms);
  for (int index = 0; index < kThreadCount; ++index) {
    scheduler.submit({.run = [&](TimePoint) {
      ++live_count;
      thread_local const absl::Cleanup count_exit = [&live_count] { --live_count; };
      all_started.arrive_and_wait();
    }});
  }
  all_started.arrive_and_wait();
  const TimePoint deadline = Clock::now() + 20s;
  while (live_count > 2 && Clock::now() < deadline) {
    scheduler.submit({.priority = pb::PRIORITY_MIGRATION, .run = [](TimePoint) {}});
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_LE(live_count, 2);
}

}  // namespace
}  // namespace exnode::depot
