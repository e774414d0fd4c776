#include "mount/process/thread_status.h"

#include <gtest/gtest.h>

#include <string>

namespace exnode::mount {
namespace {

TEST(ThreadStatusTest, PendingSigtermIsFatalOnlyWithItsDefaultAction) {
  const std::string status = "Name:\ttest\nShdPnd:\t0000000000004000\n";
  EXPECT_TRUE(has_fatal_signal(status));
  EXPECT_FALSE(is_being_killed(status));
  for (const char* line : {"SigBlk:\t4000", "SigIgn:\t4000", "SigCgt:\t4000", "TracerPid:\t7"}) {
    EXPECT_FALSE(has_fatal_signal(status + line)) << line;
  }
}

TEST(ThreadStatusTest, StopAndChildSignalsAndAnUnreadableStatusAreNotFatal) {
  EXPECT_FALSE(has_fatal_signal("Name:\ttest\nSigPnd:\t00000000000d0000\n"));
  EXPECT_FALSE(has_fatal_signal(""));
}

TEST(ThreadStatusTest, SigkillAndCoreDumpEndATracedThread) {
  for (const std::string line : {"SigPnd:\t0000000000000100", "CoreDumping:\t1"}) {
    const std::string status = "Name:\ttest\nTracerPid:\t7\n" + line;
    EXPECT_TRUE(is_being_killed(status) && has_fatal_signal(status)) << line;
  }
}

}  // namespace
}  // namespace exnode::mount
