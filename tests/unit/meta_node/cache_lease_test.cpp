#include <gtest/gtest.h>

#include <random>
#include <set>

#include "client/meta/held_leases.h"
#include "meta/leader/lease_table.h"
#include "protocol/lease_key_conversion.h"
#include "protocol/reserved_lease_keys.h"

namespace exnode::meta {
namespace {

constexpr SessionId kReader = 1;
constexpr SessionId kWriter = 2;
constexpr uint32_t kOperation = 100;

class LeaseTableTest : public testing::Test {
 protected:
  LeaseTableTest() {
    for (const SessionId session : {kReader, kWriter}) {
      table_.add_session(session, false);
      send_heartbeat(session);
    }
  }

  pb::SessionUpdate send_heartbeat(SessionId session, uint64_t completed_revocation = 0) {
    pb::SessionHeartbeat heartbeat;
    heartbeat.set_session(session);
    heartbeat.set_received_revocation(completed_revocation);
    heartbeat.set_completed_revocation(completed_revocation);
    heartbeat.set_has_dropped_earlier_terms(true);
    table_.record_heartbeat(heartbeat, true, now_, [] {});
    pb::SessionUpdate update;
    table_.fill_update(heartbeat, update);
    return update;
  }

  /// Returns a flag that is set once the change may be acknowledged.
  std::shared_ptr<bool> change_key(SessionId caller) {
    auto is_acknowledged = std::make_shared<bool>();
    table_.invalidate_keys({&key_, 1}, caller, ++index_, kOperation, now_);
    table_.wait_for_revocations({&key_, 1}, [=] { *is_acknowledged = true; });
    return is_acknowledged;
  }

  bool grant_lease(SessionId session) { return table_.grant_lease(session, key_, index_, now_); }
  void advance_time(Duration duration) { table_.tick(now_ += duration); }

  const LeaseKey key_{5, "name"};
  TimePoint now_{1h};
  uint64_t index_ = 1;
  LeaseTable table_{now_, [](LeaseTable::Task task) { task(); }};
};

TEST_F(LeaseTableTest, ChangeAndItsRetryWaitForHolder) {
  ASSERT_TRUE(grant_lease(kReader));
  const auto first = change_key(kWriter);
  const auto retry = change_key(kWriter);
  EXPECT_EQ(send_heartbeat(kReader).revoked_size(), 1);
  EXPECT_FALSE(*first || *retry);
  EXPECT_EQ(table_.list_revoking_keys(kOperation), std::vector{key_});
  send_heartbeat(kReader, 1);
  EXPECT_TRUE(*first && *retry);
}

TEST_F(LeaseTableTest, ReaderOfTargetWaitsForRenamersLeaseOnSource) {
  ASSERT_TRUE(grant_lease(kWriter));
  const std::vector<LeaseKey> entries{{.inode = key_.inode, .name = key_.name, .is_renamed = true},
                                      {.inode = 6, .name = "target", .is_renamed = true}};
  table_.invalidate_keys(entries, kWriter, ++index_, kOperation, now_);
  bool is_rename_answered = false;
  table_.wait_for_revocations(entries, [&] { is_rename_answered = true; });
  EXPECT_TRUE(is_rename_answered);

  bool is_lookup_answered = false;
  table_.revoke_from_renamer(entries[1], kReader, now_);
  table_.wait_for_revocations({&entries[1], 1}, [&] { is_lookup_answered = true; });
  EXPECT_EQ(send_heartbeat(kWriter).revoked_size(), 1);
  EXPECT_FALSE(is_lookup_answered);
  send_heartbeat(kWriter, 1);
  EXPECT_TRUE(is_lookup_answered);
}

TEST_F(LeaseTableTest, HolderLearnsTheOriginOfARevocation) {
  constexpr SessionId kOrigin = 9;
  ASSERT_TRUE(grant_lease(kWriter));
  const LeaseKey entry{.inode = key_.inode, .name = key_.name, .origin_session = kOrigin};
  table_.invalidate_keys({&entry, 1}, 0, ++index_, kOperation, now_);
  client::HeldLeases::Ticket ticket;
  const auto keys =
      std::make_shared<client::HeldLeases>(0)->record_revocations(send_heartbeat(kWriter), ticket);
  ASSERT_EQ(keys.size(), 1);
  EXPECT_EQ(keys[0].origin_session, kOrigin);
}

TEST_F(LeaseTableTest, OnlyHoldersHearOfALayoutChangeAndNobodyWaits) {
  constexpr InodeId kInode = 7;
  ASSERT_TRUE(table_.grant_lease(kReader, {kInode}, index_, now_));
  for (int count = 0; count < 5000; ++count) table_.announce_change({kInode, 0, 10, 20});
  const pb::SessionUpdate update = send_heartbeat(kReader);
  ASSERT_EQ(update.layout_hints_size(), 1024);
  EXPECT_EQ(update.layout_hints(0).ShortDebugString(), "inode: 7 begin: 10 end: 20");
  EXPECT_EQ(update.revoked_size(), 0);
  EXPECT_EQ(send_heartbeat(kReader).layout_hints_size(), 0);
  EXPECT_EQ(send_heartbeat(kWriter).layout_hints_size(), 0);
}

TEST_F(LeaseTableTest, EachChangeWaitsForExactlyItsOwnRevocation) {
  constexpr size_t kKeyCount = 100;
  client::HeldLeases leases(0);
  const auto exchange_heartbeat = [&] {
    pb::SessionHeartbeat heartbeat;
    heartbeat.set_session(kReader);
    leases.fill_heartbeat(heartbeat);
    table_.record_heartbeat(heartbeat, true, now_, [] {});
    pb::SessionUpdate update;
    table_.fill_update(heartbeat, update);
    return update;
  };
  std::mt19937_64 random(1);  // NOLINT(cert-msc*)
  std::set<InodeId> acknowledged_inodes;
  std::vector<std::pair<InodeId, client::HeldLeases::Ticket>> revocations;
  for (InodeId inode = 1; inode <= kKeyCount; ++inode) {
    const LeaseKey key{inode};
    ASSERT_TRUE(table_.grant_lease(kReader, key, index_, now_, /*is_required=*/true));
    table_.invalidate_keys({&key, 1}, kWriter, ++index_, kOperation, now_);
    table_.wait_for_revocations({&key, 1}, [&, inode] { acknowledged_inodes.insert(inode); });
    if (inode < kKeyCount && random() % 3 != 0) continue;
    client::HeldLeases::Ticket ticket;
    for (const LeaseKey& revoked : leases.record_revocations(exchange_heartbeat(), ticket)) {
      revocations.emplace_back(revoked.inode, ticket);
      ++ticket.revocation;
    }
  }
  ASSERT_EQ(revocations.size(), kKeyCount);

  std::ranges::shuffle(revocations, random);
  std::set<InodeId> completed_inodes;
  for (const auto& [inode, ticket] : revocations) {
    leases.complete_revocation(ticket);
    completed_inodes.insert(inode);
    EXPECT_EQ(exchange_heartbeat().revoked_size(), 0);
    ASSERT_EQ(acknowledged_inodes, completed_inodes);
  }
}

TEST_F(LeaseTableTest, ChangeDoesNotWaitForRevocationOfNewerValue) {
  ASSERT_TRUE(grant_lease(kReader));
  ASSERT_TRUE(grant_lease(kWriter));
  const auto first = change_key(kWriter);
  const auto second = change_key(kReader);
  send_heartbeat(kReader, 1);
  EXPECT_TRUE(*first);
  EXPECT_FALSE(*second);
  send_heartbeat(kWriter, 1);
  EXPECT_TRUE(*second);
}

TEST_F(LeaseTableTest, ChangeWaitsForRevocationOfOlderValue) {
  ASSERT_TRUE(grant_lease(kReader));
  ASSERT_TRUE(grant_lease(kWriter));
  const auto first = change_key(kWriter);
  const auto second = change_key(kReader);
  send_heartbeat(kWriter, 1);
  EXPECT_FALSE(*first || *second);
  send_heartbeat(kReader, 1);
  EXPECT_TRUE(*first && *second);
}

TEST_F(LeaseTableTest, RangeBeyondSentRevocationsDoesNotCompleteLaterOnes) {
  pb::SessionHeartbeat heartbeat;
  heartbeat.set_session(kReader);
  heartbeat.add_completed_ranges()->set_last(UINT64_MAX);
  table_.record_heartbeat(heartbeat, true, now_, [] {});
  ASSERT_TRUE(grant_lease(kReader));
  EXPECT_FALSE(*change_key(kWriter));
}

TEST_F(LeaseTableTest, EntryChangeRevokesListingOfOtherSessionsOnly) {
  const LeaseKey listing = client::make_listing_key(key_.inode);
  ASSERT_TRUE(table_.grant_lease(kReader, listing, index_, now_));
  EXPECT_TRUE(*change_key(kReader));
  EXPECT_FALSE(table_.grant_lease(kWriter, listing, index_ - 1, now_));
  const auto is_acknowledged = change_key(kWriter);
  EXPECT_EQ(client::decode_lease_keys(send_heartbeat(kReader).revoked()), std::vector{listing});
  EXPECT_FALSE(*is_acknowledged);
  send_heartbeat(kReader, 1);
  EXPECT_TRUE(*is_acknowledged);
}

TEST(HeldLeasesTest, RefusesListingThatPrecedesOwnEntryChange) {
  const auto leases = std::make_shared<client::HeldLeases>(0);
  const LeaseKey listing = client::make_listing_key(5);
  pb::MetaReply reply;
  reply.set_index(7);
  client::append_lease_key(listing, *reply.mutable_granted());
  const auto receipt = leases->make_receipt(leases->mark_request({}), reply);
  EXPECT_TRUE(receipt->accept(listing));
  leases->record_own_change({{5, "name"}}, 8);
  EXPECT_FALSE(receipt->accept(listing));
}

TEST(HeldLeasesTest, RenewalEndsALapseButNoNewTerm) {
  const auto leases = std::make_shared<client::HeldLeases>(0);
  TimePoint now(1h);
  pb::MetaReply reply;
  client::append_lease_key({5}, *reply.mutable_granted());
  const client::Lease lease =
      leases->make_receipt(leases->mark_request(now), reply)->accept({5}).value();
  leases->renew_leases(now);
  EXPECT_TRUE(leases->detect_lapse(now += 2s));
  EXPECT_EQ(leases->get_remaining(lease, now), 0s);
  EXPECT_FALSE(leases->has_ended(lease, now));
  leases->renew_leases(now);
  EXPECT_EQ(leases->get_remaining(lease, now), client::kCacheLeaseDuration);

  leases->restart(2);
  leases->renew_leases(now);
  EXPECT_EQ(leases->get_remaining(lease, now), 0s);
  EXPECT_TRUE(leases->has_ended(lease, now));
}

TEST(HeldLeasesTest, EvictionsRefuseTheirOwnKeysButFewOthersInConcurrentReply) {
  constexpr InodeId kKeyCount = 1000;
  const auto leases = std::make_shared<client::HeldLeases>(0);
  const auto mark = leases->mark_request(TimePoint(1h));
  pb::SessionUpdate update;
  update.set_first_revocation(1);
  pb::MetaReply reply;
  for (InodeId inode = 1; inode <= 2 * kKeyCount; ++inode) {
    client::append_lease_key({inode}, *reply.mutable_granted());
    if (inode <= kKeyCount) client::append_lease_key({inode}, *update.mutable_revoked());
  }
  client::HeldLeases::Ticket ticket;
  leases->record_revocations(update, ticket);

  const auto receipt = leases->make_receipt(mark, reply);
  InodeId accepted_count = 0;
  for (InodeId inode = 1; inode <= kKeyCount; ++inode) {
    EXPECT_FALSE(receipt->accept({inode})) << inode;
    accepted_count += receipt->accept({kKeyCount + inode}) ? 1 : 0;
  }
  EXPECT_GT(accepted_count, kKeyCount * 95 / 100);
}

TEST_F(LeaseTableTest, LaterRenewalDoesNotProlongWaitButCarriesRevocation) {
  ASSERT_TRUE(grant_lease(kReader));
  const auto is_acknowledged = change_key(kWriter);
  advance_time(client::kCacheLeaseDuration);
  EXPECT_EQ(send_heartbeat(kReader).revoked_size(), 1);
  EXPECT_FALSE(*is_acknowledged);
  advance_time(kLeaderLeaseDuration - client::kCacheLeaseDuration);
  EXPECT_TRUE(*is_acknowledged);
  EXPECT_EQ(send_heartbeat(kReader).revoked_size(), 1);
}

TEST_F(LeaseTableTest, OwnChangeNeedsNoRevocationAndKeepsCallerRevocable) {
  ASSERT_TRUE(grant_lease(kWriter));
  EXPECT_TRUE(*change_key(kWriter));
  EXPECT_FALSE(*change_key(kReader));
}

TEST_F(LeaseTableTest, RefusesStaleAndContendedGrants) {
  change_key(kWriter);
  EXPECT_FALSE(table_.grant_lease(kReader, key_, index_ - 1, now_, true));
  ASSERT_TRUE(grant_lease(kReader));
  change_key(kWriter);
  send_heartbeat(kReader, 1);
  EXPECT_FALSE(grant_lease(kReader));
  EXPECT_TRUE(table_.grant_lease(kReader, key_, index_, now_, true));
  advance_time(kContentionPeriod);
  EXPECT_TRUE(grant_lease(kWriter));
}

TEST_F(LeaseTableTest, NewLeaderWaitsForEveryEarlierHolder) {
  for (const SessionId session : {3, 4, 5}) table_.add_session(session, true);
  const auto is_acknowledged = change_key(kWriter);
  send_heartbeat(3);
  table_.remove_session(4);
  EXPECT_FALSE(*is_acknowledged);
  send_heartbeat(5);
  EXPECT_TRUE(*is_acknowledged);

  table_.add_session(6, true);
  const auto is_later_acknowledged = change_key(kWriter);
  advance_time(client::kCacheLeaseDuration);
  EXPECT_FALSE(*is_later_acknowledged);
  advance_time(kLeaderLeaseDuration);
  EXPECT_TRUE(*is_later_acknowledged);
}

TEST_F(LeaseTableTest, NewLeaderWaitsForAGrantThatPrecedesItsFirstRenewal) {
  table_.add_session(3, true);
  ASSERT_TRUE(grant_lease(3));
  const auto is_acknowledged = change_key(kWriter);
  EXPECT_EQ(send_heartbeat(3).revoked_size(), 1);
  EXPECT_FALSE(*is_acknowledged);
  send_heartbeat(3, 1);
  EXPECT_TRUE(*is_acknowledged);
}

TEST_F(LeaseTableTest, GrantIsRememberedUntilItHasAged) {
  ASSERT_TRUE(grant_lease(kReader));
  ASSERT_TRUE(grant_lease(kWriter));
  advance_time(client::kMaxGrantAge * 2);
  send_heartbeat(kReader);
  EXPECT_FALSE(*change_key(kWriter));
  advance_time(client::kMaxGrantAge * 2);
  send_heartbeat(kWriter);
  EXPECT_TRUE(*change_key(kReader));
}

TEST_F(LeaseTableTest, FullTableRevokesOldGrantsToMakeRoom) {
  InodeId inode = 10;
  while (table_.grant_lease(kReader, {inode}, index_, now_)) ++inode;
  EXPECT_EQ(inode - 10, LeaseTable::kMaxGrantCount);
  advance_time(50ms);
  EXPECT_TRUE(table_.grant_lease(kWriter, {inode}, index_, now_));

  // A change of an evicted key, and its retry, still wait for the holder.
  const pb::SessionUpdate update = send_heartbeat(kReader);
  ASSERT_GT(update.revoked_size(), 0);
  const LeaseKey evicted{update.revoked(0).inode()};
  bool is_acknowledged = false;
  table_.invalidate_keys({&evicted, 1}, kWriter, ++index_, kOperation, now_);
  table_.wait_for_revocations({&evicted, 1}, [&] { is_acknowledged = true; });
  EXPECT_FALSE(is_acknowledged);
  EXPECT_EQ(table_.list_revoking_keys(kOperation), std::vector{evicted});
  send_heartbeat(kReader, update.revoked_size());
  EXPECT_TRUE(is_acknowledged);
}

TEST_F(LeaseTableTest, EvictionsSpareADirectoryEntryUntilItsGrantHasExpired) {
  ASSERT_TRUE(table_.grant_lease(kReader, {key_.inode, key_.name, true}, index_, now_));
  InodeId inode = 10;
  const auto evict_all_grants = [&] {
    while (table_.grant_lease(kWriter, {inode}, index_, now_)) ++inode;
    for (size_t count = 0; count < 2 * LeaseTable::kMaxGrantCount / 1024; ++count) {
      advance_time(40ms);
      send_heartbeat(kWriter, UINT64_MAX - 1);
      while (table_.grant_lease(kWriter, {inode}, index_, now_)) ++inode;
    }
  };
  evict_all_grants();
  EXPECT_EQ(send_heartbeat(kReader).revoked_size(), 0);
  const auto is_acknowledged = change_key(kWriter);
  EXPECT_FALSE(*is_acknowledged);
  send_heartbeat(kReader, 1);
  EXPECT_TRUE(*is_acknowledged);

  ASSERT_TRUE(table_.grant_lease(kReader, {key_.inode, "other", true}, index_, now_));
  advance_time(client::kMaxGrantAge);
  evict_all_grants();
  EXPECT_EQ(send_heartbeat(kReader, 1).revoked_size(), 1);
}

TEST_F(LeaseTableTest, TwoThousandSessionsShareKeysWithoutEvictions) {
  constexpr SessionId kFirstSession = 10;
  constexpr SessionId kEndSession = kFirstSession + 2000;
  constexpr InodeId kInodeCount = 300;  // One grant for each session would overflow the table.
  for (SessionId session = kFirstSession; session < kEndSession; ++session) {
    table_.add_session(session, false);
    send_heartbeat(session);
    for (InodeId inode = 1; inode <= kInodeCount; ++inode)
      ASSERT_TRUE(table_.grant_lease(session, {inode}, index_, now_));
    ASSERT_TRUE(session % 3 != 0 || grant_lease(session));
  }
  advance_time(50ms);
  const auto is_acknowledged = change_key(kWriter);
  for (SessionId session = kFirstSession; session < kEndSession; ++session)
    ASSERT_EQ(send_heartbeat(session).revoked_size(), session % 3 == 0 ? 1 : 0);
  EXPECT_FALSE(*is_acknowledged);
  for (SessionId session = kFirstSession; session < kEndSession; ++session)
    send_heartbeat(session, 1);
  EXPECT_TRUE(*is_acknowledged);
}

TEST_F(LeaseTableTest, TwoThousandSessionsShareRecordsAndEntriesOf100000Files) {
  constexpr SessionId kFirstSession = 10;
  constexpr SessionId kEndSession = kFirstSession + 2000;
  for (SessionId session = kFirstSession; session < kEndSession; ++session) {
    table_.add_session(session, false);
    ASSERT_TRUE(grant_lease(session));
  }
  // One session of each word makes a HolderSet as large as all sessions do.
  const auto grant_keys = [&](SessionId first_session, SessionId step) {
    for (InodeId inode = 10; inode < 200'010; ++inode) {
      for (SessionId session = first_session; session < kEndSession; session += step)
        ASSERT_TRUE(table_.grant_lease(session, {inode}, index_, now_));
    }
  };
  grant_keys(kFirstSession, 48);
  advance_time(client::kMaxGrantAge * 11 / 10);
  grant_keys(kFirstSession + 1, 2000);
  advance_time(50ms);
  EXPECT_EQ(send_heartbeat(kFirstSession).revoked_size(), 0);
}

TEST_F(LeaseTableTest, NewSessionInheritsNoGrantOfAnEndedOne) {
  constexpr SessionId kSuccessor = 3;
  ASSERT_TRUE(grant_lease(kReader));
  table_.remove_session(kReader);
  table_.add_session(kSuccessor, false);
  send_heartbeat(kSuccessor);
  ASSERT_TRUE(table_.grant_lease(kSuccessor, {9}, index_, now_));
  EXPECT_TRUE(*change_key(kWriter));
}

TEST_F(LeaseTableTest, OnlyAnotherSessionsReadAfterTheMarkIsAnObservation) {
  ObservationTable& observations = table_.get_observations();
  for (const LeaseKey& read_key : {key_, client::make_all_entries_key(key_.inode)}) {
    observations.record_observation(read_key, kReader);
    const pb::ObservationMark mark = observations.get_mark();
    observations.record_observation(read_key, kWriter);
    EXPECT_FALSE(table_.may_be_observed(key_, kWriter, mark));
    observations.record_observation(read_key, kReader);
    observations.record_observation(read_key, kWriter);
    EXPECT_TRUE(table_.may_be_observed(key_, kWriter, mark));
  }
  EXPECT_TRUE(table_.may_be_observed({99}, kWriter, ObservationTable().get_mark()));
}

TEST_F(LeaseTableTest, LeaseIsAnObservationUntilItsRevocationHasCompleted) {
  const auto get_mark = [&] { return table_.get_observations().get_mark(); };
  uint64_t revocation_count = 0;
  for (const LeaseKey& leased_key : {key_, client::make_listing_key(key_.inode)}) {
    ASSERT_TRUE(table_.grant_lease(kReader, leased_key, index_, now_, /*is_required=*/true));
    EXPECT_FALSE(table_.may_be_observed(key_, kReader, get_mark()));
    EXPECT_TRUE(table_.may_be_observed(key_, kWriter, get_mark()));
    change_key(kWriter);
    const pb::ObservationMark mark = get_mark();
    EXPECT_TRUE(table_.may_be_observed(key_, kWriter, mark));
    send_heartbeat(kReader, ++revocation_count);
    EXPECT_TRUE(table_.may_be_observed(key_, kWriter, mark));
    EXPECT_FALSE(table_.may_be_observed(key_, kWriter, get_mark()));
  }
}

TEST_F(LeaseTableTest, ForgottenLeasesAreObservations) {
  ASSERT_TRUE(grant_lease(kReader));
  pb::ObservationMark mark = table_.get_observations().get_mark();
  for (int count = 0; count < 2; ++count) advance_time(2 * client::kMaxGrantAge);
  EXPECT_TRUE(table_.may_be_observed(key_, kWriter, mark));

  constexpr SessionId kEarlierHolder = 3;
  table_.add_session(kEarlierHolder, /*may_hold_earlier_leases=*/true);
  mark = table_.get_observations().get_mark();
  EXPECT_TRUE(table_.may_be_observed(key_, kWriter, mark));
  send_heartbeat(kEarlierHolder);
  EXPECT_TRUE(table_.may_be_observed(key_, kWriter, mark));
  EXPECT_FALSE(table_.may_be_observed(key_, kWriter, table_.get_observations().get_mark()));
}

/// A leader and its clients, whose messages are delayed, reordered and lost. A key's value is the
/// log index of its last change.
class CoherenceSimulation {
 public:
  CoherenceSimulation(uint64_t seed, size_t min_round_size)
      : random_(seed), min_round_size_(min_round_size) {
    for (SessionId session = 0; session < clients_.size(); ++session) {
      table_.add_session(session + 1, false);
      clients_[session].session = session + 1;
    }
  }

  /// Returns the number of cache hits, each of which is checked.
  int run_steps(int step_count) {
    int hit_count = 0;
    for (int step = 0; step < step_count; ++step) {
      Client& client = clients_[random_() % clients_.size()];
      const InodeId inode = 1 + random_() % 4;
      const uint64_t action = random_() % 100;
      if (action < 10) send_heartbeat(client);
      if (action >= 10 && action < 25) send_request(client, inode, action < 13);
      if (action >= 25 && action < 95) deliver_message();
      if (action >= 95) table_.tick(now_ += (random_() % 100 == 0 ? 2s : 40ms));
      const auto cached = client.cache.find(inode);
      if (cached != client.cache.end() &&
          client.leases->get_remaining(cached->second.second, now_) > 0s) {
        EXPECT_GE(cached->second.first, acknowledged_[inode]) << "at step " << step;
        ++hit_count;
      }
    }
    return hit_count;
  }

 private:
  struct Client {
    SessionId session = 0;
    std::shared_ptr<client::HeldLeases> leases = std::make_shared<client::HeldLeases>(0);
    std::map<InodeId, std::pair<uint64_t, client::Lease>> cache;
  };

  void send_message(LeaseTable::Task task) { messages_.push_back(std::move(task)); }

  void deliver_message() {
    if (messages_.empty()) return;
    std::swap(messages_[random_() % messages_.size()], messages_.back());
    LeaseTable::Task task = std::move(messages_.back());
    messages_.pop_back();
    if (random_() % 20 != 0) task();
  }

  void send_heartbeat(Client& client) {
    pb::SessionHeartbeat heartbeat;
    heartbeat.set_session(client.session);
    client.leases->fill_heartbeat(heartbeat);
    send_message([this, &client, heartbeat, send_time = now_] {
      table_.record_heartbeat(heartbeat, true, now_, [this, &client, heartbeat, send_time] {
        // A long hold renews again when it ends.
        const TimePoint start_time = client.session % 2 == 0 ? now_ : send_time;
        table_.renew_leases(client.session, start_time);
        pb::SessionUpdate update;
        table_.fill_update(heartbeat, update);
        send_message(
            [this, &client, update, start_time] { apply_update(client, update, start_time); });
      });
    });
  }

  void apply_update(Client& client, const pb::SessionUpdate& update, TimePoint start_time) {
    client::HeldLeases::Ticket ticket;
    const std::vector<LeaseKey> keys = client.leases->record_revocations(update, ticket);
    for (const LeaseKey& key : keys) {
      client.cache.erase(key.inode);
      client.leases->complete_revocation(ticket);
      ++ticket.revocation;
    }
    client.leases->detect_lapse(now_);
    client.leases->renew_leases(start_time);
  }

  void send_request(Client& client, InodeId inode, bool is_change) {
    send_message([=, this, &client, mark = client.leases->mark_request(now_)] {
      const std::vector<LeaseKey> keys{{inode}};
      if (is_change) {
        values_[inode] = ++index_;
        table_.invalidate_keys(keys, client.session, index_, kOperation, now_);
      }
      // The grant happens some time after the snapshot was read.
      send_message([=, this, &client, index = index_, value = values_[inode]] {
        pb::MetaReply reply;
        reply.set_index(index);
        if (table_.grant_lease(client.session, keys[0], index, now_, random_() % 2 == 0)) {
          client::append_lease_keys(keys, *reply.mutable_granted());
        }
        LeaseTable::Task receive_reply = [=, this, &client] {
          if (is_change) {
            client.leases->record_own_change(keys, index);
            client.cache.erase(inode);
            acknowledged_[inode] = std::max(acknowledged_[inode], value);
          }
          const auto lease = client.leases->make_receipt(mark, reply)->accept(keys[0]);
          if (lease) client.cache[inode] = {value, *lease};
        };
        if (!is_change) return send_message(std::move(receive_reply));
        table_.wait_for_revocations(keys, std::move(receive_reply));
      });
    });
  }

  std::mt19937_64 random_;
  size_t min_round_size_;
  TimePoint now_{1h};
  uint64_t index_ = 0;
  std::vector<LeaseTable::Task> messages_;
  LeaseTable table_{now_, [this](LeaseTable::Task task) { send_message(std::move(task)); },
                    min_round_size_};
  std::array<Client, 3> clients_;
  std::map<InodeId, uint64_t> values_;
  std::map<InodeId, uint64_t> acknowledged_;
};

TEST(CacheCoherenceTest, NoCacheServesValueOlderThanAcknowledgedChange) {
  int hit_count = 0;
  int round_hit_count = 0;
  for (uint64_t seed = 1; seed <= 50 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    hit_count += CoherenceSimulation(seed, kMinRoundSize).run_steps(20'000);
    round_hit_count += CoherenceSimulation(seed, /*min_round_size=*/1).run_steps(20'000);
  }
  EXPECT_GT(hit_count, 50'000);
  EXPECT_GT(round_hit_count, 50'000);
}

}  // namespace
}  // namespace exnode::meta
