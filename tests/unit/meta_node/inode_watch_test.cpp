#include "client/meta/inode_watch.h"

#include <gmock/gmock.h>

#include <random>

#include "meta/leader/lease_table.h"
#include "protocol/lease_key_conversion.h"

namespace exnode::meta {
namespace {

using client::InodeRanges;
using testing::ElementsAre;

constexpr SessionId kWatcher = 1;
constexpr SessionId kWriter = 2;

TEST(InodeRangesTest, CoversAnySetInBoundedRangesAndKeepsTheLongestGaps) {
  std::mt19937_64 random(1);
  std::vector<InodeId> inodes{10'000'000};
  for (int count = 0; count < 50'000; ++count) inodes.push_back(10 + random() % 500'000);
  const auto ranges = InodeRanges::decode(InodeRanges(inodes).encode());
  ASSERT_TRUE(ranges);
  for (const InodeId inode : inodes) ASSERT_TRUE(ranges->contains(inode)) << inode;
  for (const InodeId inode : {9, 600'000, 9'999'999, 10'000'001}) {
    EXPECT_FALSE(ranges->contains(inode)) << inode;
  }
}

TEST(InodeRangesTest, RefusesMalformedBounds) {
  using Bounds = std::vector<InodeId>;
  for (const Bounds& bounds :
       {Bounds{1}, Bounds{2, 1}, Bounds(2 * InodeRanges::kMaxRangeCount + 2)}) {
    pb::InodeWatch watch;
    watch.mutable_bounds()->Add(bounds.begin(), bounds.end());
    EXPECT_FALSE(InodeRanges::decode(watch));
  }
}

class InodeWatchTest : public testing::Test {
 protected:
  bool grant_watch(std::vector<InodeId> inodes, uint64_t sequence, bool is_resumed = false) {
    pb::InodeWatch watch = InodeRanges(std::move(inodes)).encode();
    watch.set_sequence(sequence);
    watch.set_is_resumed(is_resumed);
    return table_.grant_lease(kWatcher, client::make_watch_key(watch), index_, now_);
  }

  /// Returns the revocations after the first `completed_count`.
  std::vector<LeaseKey> send_heartbeat(uint64_t completed_count) {
    pb::SessionHeartbeat heartbeat;
    heartbeat.set_session(kWatcher);
    heartbeat.set_completed_revocation(completed_count);
    heartbeat.set_has_dropped_earlier_terms(true);
    table_.record_heartbeat(heartbeat, true, now_, [] {});
    pb::SessionUpdate update;
    table_.fill_update(heartbeat, update);
    return client::decode_lease_keys(update.revoked());
  }

  /// Returns a flag that is set once the change may be acknowledged.
  std::shared_ptr<bool> change_inode(InodeId inode, SessionId caller = kWriter) {
    const LeaseKey key{inode};
    auto is_acknowledged = std::make_shared<bool>();
    table_.invalidate_keys({&key, 1}, caller, ++index_, /*operation=*/100, now_);
    table_.wait_for_revocations({&key, 1}, [=] { *is_acknowledged = true; });
    return is_acknowledged;
  }

  TimePoint now_{1h};
  uint64_t index_ = 1;
  LeaseTable table_{now_, [](LeaseTable::Task task) { task(); }};
};

TEST_F(InodeWatchTest, EveryChangeByAnotherSessionWaitsForOneRevocation) {
  table_.add_session(kWatcher, false);
  send_heartbeat(0);
  ASSERT_TRUE(grant_watch({5, 7}, 1));
  ASSERT_TRUE(table_.grant_lease(kWatcher, {5}, index_, now_));
  EXPECT_TRUE(*change_inode(6));
  EXPECT_TRUE(*change_inode(7, kWatcher));
  for (uint64_t count = 0; count < 3; ++count) {
    const auto is_acknowledged = change_inode(5);
    EXPECT_THAT(send_heartbeat(count), ElementsAre(LeaseKey{5}));
    EXPECT_FALSE(*is_acknowledged);
    send_heartbeat(count + 1);
    EXPECT_TRUE(*is_acknowledged);
  }
}

TEST_F(InodeWatchTest, OnlyTheNewestWatchCountsUntilItExpires) {
  table_.add_session(kWatcher, false);
  ASSERT_TRUE(grant_watch({5}, 1));
  ASSERT_TRUE(grant_watch({7, 9}, 3));
  EXPECT_FALSE(grant_watch({5}, 2));
  table_.tick(now_ += client::kMaxGrantAge);
  send_heartbeat(0);
  EXPECT_TRUE(*change_inode(5));
  EXPECT_FALSE(*change_inode(7));
  table_.tick(now_ += client::kMaxGrantAge);
  send_heartbeat(1);
  EXPECT_TRUE(*change_inode(9));
}

TEST_F(InodeWatchTest, ChangeBeforeAWatchResumesWaitsForItsRevocation) {
  table_.add_session(kWatcher, /*may_hold_earlier_leases=*/true);
  const auto is_acknowledged = change_inode(5);
  change_inode(6);
  ASSERT_TRUE(grant_watch({5}, 8, /*is_resumed=*/true));
  EXPECT_THAT(send_heartbeat(0), ElementsAre(LeaseKey{5}, LeaseKey{}));
  EXPECT_FALSE(*is_acknowledged);
  pb::SessionHeartbeat heartbeat;
  heartbeat.set_session(kWatcher);
  pb::RevocationRange& second_only = *heartbeat.add_completed_ranges();
  second_only.set_first(2);
  second_only.set_last(2);
  table_.record_heartbeat(heartbeat, true, now_, [] {});
  EXPECT_FALSE(*is_acknowledged);
  send_heartbeat(2);
  EXPECT_TRUE(*is_acknowledged);
}

}  // namespace
}  // namespace exnode::meta
