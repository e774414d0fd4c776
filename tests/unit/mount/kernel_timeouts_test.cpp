#include "mount/cache/kernel_timeouts.h"

#include <gtest/gtest.h>

#include "support/fake_lease_receipt.h"

namespace exnode::mount {
namespace {

class KernelTimeoutsTest : public testing::Test {
 protected:
  const LeaseKey entry_{1, "name"};
  Duration remaining_lease_ = 1s;
  client::MetadataCache cache_{[this](const client::Lease&) { return remaining_lease_; }};
  KernelTimeouts timeouts_{cache_};
};

TEST_F(KernelTimeoutsTest, GrantsOnlyWhatTheCacheHolds) {
  EXPECT_EQ(timeouts_.grant_entry(entry_, 5), 0s);
  cache_.store_entry(entry_, 5, FakeLeaseReceipt(true));
  EXPECT_EQ(timeouts_.grant_entry(entry_, 6), 0s);
  EXPECT_EQ(timeouts_.get_deadline(entry_), TimePoint());

  pb::Inode record;
  record.set_id(5);
  record.set_version(2);
  cache_.store_inode(record, FakeLeaseReceipt(true));
  EXPECT_EQ(timeouts_.grant_attributes(record), kMaxKernelTimeout);
  record.set_version(1);
  EXPECT_EQ(timeouts_.grant_attributes(record), 0s);
}

TEST_F(KernelTimeoutsTest, RemembersADeadlineThatCoversTheTimeout) {
  cache_.store_entry(entry_, 5, FakeLeaseReceipt(true));
  const TimePoint start = Clock::now();
  EXPECT_EQ(timeouts_.grant_entry(entry_, 5), kMaxKernelTimeout);
  EXPECT_GE(timeouts_.get_deadline(entry_), start + kMaxKernelTimeout + kKernelTimeoutSlack);
  EXPECT_EQ(timeouts_.get_latest_deadline(), timeouts_.get_deadline(entry_));
}

TEST_F(KernelTimeoutsTest, PassesAnExtendedDeadlineToTheOtherNameOfARename) {
  const LeaseKey target{2, "target"};
  const TimePoint deadline = Clock::now() + 1h;
  timeouts_.extend_deadline(entry_, deadline, 5);
  const KernelTimeouts::CrossShardRename rename(timeouts_, entry_, target);
  EXPECT_EQ(timeouts_.get_deadline(target), deadline);
  EXPECT_EQ(timeouts_.get_granted_inode(entry_), 5);
}

TEST_F(KernelTimeoutsTest, GrantsNothingBeforeAPlannedChangeOfLeader) {
  cache_.store_entry(entry_, 5, FakeLeaseReceipt(true));
  timeouts_.suspend_grants();
  EXPECT_EQ(timeouts_.grant_entry(entry_, 5), 0s);
  EXPECT_EQ(timeouts_.get_latest_deadline(), TimePoint());
}

TEST_F(KernelTimeoutsTest, ReportsAndStopsExtendingTheTimeoutOfARevokedInode) {
  pb::Inode record;
  record.set_id(5);
  cache_.store_inode(record, FakeLeaseReceipt(true));
  EXPECT_FALSE(timeouts_.revoke_inode(5));
  record.set_uid(1);
  EXPECT_EQ(timeouts_.grant_ownership(record), 0s);
  record.set_uid(0);
  const TimePoint start = Clock::now();
  EXPECT_EQ(timeouts_.grant_ownership(record), kMaxKernelTimeout);
  const bool is_paused = timeouts_.revoke_inode(5) && timeouts_.grant_attributes(record) == 0s;
  EXPECT_TRUE(is_paused || Clock::now() - start >= kMaxKernelTimeout);
}

TEST_F(KernelTimeoutsTest, EndsATimeoutBeforeItsLease) {
  cache_.store_entry(entry_, 5, FakeLeaseReceipt(true));
  remaining_lease_ = 100ms;
  EXPECT_EQ(timeouts_.grant_entry(entry_, 5), 100ms - kKernelTimeoutSlack);
  EXPECT_FALSE(timeouts_.adopt_entry(entry_, 5));
  remaining_lease_ = kKernelTimeoutSlack;
  EXPECT_EQ(timeouts_.grant_entry(entry_, 5), 0s);
}

TEST_F(KernelTimeoutsTest, GrantsNoTimeoutInASharedDirectory) {
  cache_.store_entry(entry_, 5, FakeLeaseReceipt(true));
  timeouts_.mark_shared(entry_.inode);
  EXPECT_EQ(timeouts_.grant_entry(entry_, 5), 0s);
}

TEST_F(KernelTimeoutsTest, MarksAnEntryUntilItsLastMutationEnds) {
  {
    const KernelTimeouts::Mutation outer(timeouts_, entry_);
    {
      const KernelTimeouts::Mutation inner(timeouts_, entry_);
    }
    EXPECT_TRUE(timeouts_.is_being_mutated(entry_));
  }
  EXPECT_FALSE(timeouts_.is_being_mutated(entry_));
}

}  // namespace
}  // namespace exnode::mount
