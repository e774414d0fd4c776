#include "client/meta/followed_inodes.h"

#include <gtest/gtest.h>

namespace exnode::client {
namespace {

constexpr InodeId kInode = 5;
constexpr uint64_t kTerm = 3;
constexpr uint64_t kIndex = 10;

class FollowedInodesTest : public testing::Test {
 protected:
  FollowedInodesTest() {
    leases_->restart(kTerm);
    leases_->renew_leases(now_);
    follow_inode(kInode);
  }

  void follow_inode(InodeId inode) { inodes_.follow_inode(inode, leases_->mark_request(now_)); }
  /// Receives the revocation `number` of kInode, for a heartbeat of `send_time`.
  void receive_update(uint64_t number, bool has_refresh, TimePoint send_time) {
    pb::SessionUpdate update;
    update.set_first_revocation(number);
    update.add_revoked()->set_inode(kInode);
    if (has_refresh) {
      pb::MetaReply& reply = (*update.mutable_refreshes())[kInode];
      reply.set_term(kTerm);
      reply.set_index(kIndex);
      reply.add_granted()->set_inode(kInode);
    }
    HeldLeases::Ticket ticket;
    leases_->record_revocations(update, ticket);
    inodes_.record_refreshes(update, send_time);
  }
  bool take_refresh() { return inodes_.take_refresh(kInode, now_).has_value(); }
  std::vector<InodeId> list_followed_inodes() const {
    pb::SessionHeartbeat heartbeat;
    inodes_.fill_heartbeat(heartbeat, now_);
    return {heartbeat.followed_inodes().begin(), heartbeat.followed_inodes().end()};
  }

  TimePoint now_{1h};
  const std::shared_ptr<HeldLeases> leases_ = std::make_shared<HeldLeases>(0);
  FollowedInodes inodes_{*leases_};
};

TEST_F(FollowedInodesTest, RefreshAnswersOneCall) {
  receive_update(1, true, now_);
  EXPECT_TRUE(take_refresh());
  EXPECT_FALSE(take_refresh());
  EXPECT_EQ(list_followed_inodes(), std::vector{kInode});
}

TEST_F(FollowedInodesTest, UnusedRefreshEndsTheFollowing) {
  receive_update(1, true, now_);
  EXPECT_TRUE(list_followed_inodes().empty());
}

TEST_F(FollowedInodesTest, LaterRevocationVoidsRefresh) {
  receive_update(1, true, now_);
  receive_update(2, false, now_);
  EXPECT_FALSE(take_refresh());
}

TEST_F(FollowedInodesTest, OvertakenUpdateGivesNoRefresh) {
  receive_update(1, false, now_);
  receive_update(2, false, now_);
  receive_update(1, true, now_);
  EXPECT_FALSE(take_refresh());
}

TEST_F(FollowedInodesTest, LaterOwnChangeVoidsRefresh) {
  leases_->record_own_change({{kInode}}, kIndex + 1);
  receive_update(1, true, now_);
  EXPECT_FALSE(take_refresh());
}

TEST_F(FollowedInodesTest, LapseVoidsRefresh) {
  receive_update(1, true, now_);
  now_ += kCacheLeaseDuration;
  EXPECT_FALSE(take_refresh());
}

TEST_F(FollowedInodesTest, HeartbeatOfEarlierEpochGivesNoRefresh) {
  const TimePoint send_time = std::exchange(now_, now_ + 1ms);
  leases_->drop_leases();
  receive_update(1, true, send_time);
  EXPECT_FALSE(take_refresh());
  EXPECT_TRUE(list_followed_inodes().empty());
  follow_inode(kInode);
  receive_update(2, true, send_time);
  EXPECT_FALSE(take_refresh());
}

TEST_F(FollowedInodesTest, FollowsOnlyTheMostRecentInodesForABoundedTime) {
  std::vector<InodeId> expected_inodes;
  for (size_t index = 1; index <= kMaxFollowedCount; ++index) {
    now_ += 1ms;
    follow_inode(expected_inodes.emplace_back(kInode + index));
  }
  EXPECT_TRUE(std::ranges::is_permutation(list_followed_inodes(), expected_inodes));
  now_ += 1min;
  EXPECT_TRUE(list_followed_inodes().empty());
}

}  // namespace
}  // namespace exnode::client
