#include "protocol/operations/maintenance.h"

#include <gtest/gtest.h>

#include "meta/cluster/map_table.h"
#include "meta/cluster/module.h"
#include "protocol/operations/cluster.h"
#include "support/test_shards.h"

namespace exnode::meta {
namespace {

/// No depot sends heartbeats, and the repair delay is 30 s. Depot 1 is in room a, and 2 in room b.
class MaintenanceTest : public testing::Test {
 protected:
  static Registry make_registry() {
    Registry registry;
    register_cluster(registry);
    return registry;
  }
  static pb::ClusterMap make_map() {
    pb::ClusterMap map = make_test_map(1);
    map.set_format_version(op::kFormatVersion);
    return map;
  }

  Result<pb::Empty> start_maintenance(const std::string& room, const std::string& host,
                                      Duration duration) {
    pb::MaintenanceWindow window;
    window.mutable_scope()->set_room(room);
    window.mutable_scope()->set_host(host);
    window.set_duration_ms(duration / 1ms);
    return shards_.call(op::kStartMaintenance, 0, window);
  }
  pb::ClusterMap get_map() const { return load_map(shards_.get_store(0)).value(); }
  pb::DepotState get_state(DepotId depot) const {
    return get_map().depots(static_cast<int>(depot) - 1).state();
  }

  TestShards shards_{make_registry(), make_map()};
};

TEST_F(MaintenanceTest, DepotsAreLostOnlyARepairDelayAfterTheWindowExpires) {
  ASSERT_TRUE(start_maintenance("b", "", 2min));
  shards_.set_cluster(get_map());
  shards_.advance_time(1min);
  EXPECT_EQ(get_state(1), pb::DEPOT_STATE_LOST);
  shards_.restart_leader(0);
  shards_.advance_time(59s);
  EXPECT_EQ(get_map().maintenance_windows_size(), 1);
  shards_.advance_time(29s);
  EXPECT_EQ(get_map().maintenance_windows_size(), 0);
  EXPECT_EQ(get_state(2), pb::DEPOT_STATE_DOWN);
  shards_.advance_time(4s);
  EXPECT_EQ(get_state(2), pb::DEPOT_STATE_LOST);
}

TEST_F(MaintenanceTest, LateStopDoesNotEndAnExtendedWindow) {
  ASSERT_TRUE(start_maintenance("", "ssd0", 10s));
  pb::StopMaintenanceRequest request;
  *request.mutable_windows() = get_map().maintenance_windows();
  ASSERT_TRUE(start_maintenance("", "ssd0", 1h));
  ASSERT_TRUE(shards_.call(op::kStopMaintenance, 0, request));
  shards_.advance_time(1min);
  EXPECT_EQ(get_map().maintenance_windows_size(), 1);
  EXPECT_EQ(get_state(1), pb::DEPOT_STATE_DOWN);
  EXPECT_EQ(get_state(3), pb::DEPOT_STATE_LOST);
}

TEST_F(MaintenanceTest, DepotThatReportsAFailedDiskIsLostDespiteTheWindow) {
  ASSERT_TRUE(start_maintenance("b", "", 1h));
  pb::DepotHeartbeatRequest heartbeat;
  heartbeat.set_depot(2);
  heartbeat.mutable_health()->set_condition(pb::DepotHealth::CONDITION_FAILED);
  for (int second = 0; second < 32; ++second) {
    ASSERT_TRUE(shards_.call(op::kDepotHeartbeat, 0, heartbeat));
    shards_.advance_time(1s);
  }
  EXPECT_EQ(get_state(2), pb::DEPOT_STATE_LOST);
  EXPECT_EQ(get_state(4), pb::DEPOT_STATE_DOWN);
}

TEST_F(MaintenanceTest, RefusesInvalidWindows) {
  EXPECT_EQ(start_maintenance("c", "", 1h).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(start_maintenance("", "", 1h).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(start_maintenance("a", "ssd0", 1h).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(start_maintenance("a", "", 0s).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(start_maintenance("a", "", 31 * 24h).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_map().maintenance_windows_size(), 0);
}

}  // namespace
}  // namespace exnode::meta
