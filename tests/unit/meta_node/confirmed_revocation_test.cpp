#include <gtest/gtest.h>

#include "meta/leader/lease_table.h"

namespace exnode::meta {
namespace {

constexpr SessionId kReader = 1;
constexpr SessionId kWriter = 2;
constexpr InodeId kInode = 5;
constexpr uint32_t kOperation = 100;

class ConfirmedRevocationTest : public testing::Test {
 protected:
  void add_sessions(bool may_hold_earlier_leases) {
    for (const SessionId session : {kReader, kWriter}) {
      table_.add_session(session, may_hold_earlier_leases);
      send_heartbeat(session);
    }
  }
  void send_heartbeat(SessionId session, uint64_t completed_revocation = 0) {
    pb::SessionHeartbeat heartbeat;
    heartbeat.set_session(session);
    heartbeat.set_completed_revocation(completed_revocation);
    heartbeat.set_confirms_inode_revocations(true);
    table_.record_heartbeat(heartbeat, true, now_, [] {});
  }
  void renew_for_ten_seconds() {
    for (int step = 0; step < 10; ++step) {
      table_.tick(now_ += 1s);
      for (const SessionId session : {kReader, kWriter}) send_heartbeat(session);
    }
  }
  void revoke_key(const LeaseKey& key, SessionId holder) {
    ASSERT_TRUE(table_.grant_lease(holder, key, index_, now_, true));
    table_.invalidate_keys({&key, 1}, 0, ++index_, kOperation, now_);
  }
  void start_wait() {
    table_.wait_for_other_holders(kInode, kWriter, now_, [this] { is_visible_ = true; });
  }

  TimePoint now_{1h};
  uint64_t index_ = 1;
  bool is_visible_ = false;
  LeaseTable table_{now_, [](LeaseTable::Task task) { task(); }};
};

TEST_F(ConfirmedRevocationTest, RecordWaitsWhileItsHolderRenewsButLaterEntryDoesNot) {
  add_sessions(false);
  revoke_key({kInode}, kReader);
  revoke_key({kInode + 1, "name"}, kReader);
  start_wait();
  renew_for_ten_seconds();
  EXPECT_FALSE(is_visible_);
  EXPECT_TRUE(table_.is_revocation_complete({kInode + 1, "name"}));
  table_.tick(now_ + kLeaderLeaseDuration);
  EXPECT_TRUE(is_visible_);
}

TEST_F(ConfirmedRevocationTest, WaitIgnoresOwnAndLaterRevocations) {
  add_sessions(false);
  revoke_key({kInode}, kWriter);
  revoke_key({kInode}, kReader);
  start_wait();
  revoke_key({kInode}, kReader);
  EXPECT_FALSE(is_visible_);
  send_heartbeat(kReader, 1);
  EXPECT_TRUE(is_visible_);
}

TEST_F(ConfirmedRevocationTest, HolderThatIsLateAfterAFailoverMustConfirmEachFile) {
  add_sessions(true);
  renew_for_ten_seconds();
  ASSERT_FALSE(table_.has_earlier_leases());
  EXPECT_FALSE(table_.is_revocation_complete({kInode}));
  start_wait();
  renew_for_ten_seconds();
  EXPECT_FALSE(is_visible_);
  send_heartbeat(kReader, 1);
  EXPECT_TRUE(is_visible_);
}

}  // namespace
}  // namespace exnode::meta
