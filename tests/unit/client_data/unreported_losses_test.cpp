#include "client/file/unreported_losses.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace exnode::client {
namespace {

TEST(UnreportedLossesTest, ReportsNoIntactFileBetweenJoinedOnes) {
  UnreportedLosses losses(/*max_range_count=*/4);
  const Error quota_error = make_posix_error(EDQUOT).error();
  for (const InodeId inode : {100, 200, 300, 400}) losses.add_file(inode, quota_error);
  EXPECT_TRUE(losses.check_file(205));

  losses.add_file(210, make_posix_error(ENOSPC).error());

  for (InodeId inode = 0; inode < 500; ++inode) {
    const Status status = losses.check_file(inode);
    const int unjoined_errno = inode > 0 && inode % 100 == 0 ? EDQUOT : 0;
    EXPECT_EQ(status ? 0 : get_errno(status.error()),
              inode == 200 || inode == 210 ? EIO : unjoined_errno)
        << "inode " << inode;
  }
  losses.remove_file(205);
  EXPECT_TRUE(losses.check_file(205));
  EXPECT_FALSE(losses.check_file(200) || losses.check_file(210));
}

TEST(UnreportedLossesTest, ForgetsNoFileAtAnyCapacity) {
  constexpr InodeId kInodeCount = 200;
  for (const size_t max_range_count : {4, 30, 200}) {
    std::mt19937 random(max_range_count);
    UnreportedLosses losses(max_range_count);
    std::set<InodeId> expected_inodes;
    for (int step = 0; step < 1000; ++step) {
      if (const InodeId inode = random() % kInodeCount; random() % 2 == 0) {
        losses.add_file(inode, make_posix_error(EDQUOT).error());
        expected_inodes.insert(inode);
      } else {
        losses.remove_file(inode);
        expected_inodes.erase(inode);
        ASSERT_TRUE(losses.check_file(inode));
      }
      for (InodeId inode = 0; inode < kInodeCount; ++inode) {
        if (!expected_inodes.contains(inode) && max_range_count < kInodeCount) continue;
        ASSERT_NE(losses.check_file(inode).has_value(), expected_inodes.contains(inode))
            << "max_range_count " << max_range_count << ", step " << step << ", inode " << inode;
      }
    }
  }
}

}  // namespace
}  // namespace exnode::client
