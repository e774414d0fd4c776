#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <set>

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

TEST(LossLogTest, OverlappingProcessesKeepEachOthersLosses) {
  constexpr InodeId kInodeCount = 6;
  const TemporaryDirectory directory;
  std::minstd_rand random(1);
  std::deque<UnreportedLosses> processes;  // The newest is the last.
  std::set<InodeId> expected_inodes;
  for (int step = 0; step < 2000; ++step) {
    if (processes.empty() || (processes.size() < 3 && random() % 20 == 0))
      processes.emplace_back(/*max_range_count=*/8).attach_log(directory.get_path(), 1);
    if (const InodeId inode = 1 + random() % kInodeCount; random() % 3 == 0) {
      processes[random() % processes.size()].add_file(inode, make_posix_error(EIO).error());
      expected_inodes.insert(inode);
    } else {
      processes.back().remove_file(inode);
      expected_inodes.erase(inode);
    }
    if (random() % 10 == 0) processes.pop_front();
    for (InodeId inode = 1; inode <= kInodeCount && !processes.empty(); ++inode)
      ASSERT_EQ(!processes.back().check_file(inode), expected_inodes.contains(inode)) << step;
  }
}

TEST(LossLogTest, SuccessorsReportNoIntactFileInAJoinedRange) {
  constexpr InodeId kStepCount = 64;
  const TemporaryDirectory directory;
  for (InodeId end = kStepCount; end <= 8 * kStepCount; end += kStepCount) {
    UnreportedLosses losses(/*max_range_count=*/32);
    losses.attach_log(directory.get_path(), /*cluster_id=*/1);
    for (InodeId inode = end - kStepCount + 1; inode < end; inode += 2)
      losses.add_file(inode, make_posix_error(EDQUOT).error());
    for (InodeId inode = 1; inode <= end; ++inode)
      ASSERT_EQ(!losses.check_file(inode), inode % 2 == 1) << "inode=" << inode << ", end=" << end;
  }
}

TEST(LossLogTest, SuccessorsForgetNoJoinedFile) {
  const TemporaryDirectory directory;
  std::minstd_rand random(1);
  std::set<InodeId> expected_inodes;
  for (int restart_count = 0; restart_count < 100; ++restart_count) {
    UnreportedLosses losses(/*max_range_count=*/8);
    losses.attach_log(directory.get_path(), /*cluster_id=*/1);
    for (int step = 0; step < 20; ++step) {
      if (const InodeId inode = 1 + random() % 200; random() % 3 == 0) {
        losses.add_file(inode, make_posix_error(EDQUOT).error());
        expected_inodes.insert(inode);
      } else {
        losses.remove_file(inode);
        expected_inodes.erase(inode);
      }
      for (const InodeId inode : expected_inodes)
        ASSERT_FALSE(losses.check_file(inode)) << "restart_count=" << restart_count;
    }
  }
}

}  // namespace
}  // namespace exnode::client
