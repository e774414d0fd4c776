// Timing and availability, in simulated time.
#include <spdlog/spdlog.h>

#include "checked_cluster.h"

namespace exnode::raft {
namespace {

class BehaviorTest : public testing::TestWithParam<uint64_t> {
 protected:
  static Options make_options() {
    Options options;
    options.log_file_bytes = 64 * kKiB;
    options.retained_log_file_count = 4;
    return options;
  }

  void start_cluster(GroupId group_count = 1) {
    spdlog::set_level(spdlog::level::off);
    std::map<GroupId, std::vector<NodeId>> groups;
    for (GroupId group = 0; group < group_count; ++group) groups[group] = {1, 2, 3};
    simulator.bootstrap(3, groups);
    simulator.run_for(400ms);
  }

  bool wait_for_leader(Duration timeout, GroupId group = 0) {
    return simulator.run_until([&] { return simulator.find_lease_holder(group) != 0; }, timeout);
  }

  bool commit_command(GroupId group = 0) {
    if (!wait_for_leader(5s, group)) return false;
    const Index old_index = cluster.histories[group].acknowledged_index;
    cluster.propose_command(simulator.find_lease_holder(group), group);
    return simulator.run_until(
        [&] { return cluster.histories[group].acknowledged_index > old_index; }, 20s);
  }

  void build_apply_backlog(NodeId node, GroupId group_count = 1) {
    simulator.conditions.additional_apply_delays[node] = 1h;
    for (uint64_t count = 0; count < 2 * Options().max_successor_backlog; ++count) {
      for (GroupId group = 0; group < group_count; ++group) ASSERT_TRUE(commit_command(group));
    }
    simulator.run_for(300ms);
  }

  void isolate_node(NodeId node) {
    for (NodeId other = 1; other <= 3; ++other) {
      simulator.conditions.cut_links.insert({{node, other}, {other, node}});
    }
  }

  MemoryLogDevice& get_disk(NodeId node) { return simulator.get_nodes().at(node).disk; }
  Replica& get_replica(NodeId node, GroupId group = 0) {
    return simulator.find_driver(node, group)->get_replica();
  }

  CheckedCluster cluster{GetParam(), make_options()};
  Simulator& simulator = cluster.simulator;
};

TEST_P(BehaviorTest, FreshClusterHasSpreadLeadersAtOnce) {
  start_cluster(8);
  std::map<NodeId, int> counts;
  for (GroupId group = 0; group < 8; ++group) ++counts[simulator.find_lease_holder(group)];
  EXPECT_EQ(counts, (std::map<NodeId, int>{{1, 3}, {2, 3}, {3, 2}}));
}

TEST_P(BehaviorTest, IdleGroupsShareEnvelopesAndWriteNothing) {
  start_cluster(30);
  simulator.run_for(1s);
  const uint64_t old_count = cluster.envelope_count;
  const MemoryLogDevice old_disk = get_disk(1);
  simulator.run_for(10s);
  // Each of 6 directed links carries 10 heartbeats and 10 responses a second.
  EXPECT_LE(cluster.envelope_count - old_count, 6U * 20 * 10 * 105 / 100);
  EXPECT_TRUE(get_disk(1).files == old_disk.files);
}

TEST_P(BehaviorTest, IdleNodeStoresItsLastCommitIndex) {
  start_cluster();
  ASSERT_TRUE(commit_command());
  simulator.run_for(300ms);
  for (const NodeId node : {1, 2, 3}) {
    simulator.crash_node(node);
    cluster.durable_stores[node] = {};
    simulator.start_node(node);
    EXPECT_EQ(get_replica(node).get_commit_index(), cluster.histories[0].acknowledged_index);
  }
}

class TruncationTest : public BehaviorTest {
 protected:
  /// Returns whether node 1 saves its replica before a new leader replaces its last command.
  bool is_saved_before_truncation(bool restarts_majority) {
    start_cluster();
    EXPECT_TRUE(commit_command());
    isolate_node(1);
    cluster.propose_command(1, 0);
    const Index index = get_replica(1).get_log().get_last_index();
    const Term term = get_replica(1).get_term();
    simulator.run_for(3s);
    if (restarts_majority) {
      for (const NodeId node : {2, 3}) simulator.crash_node(node);
      for (const NodeId node : {2, 3}) simulator.start_node(node);
    }
    EXPECT_TRUE(commit_command());
    simulator.conditions.additional_apply_delays[1] = 100ms;
    simulator.conditions.cut_links.clear();
    bool is_saved = false;
    const auto is_truncated = [&] {
      is_saved |= get_replica(1).is_save_due();
      return !get_replica(1).get_log().contains(index, term);
    };
    EXPECT_TRUE(simulator.run_until(is_truncated, 5s));
    return is_saved;
  }
};

TEST_P(TruncationTest, RunningReplicaIsSavedAfterTheMajorityRestarts) {
  EXPECT_TRUE(is_saved_before_truncation(/*restarts_majority=*/true));
}

TEST_P(TruncationTest, FailoverSavesNoReplica) {
  EXPECT_FALSE(is_saved_before_truncation(/*restarts_majority=*/false));
}

TEST_P(BehaviorTest, FailsOverWithinOneSecond) {
  start_cluster();
  simulator.run_for(simulator.draw_duration(1s));
  simulator.crash_node(1);
  EXPECT_TRUE(wait_for_leader(1s));
}

TEST_P(BehaviorTest, FailoverAvoidsAReplicaWithAnApplyBacklog) {
  start_cluster();
  build_apply_backlog(2);
  simulator.crash_node(1);
  EXPECT_TRUE(wait_for_leader(1s));
}

TEST_P(BehaviorTest, HandoverAvoidsAReplicaWithAnApplyBacklog) {
  start_cluster();
  build_apply_backlog(2);
  simulator.call_engine(1, [](Engine& engine) { engine.start_stopping(); });
  simulator.run_for(150ms);
  EXPECT_EQ(simulator.find_lease_holder(0), 3U);
}

TEST_P(BehaviorTest, LeaderKeepsItsLeaseIfTheTargetStopsWhileATransferIsPrepared) {
  start_cluster();
  simulator.conditions.additional_apply_delays[1] = 300ms;
  simulator.call_engine(1, [](Engine& engine) {
    Completion none;
    ASSERT_TRUE(engine.transfer_leadership(0, 2, none));
  });
  simulator.run_for(100ms);
  simulator.call_engine(2, [](Engine& engine) { engine.start_stopping(); });
  EXPECT_FALSE(simulator.run_until([&] { return simulator.find_lease_holder(0) != 1; }, 1s));
  EXPECT_TRUE(commit_command());
}

TEST_P(BehaviorTest, RebalancingAvoidsAReplicaWithAnApplyBacklog) {
  start_cluster(4);
  simulator.crash_node(2);
  build_apply_backlog(2, 4);
  simulator.start_node(2);
  simulator.run_for(10s);
  for (GroupId group = 0; group < 4; ++group) EXPECT_NE(simulator.find_lease_holder(group), 0U);
}

TEST_P(BehaviorTest, RebalancingWaitsUntilANodeIsNotOverloaded) {
  start_cluster(6);
  const auto count_leaders = [&] {
    int count = 0;
    for (GroupId group = 0; group < 6; ++group)
      count += simulator.find_lease_holder(group) == 2 ? 1 : 0;
    return count;
  };
  simulator.crash_node(2);
  simulator.run_for(3s);
  simulator.start_node(2);
  simulator.call_engine(2, [](Engine& engine) { engine.set_overloaded(true); });
  simulator.run_for(10s);
  EXPECT_EQ(count_leaders(), 0);
  simulator.call_engine(2, [](Engine& engine) { engine.set_overloaded(false); });
  simulator.run_for(10s);
  EXPECT_GT(count_leaders(), 0);
}

TEST_P(BehaviorTest, SlowDisksAndAFlappingFollowerCauseNoElection) {
  start_cluster();
  for (NodeId node = 1; node <= 3; ++node) simulator.conditions.additional_sync_delays[node] = 3s;
  for (int round = 0; round < 5; ++round) {
    isolate_node(3);
    EXPECT_TRUE(commit_command());
    simulator.run_for(2s);
    simulator.conditions.cut_links.clear();
    simulator.run_for(1s);
  }
  EXPECT_EQ(cluster.histories[0].leaders.size(), 1U);
}

TEST_P(BehaviorTest, StallOfTheWholeMachineCausesNoElection) {
  start_cluster();
  for (NodeId node = 1; node <= 3; ++node) simulator.pause_node(node, 900ms);
  simulator.run_for(3s);
  EXPECT_EQ(cluster.histories[0].leaders.size(), 1U);
}

TEST_P(BehaviorTest, ElectsALeaderOnSlowDisks) {
  start_cluster();
  for (NodeId node = 1; node <= 3; ++node) simulator.conditions.additional_sync_delays[node] = 1s;
  simulator.crash_node(1);
  EXPECT_TRUE(wait_for_leader(60s));
}

TEST_P(BehaviorTest, LeaderThatCannotHearStepsDown) {
  start_cluster();
  simulator.conditions.cut_links = {{2, 1}, {3, 1}};
  simulator.run_for(3s);
  EXPECT_FALSE(get_replica(1).is_leader());
  EXPECT_TRUE(commit_command());
}

TEST_P(BehaviorTest, LeaderWhoseDiskHangsIsReplaced) {
  start_cluster();
  simulator.conditions.additional_sync_delays[1] = 10000h;
  cluster.propose_command(1, 0);
  simulator.run_for(13s);
  EXPECT_FALSE(get_replica(1).is_leader());
  EXPECT_TRUE(commit_command());
}

TEST_P(BehaviorTest, LeaderWhoseDiskAloneHangsIsReplacedWithin700Milliseconds) {
  start_cluster();
  simulator.conditions.additional_sync_delays[1] = 10000h;
  cluster.propose_command(1, 0);
  simulator.run_for(700ms);
  EXPECT_GT(simulator.find_lease_holder(0), 1U);
}

class StutterTest : public BehaviorTest {
 protected:
  /// Pauses `nodes` for 180 of every 200 ms.
  void run_stutter(const std::vector<NodeId>& nodes, Duration duration) {
    for (; duration > 0s; duration -= 200ms) {
      for (const NodeId node : nodes) simulator.pause_node(node, 180ms);
      simulator.run_for(200ms);
    }
  }
  size_t count_led_groups(NodeId node) {
    return std::ranges::count_if(
        std::array{0, 1, 2}, [&](GroupId group) { return get_replica(node, group).is_leader(); });
  }
};

TEST_P(StutterTest, NodeLeadsNothingUntilItRecovers) {
  start_cluster(3);
  run_stutter({1}, 3s);
  for (int second = 0; second < 20; ++second) {
    ASSERT_EQ(count_led_groups(1), 0U);
    run_stutter({1}, 1s);
  }
  simulator.run_for(10s);
  EXPECT_EQ(count_led_groups(1), 1U);
}

TEST_P(StutterTest, StutterOfAllNodesCausesNoElection) {
  start_cluster(3);
  run_stutter({1, 2, 3}, 20s);
  simulator.run_for(10s);
  for (GroupId group = 0; group < 3; ++group)
    EXPECT_EQ(cluster.histories[group].leaders.size(), 1U);
}

TEST_P(StutterTest, LeaderWithASlowDiskHandsOver) {
  start_cluster();
  simulator.conditions.additional_sync_delays[1] = 400ms;  // Each sync takes up to this long.
  for (int count = 0; count < 25; ++count) {
    if (wait_for_leader(1s)) cluster.propose_command(simulator.find_lease_holder(0), 0);
    simulator.run_for(200ms);
  }
  EXPECT_GT(simulator.find_lease_holder(0), 1U);
}

TEST_P(StutterTest, NodeBehindASlowLinkLeadsNothingUntilItRecovers) {
  start_cluster(3);
  simulator.run_for(5s);
  simulator.conditions.additional_send_delays[1] = 200ms;
  simulator.run_for(3s);
  for (int second = 0; second < 20; ++second) {
    ASSERT_EQ(count_led_groups(1), 0U);
    ASSERT_TRUE(simulator.get_nodes().at(1).engine->get_status(0).is_node_slow);
    ASSERT_FALSE(simulator.get_nodes().at(2).engine->get_status(0).is_node_slow);
    simulator.run_for(1s);
  }
  simulator.conditions.additional_send_delays.clear();
  simulator.run_for(10s);
  EXPECT_EQ(count_led_groups(1), 1U);
}

TEST_P(StutterTest, OnlySlownessBeyondTheHandoverDelayCausesAnElection) {
  start_cluster();
  const NodeId leader = simulator.find_lease_holder(0);
  simulator.get_nodes().at(leader).engine->set_handover_delay_lookup([] { return 20s; });
  for (int count = 0; count < 2; ++count) {
    run_stutter({leader}, 12s);
    simulator.run_for(10s);
  }
  EXPECT_EQ(cluster.histories[0].leaders.size(), 1U);
  simulator.conditions.additional_send_delays[leader] = 100ms;
  simulator.run_for(18s);
  EXPECT_EQ(cluster.histories[0].leaders.size(), 1U);
  simulator.run_for(7s);
  EXPECT_FALSE(get_replica(leader, 0).is_leader());
}

TEST_P(StutterTest, SlowLinkThatDeliversTooFewSamplesIsStillAnnounced) {
  start_cluster();
  simulator.conditions.additional_send_delays[3] = 200ms;
  simulator.run_for(5s);
  simulator.conditions.cut_links = {{1, 3}, {2, 3}};
  simulator.run_for(5s);
  EXPECT_GT(simulator.get_nodes().at(1).engine->get_peer_table().get_peers().at(3).round_trip_time,
            30ms);
}

TEST_P(StutterTest, SlowLinksOfAllNodesCauseNoElection) {
  start_cluster(3);
  simulator.run_for(5s);
  for (NodeId node = 1; node <= 3; ++node)
    simulator.conditions.additional_send_delays[node] = 100ms;
  simulator.run_for(60s);
  for (GroupId group = 0; group < 3; ++group)
    EXPECT_EQ(cluster.histories[group].leaders.size(), 1U);
}

TEST_P(StutterTest, LoadThatSlowsEachLeadersLinkCausesFewElections) {
  start_cluster();
  for (int step = 0; step < 500; ++step) {
    simulator.conditions.additional_send_delays = {{simulator.find_lease_holder(0), 200ms}};
    simulator.run_for(100ms);
  }
  EXPECT_LE(cluster.histories[0].leaders.size(), 5U);
}

INSTANTIATE_TEST_SUITE_P(Seed, StutterTest, testing::Range<uint64_t>(1, 6));
INSTANTIATE_TEST_SUITE_P(Seed, TruncationTest, testing::Range<uint64_t>(1, 6));

TEST_P(BehaviorTest, RestartsWithOneNodeGoneForGood) {
  start_cluster();
  ASSERT_TRUE(commit_command());
  for (NodeId node = 1; node <= 3; ++node) simulator.crash_node(node);
  for (NodeId node = 2; node <= 3; ++node) simulator.start_node(node);
  EXPECT_TRUE(commit_command());
}

TEST_P(BehaviorTest, EmptyMajorityNeverElectsALeader) {
  start_cluster();
  ASSERT_TRUE(commit_command());
  for (NodeId node = 2; node <= 3; ++node) {
    simulator.crash_node(node);
    get_disk(node) = {};
    simulator.start_node(node);
  }
  simulator.run_for(10s);
  EXPECT_EQ(simulator.find_lease_holder(0), 0U);
  EXPECT_EQ(cluster.histories[0].leaders.size(), 1U);
}

/// The only observer of the lost write restarts too, and answers late.
TEST_P(BehaviorTest, RolledBackDiskWaitsForItsObserver) {
  for (const NodeId target : {1, 2}) {
    CheckedCluster local(GetParam(), make_options());
    Simulator& nodes = local.simulator;
    nodes.bootstrap(3, {{0, {1, 2, 3}}});
    nodes.run_for(1s);
    const MemoryLogDevice old_disk = nodes.get_nodes().at(target).disk;
    const CheckedCluster::Stores old_stores = local.durable_stores[target];
    nodes.crash_node(3);
    local.propose_command(1, 0);
    nodes.run_for(70ms);
    ASSERT_EQ(local.histories[0].acknowledged_index, 3U);
    for (const NodeId node : {1, 2}) nodes.crash_node(node);
    nodes.get_nodes().at(target).disk = old_disk;
    local.durable_stores[target] = old_stores;
    for (const NodeId node : {target, NodeId{3}}) nodes.start_node(node);
    nodes.run_for(1300ms);
    EXPECT_EQ(nodes.find_lease_holder(0), 0U);
    nodes.start_node(3 - target);
    nodes.run_for(5s);
    const Replica& replica = nodes.find_driver(target, 0)->get_replica();
    EXPECT_NE(replica.get_incarnation(), kInitialIncarnation);
    EXPECT_TRUE(replica.is_own_voter());
  }
}

/// Nodes 1 and 2 commit an entry, and node 1 returns without it.
class RolledBackLeaderTest : public BehaviorTest {
 protected:
  void lose_committed_entry() {
    start_cluster();
    simulator.run_for(1s);
    const MemoryLogDevice old_disk = get_disk(1);
    const CheckedCluster::Stores old_stores = cluster.durable_stores[1];
    simulator.crash_node(3);
    cluster.propose_command(1, 0);
    simulator.conditions.cut_links = {
        {1, 2}};  // Node 2 gets the entry, but not the new sync count.
    simulator.run_for(70ms);
    ASSERT_EQ(cluster.histories[0].acknowledged_index, kLostEntry.index);
    for (const NodeId node : {1, 2}) simulator.crash_node(node);
    simulator.conditions = {};
    get_disk(1) = old_disk;
    cluster.durable_stores[1] = old_stores;
  }

  void expect_entry_survives() {
    ASSERT_TRUE(wait_for_leader(10s));
    EXPECT_TRUE(get_replica(simulator.find_lease_holder(0))
                    .get_log()
                    .contains(kLostEntry.index, kLostEntry.term));
  }

  static constexpr EntryId kLostEntry{.term = 2, .index = 3};
};

TEST_P(RolledBackLeaderTest, UnannouncedSyncIsNotVotedAway) {
  lose_committed_entry();
  for (NodeId node = 1; node <= 3; ++node) simulator.start_node(node);
  expect_entry_survives();
}

TEST_P(RolledBackLeaderTest, WitnessStandsInForAnAbsentVoter) {
  lose_committed_entry();
  std::optional<EntryId> witnessed_entry;
  for (const NodeId node : {1, 3}) {
    simulator.start_node(node);
    simulator.get_nodes().at(node).engine->set_seen_entry_lookup(
        [&](GroupId) { return witnessed_entry; });
  }
  EXPECT_FALSE(wait_for_leader(10s));
  witnessed_entry = kLostEntry;
  EXPECT_FALSE(wait_for_leader(10s));
  simulator.start_node(2);
  expect_entry_survives();
}

INSTANTIATE_TEST_SUITE_P(Seed, RolledBackLeaderTest, testing::Range<uint64_t>(1, 6));

TEST_P(BehaviorTest, IntactDisksVoteAfterAStartWithoutThem) {
  start_cluster();
  ASSERT_TRUE(commit_command());
  std::map<NodeId, std::pair<MemoryLogDevice, CheckedCluster::Stores>> other_disks;
  for (int start_count = 0; start_count < 2; ++start_count) {
    for (const NodeId node : {2, 3}) {
      simulator.crash_node(node);
      std::swap(get_disk(node), other_disks[node].first);
      std::swap(cluster.durable_stores[node], other_disks[node].second);
      simulator.start_node(node);
    }
    simulator.run_for(5s);
  }
  EXPECT_TRUE(commit_command());
}

TEST_P(BehaviorTest, UncommittedEntriesOfALeaderlessGroupDoNotPinTheLog) {
  spdlog::set_level(spdlog::level::off);
  simulator.bootstrap(3, {{0, {1}}, {1, {2, 3}}, {2, {1, 3}}});
  simulator.run_for(1s);
  const NodeId leader = simulator.find_lease_holder(2);
  ASSERT_EQ(leader, 3U);
  simulator.conditions.cut_links = {{1, 3}};  // Node 1 receives the entry, which never commits.
  cluster.propose_command(leader, 2);
  simulator.run_for(10ms);
  simulator.crash_node(3);
  for (int count = 0; count < 500; ++count) ASSERT_TRUE(commit_command());
  EXPECT_LE(get_disk(1).files.size(), 7U);
  const Index last_index = get_replica(1, 2).get_log().get_last_index();
  ASSERT_GT(last_index, get_replica(1, 2).get_commit_index());
  simulator.crash_node(1);
  simulator.start_node(1);
  EXPECT_EQ(get_replica(1, 2).get_log().get_last_index(), last_index);
}

TEST_P(BehaviorTest, FollowerCatchesUpFromOneSlowSnapshotUnderLoad) {
  start_cluster();
  simulator.crash_node(3);
  for (int count = 0; count < 200; ++count) ASSERT_TRUE(commit_command());
  simulator.conditions.snapshot_delay = 1500ms;
  simulator.start_node(3);
  for (int count = 0; count < 1000; ++count) ASSERT_TRUE(commit_command());
  EXPECT_EQ(cluster.install_count, 1U);
  EXPECT_GE(cluster.get_state(3, 0).index + 2, cluster.histories[0].acknowledged_index);
}

INSTANTIATE_TEST_SUITE_P(Seed, BehaviorTest, testing::Range<uint64_t>(1, 11),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace exnode::raft
