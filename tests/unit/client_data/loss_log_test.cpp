#include <gtest/gtest.h>

#include <random>

#include "client/file/unreported_losses.h"
#include "support/temporary_directory.h"

namespace exnode::client {
namespace {

TEST(LossLogTest, SuccessorHasTheSameLossesAfterEveryChange) {
  using enum UnreportedLosses::ReportLevel;
  constexpr size_t kMaxRangeCount = 64;
  constexpr InodeId kInodeCount = 12;
  const TemporaryDirectory directory;
  UnreportedLosses losses(kMaxRangeCount);
  losses.attach_log(directory.get_path(), /*cluster_id=*/1);
  std::minstd_rand random(1);
  for (int step = 0; step < 1000; ++step) {
    const InodeId inode = 1 + random() % kInodeCount;
    const auto action = random() % 3;
    if (action == 0) losses.add_file(inode, make_posix_error(EDQUOT).error());
    if (action == 1) losses.record_report(inode, random() % 2 == 0 ? kClose : kEmptyClose);
    if (action == 2) losses.remove_file(inode);

    UnreportedLosses successor(kMaxRangeCount);
    successor.attach_log(directory.get_path(), /*cluster_id=*/1);
    for (InodeId checked_inode = 1; checked_inode <= kInodeCount; ++checked_inode) {
      for (const auto level : {kEmptyClose, kClose, kSync}) {
        const Status status = successor.check_file(checked_inode, level);
        ASSERT_EQ(status ? 0 : get_errno(status.error()),
                  losses.check_file(checked_inode, level) ? 0 : EDQUOT)
            << "step=" << step;
      }
    }
  }
  losses.add_file(1, make_posix_error(EDQUOT).error());
  UnreportedLosses other_cluster_losses;
  other_cluster_losses.attach_log(directory.get_path(), /*cluster_id=*/2);
  EXPECT_TRUE(other_cluster_losses.check_file(1));
}

}  // namespace
}  // namespace exnode::client
