#include "meta/recovery/recovery_check.h"

#include <gmock/gmock.h>

#include "raft/core/configuration.h"

namespace exnode::meta {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Node 2 is one of the five voters of shard 0.
class RecoveryCheckTest : public testing::Test {
 protected:
  RecoveryCheckTest() {
    raft::GroupStatus& status = survey.replicas[0] = {.term = 4, .last_index = 90, .last_term = 4};
    for (NodeId node = 1; node <= 5; ++node) status.members.push_back({node, true});
  }

  /// Adds a peer whose replica equals that of node 2.
  pb::NodeStatus::Replica& add_peer(NodeId node) {
    return *survey.peers[node].add_replicas() = describe_replica(node, 0, survey.replicas[0]);
  }

  std::string get_refusal() const {
    const Status status = check_recovery(survey, 0);
    return status ? "" : status.error().message;
  }

  RecoverySurvey survey{2};
};

TEST_F(RecoveryCheckTest, CountsOnlyVotersWithTheirReplicasTowardAMajority) {
  survey.peers[1] = {};
  add_peer(3);
  auto& replica = add_peer(4);
  EXPECT_THAT(get_refusal(), HasSubstr("3 of its 5 voters"));
  replica.set_is_voter(false);
  EXPECT_EQ(get_refusal(), "");
}

TEST_F(RecoveryCheckTest, RefusesAShardThatHasMovedToALeaderOutsideItsConfiguration) {
  add_peer(9).set_is_leader(true);
  EXPECT_THAT(get_refusal(), HasSubstr("leads it"));
}

TEST_F(RecoveryCheckTest, ComparesLogsByTermAndThenByIndex) {
  auto& replica = add_peer(3);
  replica.set_last_index(91);
  EXPECT_THAT(get_refusal(), HasSubstr("newer replica"));
  replica.set_last_term(3);
  EXPECT_EQ(get_refusal(), "");
  replica.set_last_term(5);
  replica.set_last_index(80);
  EXPECT_THAT(get_refusal(), HasSubstr("newer replica"));
  replica.set_is_superseded(true);
  EXPECT_EQ(get_refusal(), "");
}

TEST_F(RecoveryCheckTest, NeverAdvisesARestoredReplicaAndIgnoresARestoredMajority) {
  for (const NodeId node : {3, 4, 5}) {
    auto& replica = add_peer(node);
    replica.set_is_voter(false);
    replica.set_last_term(5);
    if (node == 5) break;
    EXPECT_THAT(get_refusal(), HasSubstr("may run on an old copy"));
  }
  EXPECT_EQ(get_refusal(), "");
  EXPECT_TRUE(check_own_vote(survey, 0));
  survey.replicas[0].members[1].is_voter = false;
  EXPECT_FALSE(check_own_vote(survey, 0));
}

TEST_F(RecoveryCheckTest, LowerNodeIdWinsAmongEqualPendingRecoveries) {
  add_peer(3).set_is_recovery_pending(true);
  EXPECT_EQ(get_refusal(), "");
  survey.peers.clear();
  add_peer(1).set_is_recovery_pending(true);
  EXPECT_THAT(get_refusal(), HasSubstr("is recovering shard 0 too"));
}

TEST_F(RecoveryCheckTest, RefusesAShardThatWasRecoveredElsewhere) {
  add_peer(3).set_term(uint64_t{1} << raft::kRecoveryEpochShift);
  EXPECT_THAT(get_refusal(), HasSubstr("already recovered"));
}

TEST_F(RecoveryCheckTest, SelectsAllShardsOnlyIfTheirVotersAreEqual) {
  survey.replicas[7] = survey.replicas[0];
  EXPECT_THAT(select_default_shards(survey).value(), ElementsAre(0, 7));
  survey.replicas[7].members.back().node = 6;
  EXPECT_THAT(select_default_shards(survey).error().message, HasSubstr("--shards 7: "));
}

}  // namespace
}  // namespace exnode::meta
