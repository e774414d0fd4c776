#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <set>

#include "support/raft_host_cluster.h"

namespace exnode::raft {
namespace {

namespace fs = std::filesystem;

class HostTest : public testing::Test, public HostCluster {
 protected:
  HostTest() {
    tuning.log_file_bytes = 64 * kKiB;
    tuning.retained_log_file_count = 4;
    tuning.entry_cache_bytes = 16 * kKiB;
    tuning.rebalance_interval = {};
  }

  void start_cluster(NodeId node_count, GroupId group_count = 1) {
    bootstrap(node_count, group_count);
    for (NodeId node = 1; node <= node_count; ++node) ASSERT_TRUE(start_node(node));
  }

  /// Commits a unique command, which a retry may apply twice.
  void commit_command(GroupId group = 0, size_t padding_size = 0) {
    const std::string command = fmt::format("<{}{:.>{}}", ++command_count_, '>', padding_size + 1);
    ASSERT_TRUE(poll_until([&] { return propose(*get_leader_group(group), command).has_value(); }));
    acknowledged_[group].push_back(command);
  }

  bool has_all_commands(NodeId node, GroupId group = 0) {
    const auto machine = get_node(node).find_machine(group);
    const std::string contents = machine ? machine->get_contents() : "";
    size_t offset = 0;
    for (const std::string& command : acknowledged_[group]) offset = contents.find(command, offset);
    return offset != std::string::npos;
  }

  bool wait_for_commands(NodeId node, GroupId group = 0) {
    return poll_until([&] { return has_all_commands(node, group); });
  }

  bool wait_for_voters(size_t voter_count, GroupId group = 0) {
    return poll_until([&] {
      const GroupStatus status = get_leader_group(group)->get_status();
      return status.commit_index == status.last_index && status.members.size() == voter_count &&
             std::ranges::all_of(status.members, [&](const MemberStatus& member) {
               return member.is_voter && member.match_index == status.last_index;
             });
    });
  }

  /// Commits until no running node's log starts at or before the current last index.
  void expire_log(const std::vector<NodeId>& nodes, GroupId group = 0) {
    const Index last_index = get_leader_group(group)->get_status().last_index;
    ASSERT_TRUE(poll_until([&] {
      commit_command(group, 20 * kKiB);
      return std::ranges::all_of(nodes, [&](NodeId node) {
        return get_node(node).host->find_group(group)->get_status().first_index > last_index + 1;
      });
    }));
  }

  bool change_membership(MembershipChange change, NodeId node, GroupId group = 0) {
    return poll_until([&] {
      return wait_for_completion([&](Completion done) {
               get_leader_group(group)->change_membership(change, node, std::move(done));
             })
          .has_value();
    });
  }

 private:
  int command_count_ = 0;
  std::map<GroupId, std::vector<std::string>> acknowledged_;
};

TEST_F(HostTest, ReplicatesEveryGroupAndSurvivesAFullRestart) {
  start_cluster(3, 8);
  for (GroupId group = 0; group < 8; ++group) commit_command(group);
  for (NodeId node = 1; node <= 3; ++node) stop_node(node);
  for (NodeId node = 1; node <= 3; ++node) ASSERT_TRUE(start_node(node));
  for (GroupId group = 0; group < 8; ++group) {
    commit_command(group);
    for (NodeId node = 1; node <= 3; ++node) EXPECT_TRUE(wait_for_commands(node, group));
  }
}

TEST_F(HostTest, OnlyTheLeaderAcceptsValidRequests) {
  start_cluster(3);
  commit_command();
  const NodeId leader_id = wait_for_leader(0);
  const auto leader = get_node(leader_id).host->find_group(0);
  const auto follower = get_node(leader_id % 3 + 1).host->find_group(0);
  const auto confirm = [](Group& group) {
    return wait_for_completion([&](Completion done) { group.confirm_leadership(std::move(done)); });
  };
  EXPECT_TRUE(confirm(*leader));
  EXPECT_EQ(confirm(*follower).error().code, ErrorCode::kNotLeader);
  EXPECT_EQ(propose(*follower, "a").error().code, ErrorCode::kNotLeader);
  EXPECT_FALSE(follower->get_lease_expiry());
  EXPECT_TRUE(poll_until([&] { return follower->get_leader_hint() == leader_id; }));
  EXPECT_EQ(propose(*leader, "a", 1).error().code, ErrorCode::kNotLeader);
  EXPECT_EQ(propose(*leader, "").error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(propose(*leader, std::string(kMaxCommandSize + 1, 'a')).error().code,
            ErrorCode::kInvalidArgument);
  // Under a sanitizer, copying this command can outlast the election timeout.
  EXPECT_TRUE(poll_until([&] {
    return propose(*get_leader_group(0), std::string(kMaxCommandSize, 'a')).has_value();
  }));
  stop_node(leader_id);
  EXPECT_EQ(propose(*leader, "a").error().code, ErrorCode::kNotLeader);
  EXPECT_FALSE(leader->get_lease_expiry());
}

TEST_F(HostTest, ConcurrentProposalsLearnTheirOwnIndexes) {
  start_cluster(3);
  const auto leader = get_leader_group(0);
  std::vector<std::future<std::vector<Index>>> writers(4);
  for (auto& writer : writers) {
    writer = std::async(std::launch::async, [&] {
      std::vector<Index> indexes(50);
      for (Index& index : indexes) index = propose(*leader, "x").value_or(0);
      return indexes;
    });
  }
  std::set<Index> all_indexes;
  for (auto& writer : writers) {
    const std::vector<Index> indexes = writer.get();
    EXPECT_TRUE(std::ranges::is_sorted(indexes));
    all_indexes.insert(indexes.begin(), indexes.end());
  }
  EXPECT_EQ(all_indexes.size(), 200U);
}

TEST_F(HostTest, FailsOverWhenTheLeaderDisappears) {
  start_cluster(3);
  commit_command();
  const NodeId old_leader = wait_for_leader(0);
  get_node(old_leader).disconnect();
  ASSERT_TRUE(poll_until([&] { return find_leader(0) != 0 && find_leader(0) != old_leader; }));
  commit_command();
  EXPECT_TRUE(wait_for_commands(wait_for_leader(0)));
}

TEST_F(HostTest, StopHandsOverLeadership) {
  tuning.election_timeout = 10min;  // Only a transfer can elect the second leader.
  tuning.quorum_timeout = 20min;
  start_cluster(3);
  ASSERT_TRUE(wait_for_voters(3));
  stop_node(wait_for_leader(0));
  commit_command();
}

TEST_F(HostTest, TransfersLeadershipOnRequest) {
  start_cluster(3);
  ASSERT_TRUE(wait_for_voters(3));
  const NodeId target = wait_for_leader(0) % 3 + 1;
  const auto leader = get_leader_group(0);
  const auto transfer = [&](NodeId node) {
    return wait_for_completion(
        [&](Completion done) { leader->transfer_leadership(node, std::move(done)); });
  };
  EXPECT_EQ(transfer(9).error().code, ErrorCode::kInvalidArgument);
  EXPECT_TRUE(transfer(target));
  EXPECT_FALSE(leader->get_lease_expiry());
  EXPECT_EQ(wait_for_leader(0), target);
}

TEST_F(HostTest, RebalancesLeadersAfterARestart) {
  tuning.rebalance_interval = 100ms;
  start_cluster(3, 6);
  for (GroupId group = 0; group < 6; ++group) commit_command(group);
  stop_node(1);
  for (GroupId group = 0; group < 6; ++group) commit_command(group);
  ASSERT_TRUE(start_node(1));
  EXPECT_TRUE(poll_until([&] {
    std::map<NodeId, int> counts;
    for (GroupId group = 0; group < 6; ++group) ++counts[find_leader(group)];
    return counts == std::map<NodeId, int>{{1, 2}, {2, 2}, {3, 2}};
  }));
}

TEST_F(HostTest, IdleGroupDoesNotBlockTruncation) {
  start_cluster(1, 2);
  commit_command(1);
  for (int round = 0; round < 4; ++round) expire_log({1});
  EXPECT_TRUE(poll_until([&] {
    commit_command();
    return !fs::exists(get_directory(1) / "raft/log/000000000001.log");
  }));
  stop_node(1);
  ASSERT_TRUE(start_node(1));
  EXPECT_TRUE(wait_for_commands(1, 0));
  EXPECT_TRUE(wait_for_commands(1, 1));
}

TEST_F(HostTest, LaggingFollowerReceivesASnapshotOfSeveralChunks) {
  start_cluster(3);
  ASSERT_TRUE(wait_for_voters(3));
  stop_node(3);
  commit_command(0, 3 * kMiB);
  expire_log({1, 2});
  ASSERT_TRUE(start_node(3));
  EXPECT_TRUE(wait_for_commands(3));
  EXPECT_GE(get_node(3).find_machine(0)->install_count, 1);
  EXPECT_TRUE(poll_until([&] { return fs::is_empty(get_directory(3) / "raft/snapshots"); }));
  stop_node(3);
  commit_command();
  ASSERT_TRUE(start_node(3));
  EXPECT_TRUE(wait_for_commands(3));
}

TEST_F(HostTest, EveryNodeInTurnRejoinsWithAnEmptyDirectory) {
  start_cluster(3, 2);
  for (NodeId node = 1; node <= 3; ++node) {
    for (GroupId group = 0; group < 2; ++group) commit_command(group);
    stop_node(node);
    fs::remove_all(get_directory(node));
    commit_command(0);
    commit_command(1);
    ASSERT_TRUE(start_node(node));
    for (GroupId group = 0; group < 2; ++group) {
      ASSERT_TRUE(wait_for_commands(node, group));
      ASSERT_TRUE(wait_for_voters(3, group));
    }
  }
}

TEST_F(HostTest, RolledBackNodeDoesNotVoteAwayACommittedEntry) {
  start_cluster(3);
  ASSERT_TRUE(wait_for_voters(3));
  stop_node(1);
  const fs::path backup = get_directory(1).concat(".backup");
  fs::copy(get_directory(1), backup, fs::copy_options::recursive);
  ASSERT_TRUE(start_node(1));
  commit_command();
  ASSERT_TRUE(wait_for_voters(3));
  stop_node(3);
  commit_command();  // Only on nodes 1 and 2.
  stop_node(1);
  stop_node(2);
  fs::remove_all(get_directory(1));
  fs::rename(backup, get_directory(1));
  for (const NodeId node : {1, 3, 2}) ASSERT_TRUE(start_node(node));
  for (NodeId node = 1; node <= 3; ++node) EXPECT_TRUE(wait_for_commands(node));
  EXPECT_TRUE(wait_for_voters(3));
}

TEST_F(HostTest, ReplicaWhoseStoreLagsItsLogIsRebuilt) {
  start_cluster(3);
  ASSERT_TRUE(wait_for_voters(3));
  expire_log({1, 2, 3});
  const fs::path store = get_node(2).get_store_path(0);
  stop_node(2);
  fs::remove(store);
  ASSERT_TRUE(start_node(2));
  EXPECT_TRUE(wait_for_commands(2));
  EXPECT_TRUE(wait_for_voters(3));
}

TEST_F(HostTest, OnlyVoterRefusesToStartWithoutItsStore) {
  start_cluster(1);
  expire_log({1});
  const fs::path store = get_node(1).get_store_path(0);
  stop_node(1);
  fs::remove(store);
  EXPECT_EQ(start_node(1).error().code, ErrorCode::kCorrupt);
}

TEST_F(HostTest, NewGroupGrowsAndMovesToOtherNodes) {
  start_cluster(1);
  ASSERT_TRUE(start_node(2));
  ASSERT_TRUE(start_node(3));
  EXPECT_THAT(get_node(2).host->list_groups(), testing::IsEmpty());
  Host& first = *get_node(1).host;
  first.update_peers({{2, get_address(2)}, {3, get_address(3)}});
  ASSERT_TRUE(first.create_group(7));
  commit_command(7);
  ASSERT_TRUE(change_membership(MembershipChange::kAddLearner, 2, 7));
  ASSERT_TRUE(wait_for_commands(2, 7));
  EXPECT_FALSE(get_leader_group(7)->get_status().members.at(1).is_voter);
  for (const NodeId node : {2, 3}) {
    ASSERT_TRUE(change_membership(MembershipChange::kAddVoter, node, 7));
  }
  ASSERT_TRUE(wait_for_voters(3, 7));
  ASSERT_TRUE(change_membership(MembershipChange::kRemove, 1, 7));
  ASSERT_TRUE(first.remove_group(7));
  EXPECT_THAT(first.list_groups(), testing::ElementsAre(0));
  commit_command(7);
  EXPECT_TRUE(wait_for_commands(3, 7));
  stop_node(1);
  ASSERT_TRUE(start_node(1));
  EXPECT_THAT(get_node(1).host->list_groups(), testing::ElementsAre(0));
}

TEST_F(HostTest, OperatorRecoversFromALostMajority) {
  start_cluster(3);
  commit_command();
  ASSERT_TRUE(wait_for_commands(2));
  EXPECT_EQ(Host::force_single_voter(get_directory(2) / "raft", 2).error().code,
            ErrorCode::kConflict);  // Still running.
  for (NodeId node = 1; node <= 3; ++node) stop_node(node);
  for (const NodeId node : {1, 3}) fs::remove_all(get_directory(node));
  ASSERT_TRUE(Host::force_single_voter(get_directory(2) / "raft", 2));
  for (NodeId node = 1; node <= 3; ++node) ASSERT_TRUE(start_node(node));
  commit_command();
  for (NodeId node = 1; node <= 3; ++node) EXPECT_TRUE(wait_for_commands(node));
  EXPECT_TRUE(wait_for_voters(3));
}

TEST_F(HostTest, FailedLogWriteStopsTheProcess) {
  bootstrap(1, 1);
  const auto write_beyond_file_size_limit = [&] {
    spdlog::set_default_logger(spdlog::stderr_logger_mt("child"));
    CHECK(start_node(1));
    commit_command();
    std::signal(SIGXFSZ, SIG_IGN);
    const rlimit limit{kKiB, kKiB};
    const rlimit no_core_file{0, 0};
    CHECK(setrlimit(RLIMIT_FSIZE, &limit) == 0 && setrlimit(RLIMIT_CORE, &no_core_file) == 0);
    std::ignore = propose(*get_leader_group(0), "never acknowledged");
  };
  EXPECT_DEATH(write_beyond_file_size_limit(), "cannot write the log");
}

TEST_F(HostTest, RefusesAWrongOrRepeatedBootstrap) {
  bootstrap(2, 1);
  const fs::path directory = get_directory(1) / "raft";
  EXPECT_EQ(Host::bootstrap(directory, 1, {}, {{0, {1}}}).error().code, ErrorCode::kConflict);
  EXPECT_EQ(Host::bootstrap(directory, 1, {}, {{0, {1, 2}}}).error().code,
            ErrorCode::kInvalidArgument);
  fs::rename(get_directory(1), get_directory(3));
  EXPECT_THAT(start_node(3).error().message, testing::HasSubstr("belongs to node 1"));
}

}  // namespace
}  // namespace exnode::raft
