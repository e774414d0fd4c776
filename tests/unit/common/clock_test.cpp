#include "common/clock.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <functional>

namespace exnode {
namespace {

constexpr int kNoTimeNamespace = 2;

/// Returns the result of `function`, which runs in a new process.
int run_in_child(const std::function<int()>& function) {
  const pid_t child = fork();
  if (child == 0) _exit(function());
  int status = 0;
  return waitpid(child, &status, 0) == child && WIFEXITED(status) ? WEXITSTATUS(status) : 1;
}

TEST(ClockTest, CountsASuspend) {
  const TimePoint start_time = Clock::now();
  const int result = run_in_child([&] {
    // A time namespace can advance the clocks as a suspend of one hour does.
    if (unshare(CLONE_NEWTIME) != 0) return kNoTimeNamespace;
    std::ofstream("/proc/self/timens_offsets") << "boottime 3600 0";
    return run_in_child([&] { return Clock::now() - start_time >= 1h ? 0 : 1; });
  });
  if (result == kNoTimeNamespace) GTEST_SKIP() << "cannot create a time namespace";
  EXPECT_EQ(result, 0);
}

}  // namespace
}  // namespace exnode
