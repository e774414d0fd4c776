#include "mount/cache/pending_grants.h"

#include <gtest/gtest.h>

#include "mount/cache/kernel_timeouts.h"

namespace exnode::mount {
namespace {

constexpr InodeId kDirectory = 1;
constexpr InodeId kFile = 5;
constexpr pid_t kThread = 100;

class PendingGrantsTest : public testing::Test {
 protected:
  /// By default, a confirmation counts as punctual however slowly the test runs.
  PendingGrants::GrantPointer add_grant(pid_t thread, Duration age = -1h) {
    auto grant = std::make_shared<PendingGrant>();
    grant->thread = thread;
    grant->entry = {kDirectory, "name"};
    grant->inode = kFile;
    grant->has_entry_timeout = true;
    grant->reply_time -= age;
    grants_.add_grant(grant);
    return grant;
  }

  PendingGrants grants_;
};

TEST_F(PendingGrantsTest, ListsAGrantUntilItsThreadConfirmsIt) {
  const PendingGrants::GrantList expected{add_grant(kThread)};
  grants_.confirm_thread(kThread + 1);
  EXPECT_EQ(grants_.list_grants(kDirectory), expected);
  EXPECT_EQ(grants_.list_grants(kFile), expected);
  grants_.confirm_thread(kThread);
  EXPECT_TRUE(grants_.list_grants(kDirectory).empty());
  EXPECT_EQ(expected[0].use_count(), 1);
}

TEST_F(PendingGrantsTest, KeepsALateOrRevokedGrantForAFullTimeout) {
  const auto late_grant = add_grant(kThread, 1s);
  const auto revoked_grant = add_grant(kThread);
  revoked_grant->is_entry_revoked = true;
  const TimePoint start_time = Clock::now();
  grants_.confirm_thread(kThread);
  for (const auto& grant : {late_grant, revoked_grant}) {
    EXPECT_GE(grant->expiry_time.load(), start_time + kMaxKernelTimeout);
    EXPECT_LE(grant->expiry_time.load(), Clock::now() + kMaxKernelTimeout + kKernelTimeoutSlack);
  }
}

TEST_F(PendingGrantsTest, OnlyTheDirectoryLockConfirmsAnAnonymousGrant) {
  const auto revalidation = add_grant(0);
  const auto listing = add_grant(0);
  listing->holds_directory_lock = true;
  grants_.confirm_thread(0);
  grants_.confirm_lock_holders(kFile);
  EXPECT_EQ(grants_.sweep_grants().size(), 2);
  grants_.confirm_lock_holders(kDirectory);
  EXPECT_EQ(grants_.sweep_grants(), PendingGrants::GrantList{revalidation});
  EXPECT_EQ(listing.use_count(), 1);
}

TEST_F(PendingGrantsTest, AnonymousGrantsUseUpTheCapacityUntilTheyEnd) {
  size_t count = 0;
  for (; grants_.has_capacity(0); ++count) add_grant(0);
  EXPECT_EQ(count, PendingGrants::kMaxAnonymousGrantCount);
  EXPECT_TRUE(grants_.has_capacity(kThread));
  add_grant(0);  // A rename moves a grant regardless.
  EXPECT_EQ(grants_.sweep_grants().size(), count + 1);
  grants_.forget_inode(kFile, TimePoint::max());
  grants_.sweep_grants();
  EXPECT_TRUE(grants_.has_capacity(0));
}

TEST_F(PendingGrantsTest, EvictionEndsOnlyEarlierGrants) {
  add_grant(kThread, 1s);
  const auto later_grant = add_grant(kThread);
  grants_.forget_inode(kFile, Clock::now());
  EXPECT_EQ(grants_.list_grants(kFile), PendingGrants::GrantList{later_grant});
}

}  // namespace
}  // namespace exnode::mount
