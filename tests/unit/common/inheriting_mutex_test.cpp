#include "common/inheriting_mutex.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <latch>
#include <mutex>
#include <thread>

#include "common/starvation_watchdog.h"

namespace exnode {
namespace {

TEST(InheritingMutexTest, ExcludesConcurrentHolders) {
  constexpr int kThreadCount = 8;
  constexpr int kIncrementCount = 20000;
  InheritingMutex mutex;
  int total = 0;
  const auto add_increments = [&] {
    for (int count = 0; count < kIncrementCount; ++count) {
      const std::lock_guard lock(mutex);
      const int previous_total = total;
      if (count % 1000 == 0) std::this_thread::sleep_for(100us);  // The others stop spinning.
      total = previous_total + 1;
    }
  };
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) thread = std::jthread(add_increments);
  threads.clear();
  EXPECT_EQ(total, kThreadCount * kIncrementCount);
}

TEST(InheritingMutexTest, WaiterBoostsAHolderInTheIdleClass) {
  if (StarvationWatchdog::find_instance() == nullptr) GTEST_SKIP() << "needs RLIMIT_NICE >= 20";
  std::this_thread::sleep_for(StarvationWatchdog::kPeriod);  // The watchdog goes to sleep.
  InheritingMutex mutex;
  std::latch is_locked(1);
  const std::jthread holder([&] {
    const std::lock_guard lock(mutex);
    const sched_param parameters{};
    EXPECT_EQ(sched_setscheduler(0, SCHED_IDLE, &parameters), 0);
    is_locked.count_down();
    const TimePoint deadline = Clock::now() + 20s;
    while (sched_getscheduler(0) == SCHED_IDLE && Clock::now() < deadline) {
      std::this_thread::sleep_for(1ms);
    }
    EXPECT_EQ(sched_getscheduler(0), SCHED_BATCH);
  });
  is_locked.wait();
  const std::lock_guard lock(mutex);
}

}  // namespace
}  // namespace exnode
