// Exact schedules that random faults rarely reach. Most are defects that other Raft libraries have
// shipped; journal/raft-core.md lists them.
#include <gmock/gmock.h>

#include "scripted_group.h"

namespace exnode::raft {
namespace {

using testing::IsEmpty;

using LeaderCommitTest = ScriptedGroup;

TEST_F(LeaderCommitTest, DoesNotCommitAnOldTermEntryByCounting) {
  create_led_group();
  ASSERT_EQ(append_command(1), 3U);
  sync_node(1);
  drop_messages();
  ASSERT_TRUE(elect_leader(2, {3}));  // Node 2 has another entry 3, of term 3.
  ASSERT_TRUE(elect_leader(1, {3}));
  ASSERT_EQ(get_replica(1).get_term(), 4U);
  tick_node(1);
  deliver_messages(1, 3);  // Rejected: node 3 lacks entry 3.
  deliver_messages(3, 1);
  deliver_messages(1, 3);
  deliver_messages(3, 1);
  get_replica(3).handle_message(1, take_messages(1, 3).at(0));  // Entry 3, but not the no-op.
  sync_node(3);
  deliver_messages(3, 1);
  ASSERT_EQ(get_replica(1).get_status().members.at(2).match_index, 3U);
  EXPECT_EQ(get_replica(1).get_commit_index(), 2U);
  ASSERT_TRUE(elect_leader(2, {3}));
  replicate_log(2, {1, 3});
  EXPECT_EQ(get_log(1).get_term(3), 3U);  // It was right not to commit.
}

TEST_F(LeaderCommitTest, NoOpCommitsInheritedEntriesWithoutAProposal) {
  create_led_group();
  append_command(1);
  start_write(1);
  deliver_messages(1, 2);
  sync_node(2);
  drop_messages();
  ASSERT_TRUE(elect_leader(2, {3}));
  replicate_log(2, {3});
  EXPECT_EQ(get_replica(3).get_commit_index(), 4U);
}

TEST_F(LeaderCommitTest, CommitsWhileTheLeaderStaysAheadOfItsFollowers) {
  create_led_group();
  const Index first = append_command(1);
  sync_node(1);
  deliver_messages(1, 2);
  sync_node(2);
  append_command(1);
  sync_node(1);
  deliver_messages(2, 1);
  EXPECT_EQ(get_replica(1).get_commit_index(), first);
}

TEST_F(LeaderCommitTest, DoesNotCountItsOwnUnfinishedWrite) {
  create_led_group();
  const Index index = append_command(1);
  start_write(1);
  for (const NodeId follower : {2, 3}) {
    EXPECT_LT(get_replica(1).get_commit_index(), index);
    deliver_messages(1, follower);
    sync_node(follower);
    deliver_messages(follower, 1);
  }
  EXPECT_EQ(get_replica(1).get_commit_index(), index);
  EXPECT_LT(get_replica(1).get_applicable_index(), index);
}

/// Node 2 has the uncommitted entries 3 and 4 of term 2.
class StaleSuffixTest : public ScriptedGroup {
 protected:
  StaleSuffixTest() {
    create_led_group();
    get_replica(2).handle_message(1, make_append(2, 2, 2, {2, 2}));
    sync_node(2);
    drop_messages();
  }
};

TEST_F(StaleSuffixTest, HeartbeatNeitherCommitsNorAcknowledgesIt) {
  get_replica(2).handle_message(3, make_append(3, 2, 2, {}, 4));
  sync_node(2);
  EXPECT_EQ(get_replica(2).get_commit_index(), 2U);
  EXPECT_EQ(take_acknowledged_index(2, 3), 2U);
}

TEST_F(StaleSuffixTest, ReplacementIsAcknowledgedOnlyAfterItsOwnWrite) {
  get_replica(2).handle_message(3, make_append(3, 2, 2, {}));
  sync_node(2);
  get_replica(2).handle_message(3, make_append(3, 2, 2, {3}));
  get_replica(2).handle_message(3, make_append(3, 3, 3, {}));
  EXPECT_EQ(take_acknowledged_index(2, 3), 2U);
  sync_node(2);
  EXPECT_EQ(take_acknowledged_index(2, 3), 3U);
  restart_node(2);
  EXPECT_EQ(get_log(2).get_last_index(), 3U);
  EXPECT_EQ(get_log(2).get_last_term(), 3U);
}

TEST_F(StaleSuffixTest, DelayedShorterAppendRemovesNothing) {
  get_replica(2).handle_message(1, make_append(2, 2, 2, {2}));
  EXPECT_EQ(get_log(2).get_last_index(), 4U);
}

TEST_F(StaleSuffixTest, NothingIsAppliedOrAcknowledgedBeforeTheNewTermIsDurable) {
  get_replica(2).handle_message(3, make_append(3, 4, 2, {}, 4));
  EXPECT_EQ(take_acknowledged_index(2, 3), 0U);
  EXPECT_EQ(get_replica(2).get_applicable_index(), 0U);
  sync_node(2);
  EXPECT_EQ(get_replica(2).get_applicable_index(), 4U);
}

using FollowerTest = ScriptedGroup;

TEST_F(FollowerTest, CommitIndexNeverMovesBackWhileStorageLags) {
  create_led_group();
  get_replica(2).handle_message(1, make_append(2, 2, 2, {2, 2}, 4));
  get_replica(2).handle_message(1, make_append(2, 2, 2, {}, 3));
  EXPECT_EQ(get_replica(2).get_commit_index(), 4U);
  EXPECT_EQ(get_replica(2).get_applicable_index(), 2U);
}

TEST_F(FollowerTest, WriteThatOutlastsItsTermAcknowledgesNothing) {
  create_led_group();
  get_replica(2).handle_message(1, make_append(2, 2, 2, {2}));
  start_write(2);
  get_replica(2).handle_message(3, make_append(3, 2, 2, {3}));
  finish_write(2);
  EXPECT_THAT(take_messages(2, 1), IsEmpty());
  EXPECT_EQ(take_acknowledged_index(2, 3), 0U);
  EXPECT_EQ(get_log(2).get_durable_index(), 2U);
}

using ElectionTest = ScriptedGroup;

TEST_F(ElectionTest, RequestsVotesOnlyOnceItsTermAndEntriesAreDurable) {
  create_led_group();
  get_replica(2).handle_message(1, make_append(2, 2, 2, {2}));
  start_write(2);
  advance_time(1s);
  tick_node(2);
  deliver_messages(2, 3);
  deliver_messages(3, 2);
  ASSERT_EQ(get_replica(2).get_role(), Role::kCandidate);
  finish_write(2);
  EXPECT_THAT(take_messages(2, 3), IsEmpty());
  sync_node(2);
  EXPECT_EQ(take_messages(2, 3).at(0).type(), Message::VOTE);
}

TEST_F(ElectionTest, VoteIsSentOnceDurableAndSurvivesARestart) {
  create_group(3);
  Message request = make_append(2, 1, 1, {});
  request.set_type(Message::VOTE);
  get_replica(3).handle_message(1, request);
  EXPECT_THAT(take_messages(3, 1), IsEmpty());
  sync_node(3);
  EXPECT_EQ(take_messages(3, 1).at(0).type(), Message::VOTE_GRANTED);
  restart_node(3);
  advance_time(1s);
  get_replica(3).handle_message(2, request);
  sync_node(3);
  EXPECT_THAT(take_messages(3, 2), IsEmpty());
}

TEST_F(ElectionTest, NewIdentityCountsForNeitherVotesNorCommits) {
  create_led_group();
  get_replica(2).renew_incarnation();
  const Index index = append_command(1);
  advance_time(1ms);
  exchange_messages(1, {2});
  ASSERT_GE(get_log(2).get_durable_index(), index);
  EXPECT_LT(get_replica(1).get_commit_index(), index);
  EXPECT_FALSE(elect_leader(1, {2}));
}

TEST_F(ElectionTest, VoteOfANewIdentityDoesNotElect) {
  create_led_group();
  get_replica(2).renew_incarnation();
  EXPECT_FALSE(elect_leader(3, {2}));
  restart_node(1);
  EXPECT_TRUE(elect_leader(3, {1}));
}

using TermNonceTest = ScriptedGroup;

TEST_F(TermNonceTest, CommittedEntryOfAnotherHistoryIsRefused) {
  create_led_group();
  sync_node(2);
  restart_node(2);
  restart_node(3, /*applied_index=*/2);
  get_replica(3).truncate_prefix(2);
  sync_node(3);
  restart_node(3, /*applied_index=*/2);
  Message append = make_append(3, 2, 2, {2});
  append.set_log_term_nonce(get_log(1).get_term_nonce(2) ^ 1);
  for (const NodeId follower : {2, 3}) {
    get_replica(follower).handle_message(1, append);
    EXPECT_TRUE(get_replica(follower).is_excluded());
    EXPECT_EQ(get_log(follower).get_last_index(), 2U);
  }
}

TEST_F(TermNonceTest, UncommittedEntriesOfAnotherHistoryAreReplaced) {
  create_led_group();
  Message first = make_append(3, 2, 2, {3, 3, 3});
  first.mutable_entries(0)->set_term_nonce(7);
  get_replica(2).handle_message(1, first);
  Message probe = make_append(4, 5, 3, {});
  probe.set_log_term_nonce(8);
  get_replica(2).handle_message(3, probe);
  const Message response = take_messages(2, 3).at(0);
  EXPECT_EQ(response.type(), Message::APPEND_REJECTED);
  EXPECT_EQ(response.index(), 2U);
  Message second = make_append(4, 2, 2, {3});
  second.mutable_entries(0)->set_term_nonce(8);
  get_replica(2).handle_message(3, second);
  EXPECT_EQ(get_log(2).get_last_index(), 3U);
  EXPECT_EQ(get_log(2).get_term_nonce(3), 8U);
}

using LeaseTest = ScriptedGroup;

TEST_F(LeaseTest, RestartedFollowerStillUpholdsIt) {
  create_led_group();
  advance_time(1s);
  replicate_log(1, {2});
  restart_node(2);
  advance_time(400ms);
  ASSERT_GT(get_replica(1).get_lease_expiry(), get_time());
  tick_node(3);
  ASSERT_EQ(deliver_messages(3, 2), 1U);
  EXPECT_THAT(take_messages(2, 3), IsEmpty());
  Message request = make_append(3, 2, 2, {});
  request.set_type(Message::VOTE);
  get_replica(2).handle_message(3, request);
  EXPECT_EQ(get_replica(2).get_term(), 2U);
}

TEST_F(LeaseTest, DelayedResponseExtendsNeitherLeaseNorRead) {
  create_led_group();
  tick_node(1);
  deliver_messages(1, 2);
  advance_time(1s);
  const uint64_t round = get_replica(1).request_read_round();
  get_replica(1).flush_appends();
  deliver_messages(2, 1);
  EXPECT_LT(get_replica(1).get_lease_expiry(), get_time());
  EXPECT_LT(get_replica(1).get_confirmed_read_round(), round);
  exchange_messages(1, {2});
  EXPECT_GT(get_replica(1).get_lease_expiry(), get_time());
  EXPECT_EQ(get_replica(1).get_confirmed_read_round(), round);
}

TEST_F(LeaseTest, EndsForGoodWhenATransferStarts) {
  create_led_group();
  get_replica(1).set_applied_index(2);
  get_replica(1).start_transfer(2);
  EXPECT_LT(get_replica(1).get_lease_expiry(), get_time());
  EXPECT_EQ(take_messages(1, 2).back().type(), Message::TIMEOUT_NOW);
  EXPECT_FALSE(get_replica(1).is_leader());  // The message may still be delivered at any time.
}

using SnapshotTest = ScriptedGroup;

TEST_F(SnapshotTest, NoCampaignOrAcknowledgementDuringAnInstall) {
  create_led_group();
  get_replica(2).handle_message(1, make_snapshot(2, 9, 2));
  EXPECT_EQ(get_replica(2).get_installable_snapshot(), nullptr);
  sync_node(2);
  ASSERT_NE(get_replica(2).get_installable_snapshot(), nullptr);
  get_replica(2).handle_message(1, make_append(2, 9, 2, {2}, 10));
  sync_node(2);
  EXPECT_EQ(take_acknowledged_index(2, 1), 2U);
  advance_time(5s);
  tick_node(2);
  EXPECT_THAT(take_messages(2, 3), IsEmpty());
}

TEST_F(SnapshotTest, InstallThatOutlastsItsTermAnswersOnlyTheNewLeader) {
  create_led_group();
  get_replica(2).handle_message(1, make_snapshot(2, 9, 2));
  sync_node(2);
  get_replica(2).handle_message(3, make_append(3, 9, 2, {}));
  get_replica(2).finish_snapshot_install();
  sync_node(2);
  get_replica(2).handle_message(3, make_append(3, 9, 2, {}));
  EXPECT_THAT(take_messages(2, 1), IsEmpty());
  EXPECT_EQ(take_acknowledged_index(2, 3), 9U);
}

TEST_F(SnapshotTest, ReplacesALocalEntryOfAHigherTerm) {
  create_led_group();
  get_replica(2).handle_message(3, make_append(3, 2, 2, {3, 3, 3}));
  get_replica(2).handle_message(1, make_snapshot(4, 4, 2));
  sync_node(2);
  ASSERT_NE(get_replica(2).get_installable_snapshot(), nullptr);
  get_replica(2).finish_snapshot_install();
  sync_node(2);
  restart_node(2, 4);
  EXPECT_EQ(get_log(2).get_last_index(), 4U);
  EXPECT_EQ(get_log(2).get_last_term(), 2U);
}

TEST_F(SnapshotTest, DelayedSnapshotKeepsAcknowledgedEntries) {
  create_led_group();
  get_replica(2).handle_message(1, make_append(2, 2, 2, {2, 2, 2}));
  sync_node(2);
  get_replica(2).handle_message(1, make_snapshot(2, 4, 2));
  EXPECT_FALSE(get_replica(2).has_pending_snapshot());
  EXPECT_EQ(get_log(2).get_last_index(), 5U);
}

TEST_F(SnapshotTest, RecoveryFollowsTheStoreAfterACrashDuringAnInstall) {
  create_led_group();
  get_replica(2).handle_message(1, make_snapshot(2, 9, 2));
  sync_node(2);
  restart_node(2, 1);
  EXPECT_EQ(get_log(2).get_last_index(), 2U);
  EXPECT_FALSE(get_replica(2).has_pending_snapshot());
  restart_node(2, 9);
  EXPECT_EQ(get_log(2).get_base_index(), 9U);
  EXPECT_TRUE(get_replica(2).is_own_voter());
}

using MembershipTest = ScriptedGroup;

TEST_F(MembershipTest, UncommittedChangeRollsBackAfterTruncationAndRestart) {
  create_led_group();
  ASSERT_TRUE(get_replica(1).change_membership(MembershipChange::kRemove, 3));
  sync_node(1);
  get_replica(1).set_applied_index(2);
  get_replica(1).truncate_prefix(2);
  sync_node(1);
  restart_node(1, 2);
  ASSERT_EQ(get_log(1).get_configuration().members_size(), 2);
  EXPECT_EQ(get_log(1).describe_prefix(2).configuration().members_size(), 3);
  ASSERT_TRUE(elect_leader(2, {3}));
  replicate_log(2, {1, 3});
  EXPECT_EQ(get_log(1).get_configuration().members_size(), 3);
}

TEST_F(MembershipTest, ChangeWaitsForTheNoOpAndForThePreviousChange) {
  create_led_group();
  ASSERT_TRUE(elect_leader(2, {3}));
  Replica& leader = get_replica(2);
  EXPECT_FALSE(leader.change_membership(MembershipChange::kAddLearner, 4));
  replicate_log(2, {3});
  EXPECT_TRUE(leader.change_membership(MembershipChange::kAddLearner, 4));
  EXPECT_FALSE(leader.change_membership(MembershipChange::kAddLearner, 5));
}

TEST_F(MembershipTest, RefusesARemovalThatWouldLeaveNoReachableMajority) {
  create_led_group();
  advance_time(1s);
  replicate_log(1, {2});
  EXPECT_FALSE(get_replica(1).change_membership(MembershipChange::kRemove, 2));
  EXPECT_TRUE(get_replica(1).change_membership(MembershipChange::kRemove, 3));
}

TEST_F(MembershipTest, ReplicaThatAloneKnowsOfItsDemotionCanStillLead) {
  create_led_group(2);
  Message append = make_append(2, 2, 2, {2});
  Configuration& configuration = *append.mutable_entries(0)->mutable_configuration();
  configuration = get_log(1).get_configuration();
  set_member(configuration, 2, pb::RaftMember::JOINING);
  get_replica(2).handle_message(1, append);
  sync_node(2);
  restart_node(1);
  EXPECT_FALSE(elect_leader(1, {2}));
  EXPECT_TRUE(elect_leader(2, {1}));
}

TEST_F(MembershipTest, SurvivorRefusesAGroupThatWasRecoveredWithoutIt) {
  create_led_group();
  const Term term = Term{1} << kRecoveryEpochShift;
  get_replica(2).handle_message(3, make_append(term, 1, 1, {term}, 2));
  EXPECT_EQ(get_replica(2).get_term(), 2U);
  EXPECT_EQ(get_log(2).get_term(2), 2U);
}

using TermEndTest = ScriptedGroup;

TEST_F(TermEndTest, SnapshotKeepsTheEndsOfEarlierTerms) {
  create_led_group();
  get_replica(2).handle_message(1, make_append(9, 2, 2, {2, 5, 5, 9, 9, 9}, 8));
  sync_node(2);
  get_replica(2).set_applied_index(8);
  get_replica(2).truncate_prefix(5);
  Message message = make_snapshot(9, 8, 9);
  *message.mutable_snapshot() = get_log(2).describe_prefix(8);
  get_replica(3).handle_message(2, message);
  sync_node(3);
  get_replica(3).finish_snapshot_install();
  sync_node(3);
  restart_node(3, 8);
  EXPECT_EQ(get_log(3).find_possible_match(8, 2), 3U);
  EXPECT_EQ(get_log(3).find_possible_match(8, 8), 5U);
}

/// Node 2 restarts with the committed entries 3 and 4, of which only entry 3 is confirmed.
class UnconfirmedEntryTest : public ScriptedGroup {
 protected:
  void SetUp() override {
    create_led_group();
    Message append = make_append(2, 2, 2, {2, 2}, 4);
    append.set_unconfirmed_count(1);
    get_replica(2).handle_message(1, append);
    sync_node(2);
    restart_node(2, 4);
  }

  Message send_append(const Message& append) {
    get_replica(2).handle_message(3, append);
    return take_messages(2, 3).at(0);
  }
};

TEST_F(UnconfirmedEntryTest, ReplicaKeepsItsVoteAndTakesTheLeadersSnapshot) {
  EXPECT_EQ(send_append(make_append(7, 4, 7, {})).index(), 3U);
  const Message response = send_append(make_append(7, 3, 2, {7}));
  EXPECT_TRUE(response.needs_snapshot());
  EXPECT_EQ(response.index(), 3U);
  get_replica(2).handle_message(3, make_snapshot(7, 4, 7));
  sync_node(2);
  ASSERT_NE(get_replica(2).get_installable_snapshot(), nullptr);
  get_replica(2).finish_snapshot_install();
  sync_node(2);
  restart_node(2, 4);
  EXPECT_EQ(get_log(2).get_last_entry(), (EntryId{7, 4}));
  EXPECT_TRUE(get_replica(2).is_own_voter());
}

TEST_F(UnconfirmedEntryTest, LogRetainsTheEntry) {
  EXPECT_EQ(get_replica(2).get_retention_limit(), 3U);
}

TEST_F(UnconfirmedEntryTest, ReplicaRefusesALeaderWithoutTheConfirmedEntry) {
  get_replica(2).handle_message(3, make_append(7, 2, 2, {7}));
  EXPECT_TRUE(get_replica(2).is_excluded());
}

}  // namespace
}  // namespace exnode::raft
