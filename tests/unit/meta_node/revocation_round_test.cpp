#include <gtest/gtest.h>

#include <random>

#include "meta/leader/lease_table.h"
#include "protocol/reserved_lease_keys.h"

namespace exnode::meta {
namespace {

constexpr InodeId kInode = 5;
constexpr uint32_t kOperation = 100;

/// Sessions from 1 that have the file open, and so lease it again with each revocation.
class RevocationRoundTest : public testing::Test {
 protected:
  void add_holders(SessionId count, bool may_hold_earlier_leases = false) {
    received_counts_.resize(count + 1);
    for (SessionId session = 1; session <= count; ++session) {
      table_.add_session(session, may_hold_earlier_leases);
      send_heartbeat(session, 0);
      if (!may_hold_earlier_leases) lease_file(session);
    }
  }
  void lease_file(SessionId session) {
    ASSERT_TRUE(table_.grant_lease(session, {kInode}, index_, now_, /*is_required=*/true));
  }
  pb::SessionUpdate send_heartbeat(SessionId session, uint64_t completed_count) {
    pb::SessionHeartbeat heartbeat;
    heartbeat.set_session(session);
    heartbeat.set_received_revocation(received_counts_[session]);
    heartbeat.set_completed_revocation(completed_count);
    heartbeat.set_confirms_inode_revocations(true);
    table_.record_heartbeat(heartbeat, true, now_, [] {});
    pb::SessionUpdate update;
    table_.fill_update(heartbeat, update);
    received_counts_[session] += update.revoked_size();
    return update;
  }
  /// Acknowledges the earlier revocations, and returns the number of new ones.
  int exchange_revocations(SessionId session) {
    const int count = send_heartbeat(session, received_counts_[session]).revoked_size();
    if (count > 0) lease_file(session);
    return count;
  }
  std::shared_ptr<bool> start_wait(SessionId caller) {
    auto is_visible = std::make_shared<bool>();
    table_.wait_for_other_holders(kInode, caller, now_, [=] { *is_visible = true; });
    return is_visible;
  }
  std::shared_ptr<bool> commit_write(SessionId caller) {
    const LeaseKey key{kInode};
    table_.invalidate_keys({&key, 1}, caller, ++index_, kOperation, now_);
    return start_wait(caller);
  }
  void exchange_with_all(SessionId first = 1) {
    for (SessionId session = first; session < received_counts_.size(); ++session)
      exchange_revocations(session);
  }

  TimePoint now_{1h};
  uint64_t index_ = 1;
  std::vector<uint64_t> received_counts_;  // By session.
  LeaseTable table_{now_, [](LeaseTable::Task task) { task(); }};
};

TEST_F(RevocationRoundTest, CommitsOfAllHoldersShareTheirRevocations) {
  constexpr SessionId kCount = 2000;
  add_holders(kCount);
  std::mt19937_64 random(1);
  std::vector<std::shared_ptr<bool>> results;
  for (SessionId session = 1; session <= kCount; ++session) {
    results.push_back(commit_write(session));
    for (int count = 0; count < 20; ++count) exchange_revocations(1 + random() % kCount);
  }
  for (int count = 0; count < 4; ++count) exchange_with_all();
  EXPECT_TRUE(std::ranges::all_of(results, [](const auto& is_visible) { return *is_visible; }));
  EXPECT_LE(std::ranges::max(received_counts_), 5);
}

TEST_F(RevocationRoundTest, ChangeDuringARoundWaitsForTheNextRound) {
  add_holders(kMinRoundSize + 1);
  const auto first = commit_write(1);
  exchange_with_all();
  const auto second = commit_write(2);
  EXPECT_FALSE(table_.is_revocation_complete({kInode}));
  exchange_with_all();
  EXPECT_TRUE(*first);
  EXPECT_FALSE(*second);
  exchange_with_all();
  exchange_with_all();
  EXPECT_TRUE(*second);
  EXPECT_EQ(received_counts_[1], 1);
  EXPECT_EQ(received_counts_[3], 2);
}

TEST_F(RevocationRoundTest, LargeRoundIsFollowedByAPauseOfItsDuration) {
  add_holders(kPausedRoundSizeFactor * kMinRoundSize + 1);
  const auto first = commit_write(1);
  exchange_with_all();
  const auto second = commit_write(1);
  table_.tick(now_ += 200ms);
  exchange_with_all();
  EXPECT_TRUE(*first);
  table_.tick(now_ += 190ms);
  EXPECT_EQ(exchange_revocations(2), 0);
  EXPECT_FALSE(*second);
  table_.tick(now_ += 10ms);
  exchange_with_all();
  exchange_with_all();
  EXPECT_TRUE(*second);
}

TEST_F(RevocationRoundTest, SuccessiveChangesAreRevokedAtOnce) {
  add_holders(kMinRoundSize + 1);
  for (int count = 0; count < 3; ++count) {
    const auto is_visible = commit_write(1);
    EXPECT_EQ(exchange_revocations(2), 1);
    exchange_with_all();
    exchange_with_all();
    EXPECT_TRUE(*is_visible);
  }
}

TEST_F(RevocationRoundTest, HolderThatNeedsItsOwnCommitDoesNotBlockTheNextRound) {
  add_holders(kMinRoundSize + 1);
  const auto first = commit_write(2);
  exchange_with_all();
  const auto own = commit_write(1);
  for (int count = 0; count < 4; ++count) {
    exchange_with_all(/*first=*/2);
    table_.tick(now_ += 2 * kRoundStallTimeout);
  }
  EXPECT_TRUE(*own);
  EXPECT_FALSE(*first);
}

TEST_F(RevocationRoundTest, IntentReachesHoldersWhoseRevocationIsDeferred) {
  add_holders(kMinRoundSize + 1);
  commit_write(1);
  exchange_with_all();
  exchange_revocations(2);
  commit_write(1);
  table_.announce_intent(client::make_intent_key(kInode), 1, now_);
  const pb::SessionUpdate update = send_heartbeat(2, 1);
  ASSERT_EQ(update.revoked_size(), 1);
  EXPECT_EQ(update.revoked(0).name(), client::make_intent_key(kInode).name);
}

TEST_F(RevocationRoundTest, EndedSessionCompletesItsDeferredRevocation) {
  add_holders(kMinRoundSize + 1);
  commit_write(1);
  exchange_with_all();
  const auto is_visible = commit_write(1);
  table_.remove_session(received_counts_.size() - 1);
  received_counts_.pop_back();
  for (int count = 0; count < 3; ++count) {
    table_.tick(now_);
    exchange_with_all();
  }
  EXPECT_TRUE(*is_visible);
}

TEST_F(RevocationRoundTest, ManyLateSessionsAreAwaitedWhileTheyKeepReporting) {
  add_holders(kMinRoundSize + 3, /*may_hold_earlier_leases=*/true);
  const auto advance_one_second = [&] {
    exchange_with_all();
    table_.tick(now_ += 1s);
  };
  const auto report_drop = [&](SessionId session) {
    pb::SessionHeartbeat heartbeat;
    heartbeat.set_session(session);
    heartbeat.set_has_dropped_earlier_terms(true);
    table_.record_heartbeat(heartbeat, true, now_, [] {});
  };
  for (SessionId session = 0; session <= 2; ++session) {
    advance_one_second();
    if (session > 0) report_drop(session);
  }
  EXPECT_FALSE(table_.has_earlier_leases());
  advance_one_second();
  EXPECT_TRUE(table_.expects_late_reports(now_));
  advance_one_second();
  EXPECT_FALSE(table_.expects_late_reports(now_)) << "they may be waiting for their own commits";
  report_drop(3);
  EXPECT_TRUE(table_.expects_late_reports(now_));
  report_drop(4);
  EXPECT_FALSE(table_.expects_late_reports(now_)) << "few revocations cost less than the wait";
}

TEST_F(RevocationRoundTest, WaitersShareTheRevocationsOfLateSessions) {
  constexpr SessionId kCount = 400;
  add_holders(kCount, /*may_hold_earlier_leases=*/true);
  now_ += 1s;
  exchange_with_all();
  table_.tick(now_ += 1s);
  std::vector<std::shared_ptr<bool>> results;
  for (SessionId session = 1; session <= kCount; ++session) results.push_back(start_wait(session));
  EXPECT_FALSE(*results.back());
  for (int count = 0; count < 4; ++count) exchange_with_all();
  EXPECT_TRUE(std::ranges::all_of(results, [](const auto& is_visible) { return *is_visible; }));
  EXPECT_LE(std::ranges::max(received_counts_), 2);
}

}  // namespace
}  // namespace exnode::meta
