#include "common/task_pool.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <atomic>
#include <latch>

namespace exnode {
namespace {

TEST(TaskPoolTest, ShrinksUnderLightLoadAndGrowsAgain) {
  constexpr int kThreadCount = 32;
  std::atomic<int> live_count = 0;
  TaskPool pool(kThreadCount, "test", /*idle_timeout=*/100ms);
  for (int round = 0; round < 2; ++round) {
    const auto all_started = std::make_shared<std::latch>(kThreadCount + 1);
    for (int index = 0; index < kThreadCount; ++index) {
      pool.post([&live_count, all_started] {
        thread_local const absl::Cleanup count_exit = [&live_count, count = ++live_count] {
          --live_count;
        };
        all_started->arrive_and_wait();
      });
    }
    all_started->arrive_and_wait();
    EXPECT_GE(live_count, kThreadCount);
    const TimePoint deadline = Clock::now() + 20s;
    while (live_count > 2 && Clock::now() < deadline) {
      pool.post([] {});
      std::this_thread::sleep_for(1ms);
    }
    EXPECT_LE(live_count, 2);
  }
}

}  // namespace
}  // namespace exnode
