#include "common/background_thread.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace exnode {
namespace {

TEST(BackgroundThreadTest, ThreadThatInheritedTheBatchPolicyCanLeaveIt) {
  std::jthread([] {
    set_background_thread(true);
    EXPECT_EQ(sched_getscheduler(0), SCHED_BATCH);
    std::jthread([] {
      set_background_thread(false);
      EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
    }).join();
  }).join();
}

}  // namespace
}  // namespace exnode
