#include "mount/cache/kernel_inodes.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace exnode::mount {
namespace {

constexpr InodeId kInode = 7;
constexpr uint64_t kVersion = 2;

using SizeCheck = KernelInodes::SizeCheck;

struct stat make_status(uint64_t size) {
  return {.st_ino = kInode, .st_mode = S_IFREG, .st_size = static_cast<off_t>(size)};
}

KernelAttributes make_attributes(uint64_t size) { return KernelAttributes(make_status(size)); }

class KernelInodesTest : public testing::Test {
 protected:
  void SetUp() override { record_reply(100, KernelInodes::Reply::kEntry); }
  void record_reply(uint64_t size, KernelInodes::Reply reply = KernelInodes::Reply::kAttributes) {
    inodes_.record_reply(make_status(size), kVersion, reply);
  }
  bool is_current(uint64_t size, SizeCheck size_check = SizeCheck::kExact) {
    return inodes_.is_current(kInode, make_attributes(size), size_check);
  }

  KernelInodes inodes_;
};

TEST_F(KernelInodesTest, SizeBelowAWriteIsRecentOnlyAfterATruncation) {
  inodes_.record_write(kInode, 200);
  record_reply(50);
  inodes_.limit_written_size(kInode, 50, [] { return 200; });
  EXPECT_FALSE(inodes_.is_recent_size(kInode, 50));
  inodes_.limit_written_size(kInode, 50, [] { return 50; });
  EXPECT_TRUE(inodes_.is_recent_size(kInode, 50));
}

TEST_F(KernelInodesTest, SizesBeyondTheHistoryStayPossibleAndRecent) {
  for (uint64_t size = 200; size <= 100'000; size += 100) record_reply(size);
  for (uint64_t size = 100; size <= 100'000; size += 100) {
    EXPECT_TRUE(inodes_.may_be_forgotten_size(kInode, size) ||
                std::ranges::count(inodes_.list_possible_sizes(kInode), size) > 0);
    EXPECT_TRUE(inodes_.is_recent_size(kInode, size)) << "size=" << size;
  }
  EXPECT_FALSE(inodes_.may_be_forgotten_size(kInode, 99));
  EXPECT_EQ(inodes_.get_min_recent_size(kInode), 100);

  ASSERT_TRUE(inodes_.expire_recent_sizes(kInode, inodes_.find_recent_change(kInode).value_or(0)));
  record_reply(100'100);
  EXPECT_TRUE(inodes_.may_be_forgotten_size(kInode, 100));
  EXPECT_EQ(inodes_.get_min_recent_size(kInode), 100'000);
}

TEST_F(KernelInodesTest, SweepsReturnIdleInodesAtDoublingIntervals) {
  constexpr size_t kStripeCount = 61;
  constexpr size_t kIdleCount = 10000;
  const auto count_idle_inodes = [&] {
    size_t count = 0;
    for (size_t stripe = 0; stripe < kStripeCount; ++stripe) {
      count += inodes_.sweep_stripe(stripe).size();
    }
    return count;
  };
  EXPECT_EQ(count_idle_inodes(), 0);
  EXPECT_EQ(count_idle_inodes(), 0);
  for (InodeId inode = kInode + 1; inode <= kInode + kIdleCount; ++inode) {
    inodes_.record_reply({.st_ino = inode}, kVersion, KernelInodes::Reply::kEntry);
  }
  for (const bool is_due : {false, true, true, false, true, false, false, false, true}) {
    record_reply(100);
    EXPECT_EQ(count_idle_inodes(), is_due ? kIdleCount : 0);
  }
}

TEST_F(KernelInodesTest, FirstReplyAndFinishedWritesAreCertain) {
  EXPECT_TRUE(is_current(100));
  inodes_.record_write(kInode, 200);
  inodes_.record_write(kInode, 150);
  EXPECT_FALSE(is_current(200));
  EXPECT_TRUE(is_current(200, SizeCheck::kUnderLock));
  EXPECT_FALSE(is_current(300, SizeCheck::kUnderLock));
  inodes_.finish_writes(kInode);
  EXPECT_TRUE(is_current(200));
  EXPECT_FALSE(is_current(100));
  EXPECT_TRUE(is_current(100, SizeCheck::kNone));
}

TEST_F(KernelInodesTest, ProbesUntilTheKernelHoldsNewAttributes) {
  record_reply(50);
  EXPECT_FALSE(is_current(50));
  int probe_count = 0;
  inodes_.refresh_attributes(kInode, make_attributes(50), kVersion,
                             [&] { return make_attributes(++probe_count < 3 ? 100 : 50); });
  EXPECT_EQ(probe_count, 3);
  EXPECT_TRUE(is_current(50));
}

TEST_F(KernelInodesTest, ProbeThatAnotherReplyMayOverwriteIsUncertain) {
  inodes_.refresh_attributes(kInode, make_attributes(50), kVersion, [&] {
    record_reply(100);
    record_reply(50);
    return make_attributes(50);
  });
  EXPECT_FALSE(is_current(50));
}

TEST_F(KernelInodesTest, LateReplyOfAnOlderRecordDoesNotEndTheProbes) {
  int probe_count = 0;
  inodes_.refresh_attributes(kInode, make_attributes(50), kVersion, [&] {
    record_reply(50);
    if (++probe_count > 1) return make_attributes(50);
    inodes_.record_reply(make_status(100), kVersion - 1, KernelInodes::Reply::kAttributes);
    return make_attributes(100);
  });
  EXPECT_EQ(probe_count, 2);
}

TEST_F(KernelInodesTest, RefreshWaitsForAnOverlappingProbe) {
  std::promise<void> first_probe_started;
  std::promise<void> second_refresh_finished;
  std::jthread first_refresh([&] {
    inodes_.refresh_attributes(kInode, make_attributes(200), kVersion, [&] {
      first_probe_started.set_value();
      EXPECT_EQ(second_refresh_finished.get_future().wait_for(20ms), std::future_status::timeout);
      return make_attributes(200);
    });
  });
  first_probe_started.get_future().wait();
  inodes_.refresh_attributes(kInode, make_attributes(200), kVersion,
                             [] { return make_attributes(200); });
  second_refresh_finished.set_value();
}

TEST_F(KernelInodesTest, ForcedReplyCountsOnceItHasBeenApplied) {
  const uint64_t first_number = inodes_.start_forced_reply(kInode);
  const uint64_t second_number = inodes_.start_forced_reply(kInode);
  record_reply(50, KernelInodes::Reply::kForced);
  inodes_.finish_forced_reply(kInode, first_number);
  EXPECT_FALSE(is_current(50));
  inodes_.finish_forced_reply(kInode, second_number);
  EXPECT_TRUE(is_current(50));
}

TEST_F(KernelInodesTest, SizeThatAResizeHidIsInvalidUntilItIsReadBack) {
  EXPECT_FALSE(inodes_.refresh_attributes(kInode, make_attributes(300), kVersion,
                                          [] { return make_attributes(100); }));
  record_reply(200, KernelInodes::Reply::kForced);
  EXPECT_FALSE(inodes_.has_valid_size(kInode));
  EXPECT_TRUE(inodes_.refresh_attributes(kInode, make_attributes(200), kVersion,
                                         [] { return make_attributes(200); }));
}

TEST_F(KernelInodesTest, SizeStaysValidDuringACopyUntilAnInvalidation) {
  inodes_.start_copy(kInode, [] { return true; });
  record_reply(200);
  EXPECT_TRUE(inodes_.has_valid_size(kInode));
  inodes_.invalidate_attributes(kInode, [] {});
  EXPECT_FALSE(inodes_.has_valid_size(kInode));
}

TEST_F(KernelInodesTest, WriteRaisesEverySizeThatTheKernelMayHold) {
  record_reply(300);
  inodes_.record_write(kInode, 150);
  EXPECT_EQ(inodes_.list_possible_sizes(kInode), (KernelInodes::Sizes{150, 300}));
  record_reply(50, KernelInodes::Reply::kForced);
  EXPECT_EQ(inodes_.list_possible_sizes(kInode), KernelInodes::Sizes{50});
}

TEST_F(KernelInodesTest, InvalidationForgetsOnlyTheAclsThatPrecedeIt) {
  inodes_.record_acl(kInode, 1);
  EXPECT_FALSE(inodes_.has_outdated_acl(kInode, 1));
  inodes_.invalidate_attributes(kInode, [&] { inodes_.record_acl(kInode, 1); });
  EXPECT_TRUE(inodes_.has_outdated_acl(kInode, 2));
  inodes_.invalidate_attributes(kInode, [] {});
  EXPECT_FALSE(inodes_.has_outdated_acl(kInode, 2));
}

TEST_F(KernelInodesTest, KeepsAnInodeUntilItsLastReferenceIsDropped) {
  record_reply(50, KernelInodes::Reply::kEntry);
  EXPECT_FALSE(inodes_.forget_inode(kInode, 1));
  EXPECT_FALSE(is_current(50));
  EXPECT_TRUE(inodes_.forget_inode(kInode, 1));
  EXPECT_TRUE(is_current(50));
}

}  // namespace
}  // namespace exnode::mount
