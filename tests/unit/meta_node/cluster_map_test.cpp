#include <gtest/gtest.h>

#include "exnode/policy.h"
#include "meta/cluster/depot_monitor.h"
#include "meta/cluster/module.h"
#include "meta/cluster/shard_placement.h"
#include "meta/store/system_keys.h"
#include "support/test_shards.h"

namespace exnode::meta {
namespace {

constexpr uint32_t kShardCount = 8;

pb::MetaNodeInfo make_node(NodeId id) {
  pb::MetaNodeInfo node;
  node.set_id(id);
  node.set_name(fmt::format("meta{}", id));
  node.set_address(fmt::format("127.0.0.1:{}", 1000 + id));
  node.set_room(std::to_string(id % 3));
  return node;
}

pb::ClusterMap make_initial_map() {
  pb::ClusterMap map = make_test_map(kShardCount);
  map.clear_depots();
  for (const NodeId node : {1, 2, 3}) {
    *map.add_meta_nodes() = make_node(node);
    for (pb::ShardInfo& shard : *map.mutable_shards()) shard.add_nodes(node);
  }
  return complete_initial_map(map).value();
}

class ClusterMapTest : public testing::Test {
 protected:
  static Registry make_registry() {
    Registry registry;
    register_cluster(registry);
    return registry;
  }

  pb::ClusterMap get_map() const {
    return *shards_.get_store(0).load<pb::ClusterMap>(system_keys::make_cluster_map_key());
  }
  pb::DepotState get_state(DepotId id) const { return get_map().depots(id - 1).state(); }

  DepotId register_depot(uint64_t disk_id, const std::string& name) {
    pb::RegisterDepotRequest request;
    request.set_disk_id(disk_id);
    request.mutable_depot()->set_name(name);
    request.mutable_depot()->set_tier("ssd");
    request.mutable_depot()->set_free_bytes(1000);
    return shards_.call(op::kRegisterDepot, 0, request).value().depot();
  }

  bool send_heartbeat(DepotId depot, uint64_t free_bytes = 1000) {
    pb::DepotHeartbeatRequest request;
    request.set_depot(depot);
    request.set_free_bytes(free_bytes);
    return shards_.call(op::kDepotHeartbeat, 0, request).has_value();
  }

  Result<pb::Empty> add_silent_node(NodeId id) {
    pb::AddMetaNodeRequest request;
    *request.mutable_node() = make_node(id);
    return shards_.call(op::kAddMetaNode, 0, request);
  }

  /// Also marks all nodes as up, as their heartbeats would.
  Result<pb::Empty> add_node(NodeId id) {
    TRY(add_silent_node(id));
    return shards_.call(op::kSetDownNodes, 0, {});
  }

  Result<pb::Empty> remove_node(NodeId id) {
    pb::RemoveMetaNodeRequest request;
    request.set_node(id);
    return shards_.call(op::kRemoveMetaNode, 0, request);
  }

  /// Confirms every step like the shards' leaders, and returns each node's replica count.
  std::map<NodeId, int> complete_placement() {
    for (uint64_t version = 0; version != get_map().version();) {
      const pb::ClusterMap map = get_map();
      version = map.version();
      for (const pb::ShardInfo& shard : map.shards()) {
        if (shard.joining_node() != 0 || !shard.cancelled_nodes().empty())
          CHECK(shards_.call(op::kConfirmShardMembers, 0, shard));
      }
      if (map.has_new_shard()) CHECK(shards_.call(op::kConfirmShardMembers, 0, map.new_shard()));
    }
    std::map<NodeId, int> counts;
    const pb::ClusterMap map = get_map();
    for (const pb::ShardInfo& shard : map.shards()) {
      for (const NodeId node : shard.nodes()) ++counts[node];
    }
    return counts;
  }

  TestShards shards_{make_registry(), make_initial_map()};
};

TEST_F(ClusterMapTest, SilentDepotGoesDownThenLostAndReturns) {
  const DepotId depot = register_depot(11, "a");
  shards_.advance_time(DepotMonitor::kDownTimeout - kTickInterval);
  EXPECT_EQ(get_state(depot), pb::DEPOT_STATE_UP);
  shards_.advance_time(kTickInterval);
  EXPECT_EQ(get_state(depot), pb::DEPOT_STATE_DOWN);
  shards_.advance_time(28s - kTickInterval);
  EXPECT_EQ(get_state(depot), pb::DEPOT_STATE_DOWN);
  shards_.advance_time(kTickInterval);
  EXPECT_EQ(get_state(depot), pb::DEPOT_STATE_LOST);
  ASSERT_TRUE(send_heartbeat(depot));
  shards_.advance_time(kTickInterval);
  EXPECT_EQ(get_state(depot), pb::DEPOT_STATE_UP);
}

TEST_F(ClusterMapTest, NewLeaderCountsHeartbeatAgeAfreshAndRevivesNoDepot) {
  const DepotId silent_depot = register_depot(11, "a");
  shards_.advance_time(29s);
  const DepotId recent_depot = register_depot(12, "b");
  shards_.advance_time(500ms);
  shards_.restart_leader(0);
  shards_.advance_time(DepotMonitor::kDownTimeout - kTickInterval);
  EXPECT_EQ(get_state(silent_depot), pb::DEPOT_STATE_DOWN);
  EXPECT_EQ(get_state(recent_depot), pb::DEPOT_STATE_UP);
}

TEST_F(ClusterMapTest, DepotIdFollowsDisk) {
  const DepotId first = register_depot(11, "a");
  EXPECT_EQ(register_depot(11, "a"), first);
  const DepotId second = register_depot(12, "a");
  EXPECT_NE(second, first);
  EXPECT_EQ(get_state(first), pb::DEPOT_STATE_REPLACED);
  EXPECT_FALSE(send_heartbeat(first));

  // The first disk was only unmounted: its data must become reachable again.
  EXPECT_EQ(register_depot(11, "a"), first);
  EXPECT_EQ(get_state(first), pb::DEPOT_STATE_UP);
  EXPECT_EQ(get_state(second), pb::DEPOT_STATE_REPLACED);
}

TEST_F(ClusterMapTest, LargeSpaceChangeIsPublishedSoonerThanSmallOne) {
  const DepotId depot = register_depot(11, "a");
  send_heartbeat(depot, 990);
  shards_.advance_time(500ms);
  EXPECT_EQ(get_map().depots(0).free_bytes(), 1000);
  send_heartbeat(depot, 100);
  shards_.advance_time(kTickInterval);
  EXPECT_EQ(get_map().depots(0).free_bytes(), 100);
  send_heartbeat(depot, 99);
  shards_.advance_time(1500ms);
  EXPECT_EQ(get_map().depots(0).free_bytes(), 99);
}

TEST_F(ClusterMapTest, CreatesOnlyValidPoliciesWithNewNames) {
  pb::CreatePolicyRequest request;
  *request.mutable_policy() = get_map().policies(1);
  EXPECT_EQ(shards_.call(op::kCreatePolicy, 0, request).error().code, ErrorCode::kConflict);
  request.mutable_policy()->set_name("other");
  EXPECT_EQ(shards_.call(op::kCreatePolicy, 0, request)->id(), derive_policy_id(request.policy()));
  request.mutable_policy()->set_data_count(0);
  EXPECT_EQ(shards_.call(op::kCreatePolicy, 0, request).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(ClusterMapTest, BalancesReplicasOverAddedNodesAndKeepsRoomsDistinct) {
  for (const NodeId node : {4, 5, 6}) ASSERT_TRUE(add_node(node));
  const std::map<NodeId, int> expected{{1, 4}, {2, 4}, {3, 4}, {4, 4}, {5, 4}, {6, 4}};
  EXPECT_EQ(complete_placement(), expected);
  const pb::ClusterMap map = get_map();
  for (const pb::ShardInfo& shard : map.shards()) {
    std::set<NodeId> rooms;
    for (const NodeId node : shard.nodes()) rooms.insert(node % 3);
    EXPECT_EQ(rooms.size(), 3);
  }
}

TEST_F(ClusterMapTest, RemovesNodeOnlyOnceItHasReplacement) {
  EXPECT_EQ(remove_node(2).error().code, ErrorCode::kConflict);
  ASSERT_TRUE(add_node(4));
  ASSERT_TRUE(remove_node(2));
  EXPECT_EQ(complete_placement(), (std::map<NodeId, int>{{1, 8}, {3, 8}, {4, 8}}));
  EXPECT_EQ(get_map().meta_nodes_size(), 3);
}

TEST_F(ClusterMapTest, RemovedJoiningNodeStaysUntilItsGroupConfirms) {
  ASSERT_TRUE(add_node(4));
  const pb::ClusterMap moving_map = get_map();
  const auto move = std::ranges::find(moving_map.shards(), 4, &pb::ShardInfo::joining_node);
  ASSERT_TRUE(remove_node(4));
  ASSERT_TRUE(shards_.call(op::kConfirmShardMembers, 0, *move));
  pb::ShardInfo with_member = get_map().shards(static_cast<int>(move->id()));
  EXPECT_EQ(with_member.joining_node(), 0);
  with_member.clear_cancelled_nodes();
  ASSERT_TRUE(shards_.call(op::kConfirmShardMembers, 0, with_member));
  EXPECT_EQ(get_map().meta_nodes_size(), 4);
  EXPECT_EQ(complete_placement(), (std::map<NodeId, int>{{1, 8}, {2, 8}, {3, 8}}));
  EXPECT_EQ(get_map().meta_nodes_size(), 3);
}

TEST_F(ClusterMapTest, OnlyNamedFoundingCompletesNewShard) {
  pb::SetShardCountRequest request;
  request.set_shard_count(kShardCount + 1);
  ASSERT_TRUE(shards_.call(op::kSetShardCount, 0, request));
  const auto confirm_founding = [&](uint64_t bootstrap_id) {
    pb::ShardInfo shard = get_map().new_shard();
    shard.set_bootstrap_id(bootstrap_id);
    CHECK(shards_.call(op::kConfirmShardMembers, 0, shard));
  };
  confirm_founding(7);
  confirm_founding(8);
  EXPECT_EQ(get_map().shards_size(), kShardCount);
  confirm_founding(7);
  ASSERT_EQ(get_map().shards_size(), kShardCount + 1);
  EXPECT_EQ(get_map().shards(kShardCount).bootstrap_id(), 7);
}

TEST_F(ClusterMapTest, SilentNodeIsDownAndReceivesNoReplicaUntilItReturns) {
  const auto run_with_nodes = [&](std::initializer_list<NodeId> nodes, Duration duration) {
    for (; duration > 0s; duration -= kTickInterval) {
      shards_.set_cluster(get_map());
      for (const NodeId node : nodes) {
        pb::MetaNodeHeartbeatRequest request;
        request.set_node(node);
        request.set_format_version(op::kFormatVersion);
        CHECK(shards_.call(op::kMetaNodeHeartbeat, 0, request));
      }
      shards_.advance_time(kTickInterval);
    }
  };
  ASSERT_TRUE(add_silent_node(4));
  EXPECT_FALSE(complete_placement().contains(4));
  run_with_nodes({1, 2, 3}, 5s);
  EXPECT_FALSE(get_map().meta_nodes(0).is_down());
  EXPECT_TRUE(get_map().meta_nodes(3).is_down());
  EXPECT_FALSE(complete_placement().contains(4));
  run_with_nodes({1, 2, 3, 4}, 1s);
  EXPECT_TRUE(complete_placement().contains(4));
}

TEST_F(ClusterMapTest, AddsButNeverRemovesShards) {
  pb::SetShardCountRequest request;
  request.set_shard_count(kShardCount - 1);
  EXPECT_FALSE(shards_.call(op::kSetShardCount, 0, request));
  request.set_shard_count(kShardCount + 2);
  ASSERT_TRUE(shards_.call(op::kSetShardCount, 0, request));
  EXPECT_EQ(get_map().shards_size(), kShardCount);
  EXPECT_EQ(complete_placement(), (std::map<NodeId, int>{{1, 10}, {2, 10}, {3, 10}}));
}

TEST(InitialMapTest, RejectsShardOnUnknownNode) {
  pb::ClusterMap map = make_initial_map();
  map.mutable_shards(1)->add_nodes(9);
  EXPECT_EQ(complete_initial_map(map).error().code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace exnode::meta
