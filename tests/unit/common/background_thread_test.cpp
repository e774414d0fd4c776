#include "common/background_thread.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "common/starvation_watchdog.h"

namespace exnode {
namespace {

/// Calls yield_to_foreground() until the calling thread has `policy`.
bool wait_for_policy(int policy) {
  for (const TimePoint deadline = Clock::now() + 30s; Clock::now() < deadline;) {
    yield_to_foreground();
    if (sched_getscheduler(0) == policy) return true;
    std::this_thread::sleep_for(1ms);
  }
  return false;
}

int get_background_policy() {
  return StarvationWatchdog::find_instance() != nullptr ? SCHED_IDLE : SCHED_BATCH;
}

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

TEST(BackgroundThreadTest, ThreadThatInheritedTheBackgroundPolicyCanLeaveIt) {
  std::jthread([] {
    set_background_thread(true);
    EXPECT_TRUE(wait_for_policy(get_background_policy()));
    std::jthread([] {
      set_background_thread(false);
      EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
    }).join();
  }).join();
}

TEST(BackgroundThreadTest, UrgentWorkSuspendsTheIdleClass) {
  std::jthread([] {
    set_background_thread(true);
    {
      const UrgentWorkScope scope;
      yield_to_foreground();
      EXPECT_EQ(sched_getscheduler(0), SCHED_BATCH);
    }
    EXPECT_TRUE(wait_for_policy(get_background_policy()));
  }).join();
}

TEST(BackgroundThreadTest, KeepsAMinimumShareBesideABusyForegroundThread) {
  if (StarvationWatchdog::find_instance() == nullptr) GTEST_SKIP() << "needs RLIMIT_NICE >= 20";
  std::jthread([] {
    cpu_set_t cores;
    CPU_ZERO(&cores);
    CPU_SET(sched_getcpu(), &cores);
    ASSERT_EQ(sched_setaffinity(0, sizeof cores, &cores), 0);
    std::atomic<Duration> background_time;
    const std::jthread background([&](const std::stop_token& stop_token) {
      set_background_thread(true);
      while (!stop_token.stop_requested()) {
        background_time = get_thread_cpu_time();
        yield_to_foreground();
      }
    });
    // The idle class alone would give it 0.3%.
    const auto has_share = [&] { return 50 * background_time.load() > get_thread_cpu_time(); };
    constexpr Duration kDuration = 10 * StarvationWatchdog::kPeriod;
    const TimePoint end_time = Clock::now() + kDuration;
    while (Clock::now() < end_time) record_foreground_activity();
    // On a busy core, both threads have had too few time slices for a verdict by then.
    while (!has_share()) {
      ASSERT_LT(get_thread_cpu_time(), kDuration);
      record_foreground_activity();
    }
  }).join();
}

TEST(BackgroundThreadDeathTest, AvoidsTheIdleClassWithoutTheRightToLeaveIt) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto run_unprivileged = [] {
    constexpr uid_t kNobody = 65534;
    const rlimit limit{};
    if (setrlimit(RLIMIT_NICE, &limit) != 0 || (geteuid() == 0 && setuid(kNobody) != 0)) _exit(2);
    set_background_thread(true);
    const bool is_batch = sched_getscheduler(0) == SCHED_BATCH;
    set_background_thread(false);
    _exit(is_batch && sched_getscheduler(0) == SCHED_OTHER ? 0 : 1);
  };
  EXPECT_EXIT(run_unprivileged(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace exnode
