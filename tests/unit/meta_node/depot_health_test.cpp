#include <gtest/gtest.h>

#include "meta/cluster/depot_monitor.h"
#include "meta/cluster/map_table.h"
#include "meta/cluster/module.h"
#include "support/test_shards.h"

namespace exnode::meta {
namespace {

using Health = pb::DepotHealth;

class DepotHealthTest : public testing::Test {
 protected:
  DepotHealthTest() { CHECK(register_instance(1, "a")); }

  static Registry make_registry() {
    Registry registry;
    register_cluster(registry);
    return registry;
  }
  static pb::ClusterMap make_map() {
    pb::ClusterMap map = make_test_map(1);
    map.clear_depots();
    map.set_format_version(2);
    return map;
  }

  /// The depot's address is its `name`.
  bool register_instance(uint64_t instance_id, const std::string& name, uint64_t disk_id = 7) {
    pb::RegisterDepotRequest request;
    request.set_disk_id(disk_id);
    request.mutable_depot()->set_name(name);
    request.mutable_depot()->set_address(name);
    request.mutable_depot()->set_tier("ssd");
    request.mutable_depot()->set_instance_id(instance_id);
    return shards_.call(op::kRegisterDepot, 0, request).has_value();
  }
  bool send_heartbeats(Duration duration, Health::Condition condition, uint64_t instance_id = 1) {
    pb::DepotHeartbeatRequest request;
    request.set_depot(1);
    request.set_instance_id(instance_id);
    request.mutable_health()->set_condition(condition);
    for (; duration > 0s; duration -= op::kDepotHeartbeatInterval) {
      if (!shards_.call(op::kDepotHeartbeat, 0, request)) return false;
      shards_.advance_time(op::kDepotHeartbeatInterval);
    }
    return true;
  }
  pb::DepotInfo get_depot() const { return load_map(shards_.get_store(0)).value().depots(0); }

  TestShards shards_{make_registry(), make_map()};
};

TEST_F(DepotHealthTest, FailedDepotIsDownAtOnceThenLostAndReturns) {
  ASSERT_TRUE(send_heartbeats(500ms, Health::CONDITION_UNWRITABLE));
  EXPECT_EQ(get_depot().state(), pb::DEPOT_STATE_DOWN);
  ASSERT_TRUE(send_heartbeats(29s, Health::CONDITION_FAILED));
  EXPECT_EQ(get_depot().state(), pb::DEPOT_STATE_DOWN);
  ASSERT_TRUE(send_heartbeats(1s, Health::CONDITION_FAILED));
  shards_.restart_leader(0);
  ASSERT_TRUE(send_heartbeats(1s, Health::CONDITION_FAILED));
  EXPECT_EQ(get_depot().state(), pb::DEPOT_STATE_LOST);
  EXPECT_EQ(get_depot().health().condition(), Health::CONDITION_FAILED);
  ASSERT_TRUE(send_heartbeats(500ms, Health::CONDITION_OK));
  EXPECT_EQ(get_depot().state(), pb::DEPOT_STATE_UP);
  EXPECT_FALSE(get_depot().has_health());
}

TEST_F(DepotHealthTest, ShortOutagesAddUpUntilTheDepotIsStable) {
  for (int count = 0; count < 4; ++count) {
    ASSERT_TRUE(send_heartbeats(7s, Health::CONDITION_FAILED));
    EXPECT_EQ(get_depot().state(), pb::DEPOT_STATE_DOWN);
    ASSERT_TRUE(register_instance(1, "a"));
    ASSERT_TRUE(send_heartbeats(10s, Health::CONDITION_OK));
    EXPECT_FALSE(get_depot().has_health());
  }
  ASSERT_TRUE(send_heartbeats(4s, Health::CONDITION_FAILED));
  EXPECT_EQ(get_depot().state(), pb::DEPOT_STATE_LOST);
  ASSERT_TRUE(send_heartbeats(10s, Health::CONDITION_OK));
  EXPECT_EQ(get_depot().state(), pb::DEPOT_STATE_UP);
  EXPECT_EQ(get_depot().health().condition(), Health::CONDITION_IMPAIRED);

  ASSERT_TRUE(send_heartbeats(2min, Health::CONDITION_OK));
  EXPECT_FALSE(get_depot().has_health());
  ASSERT_TRUE(send_heartbeats(29s, Health::CONDITION_FAILED));
  EXPECT_EQ(get_depot().state(), pb::DEPOT_STATE_DOWN);
}

TEST_F(DepotHealthTest, RestartAfterLongOutageGetsTheWholeRepairDelay) {
  shards_.advance_time(1min);
  ASSERT_TRUE(send_heartbeats(5s, Health::CONDITION_OK));
  EXPECT_FALSE(get_depot().has_health());
  shards_.advance_time(25s);
  EXPECT_EQ(get_depot().state(), pb::DEPOT_STATE_DOWN);
}

TEST_F(DepotHealthTest, FullOrImpairedDepotIsPublishedAndStaysUp) {
  for (const auto condition : {Health::CONDITION_IMPAIRED, Health::CONDITION_FULL}) {
    ASSERT_TRUE(send_heartbeats(1min, condition));
    EXPECT_EQ(get_depot().state(), pb::DEPOT_STATE_UP);
    EXPECT_EQ(get_depot().health().condition(), condition);
  }
}

TEST_F(DepotHealthTest, DiskMovesOnlyAfterItsDepotIsDownAndFencesTheOldProcess) {
  EXPECT_FALSE(register_instance(2, "b"));
  EXPECT_TRUE(send_heartbeats(1s, Health::CONDITION_OK));
  shards_.advance_time(DepotMonitor::kDownTimeout);
  EXPECT_TRUE(register_instance(2, "b"));
  EXPECT_FALSE(send_heartbeats(1s, Health::CONDITION_OK));
  EXPECT_FALSE(register_instance(1, "a"));
  EXPECT_TRUE(register_instance(3, "b")) << "a restart at the same address needs no wait";
}

TEST_F(DepotHealthTest, MapRemembersThatADepotWasRelabeled) {
  pb::ClusterMap map = make_map();
  map.set_format_version(3);
  TestShards shards(make_registry(), map);
  pb::RegisterDepotRequest request;
  request.set_disk_id(7);
  request.mutable_depot()->set_name("a");
  request.mutable_depot()->set_tier("ssd");
  for (const std::string room : {"old", "old", "new", "new"}) {
    request.mutable_depot()->set_room(room);
    ASSERT_TRUE(shards.call(op::kRegisterDepot, 0, request));
    EXPECT_EQ(load_map(shards.get_store(0)).value().depots(0).was_relabeled(), room == "new");
  }
}

TEST_F(DepotHealthTest, KnownDiskDoesNotTakeTheNameOfARunningDepot) {
  ASSERT_TRUE(register_instance(2, "b", /*disk_id=*/8));
  ASSERT_TRUE(send_heartbeats(3s, Health::CONDITION_OK));
  pb::RegisterDepotRequest request;
  request.set_disk_id(8);
  *request.mutable_depot() = get_depot();
  request.mutable_depot()->set_address("b");
  EXPECT_FALSE(shards_.call(op::kRegisterDepot, 0, request));
  EXPECT_EQ(get_depot().state(), pb::DEPOT_STATE_UP);
}

}  // namespace
}  // namespace exnode::meta
