#include "exnode/client_report.h"

#include <gmock/gmock.h>

#include "meta/cluster/map_table.h"
#include "meta/cluster/module.h"
#include "protocol/operations/cluster.h"
#include "support/test_shards.h"

namespace exnode::meta {
namespace {

using Reports = std::map<std::string, pb::ReportUnreachableDepotsRequest>;

class ClientReportTest : public testing::Test {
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

  /// For 5 s, all depots send heartbeats, and each client its report.
  void send_reports(const Reports& reports) {
    for (int second = 0; second < 5; ++second) {
      pb::DepotHeartbeatRequest heartbeat;
      for (int depot = get_map().depots_size(); depot > 0; --depot) {
        heartbeat.set_depot(depot);
        ASSERT_TRUE(shards_.call(op::kDepotHeartbeat, 0, heartbeat));
      }
      for (const auto& [name, report] : reports)
        ASSERT_TRUE(shards_.call(op::kReportUnreachableDepots, 0, report, {.name = name}));
      shards_.advance_time(1s);
    }
  }
  pb::ClusterMap get_map() const { return load_map(shards_.get_store(0)).value(); }
  pb::DepotHealth get_first_health() const { return get_map().depots(0).health(); }
  std::string describe_faulty_clients() {
    return shards_.call(op::kListFaultyClients, 0, pb::Empty()).value().ShortDebugString();
  }

  TestShards shards_{make_registry(), make_map()};
};

TEST_F(ClientReportTest, ClientThatCannotReachMostDepotsIsBlamedUnlessAnotherAgrees) {
  pb::ReportUnreachableDepotsRequest report;
  for (DepotId depot = 1; depot <= 30; ++depot) report.add_depots(depot);
  send_reports({{"mount0", report}});
  EXPECT_EQ(get_first_health().condition(), pb::DepotHealth::CONDITION_OK);
  EXPECT_THAT(describe_faulty_clients(), testing::ContainsRegex("mount0.*30 of 34 depots"));

  send_reports({{"mount0", report}, {"mount1", report}});
  EXPECT_TRUE(is_reachability_in_doubt(get_first_health()));
  EXPECT_FALSE(is_avoided_by_all(get_first_health()));
  EXPECT_EQ(describe_faulty_clients(), "");
}

TEST_F(ClientReportTest, AllClientsAvoidASlowDepotOnlyWhileTwoReportIt) {
  pb::ReportUnreachableDepotsRequest report;
  report.add_slow_depots(1);
  send_reports({{"mount0", report}, {"mount1", report}});
  EXPECT_TRUE(get_first_health().is_slow());
  EXPECT_TRUE(is_avoided_by_all(get_first_health()));

  send_reports({{"mount0", report}});
  EXPECT_EQ(get_first_health().condition(), pb::DepotHealth::CONDITION_IMPAIRED);
  EXPECT_FALSE(is_avoided_by_all(get_first_health()));
}

}  // namespace
}  // namespace exnode::meta
