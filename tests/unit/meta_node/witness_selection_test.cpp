#include "meta/recovery/witness_selection.h"

#include <gmock/gmock.h>

namespace exnode::meta {
namespace {

using testing::Contains;
using testing::ElementsAre;

pb::ClusterMap make_map(DepotId depot_count) {
  pb::ClusterMap map;
  map.add_shards()->add_nodes(1);
  map.add_meta_nodes()->set_id(1);
  for (DepotId id = 1; id <= depot_count; ++id) {
    pb::DepotInfo& depot = *map.add_depots();
    depot.set_id(id);
    depot.set_host("host" + std::to_string(id));
    depot.set_address(depot.host() + ":1");
  }
  return map;
}

TEST(WitnessSelectionTest, KeepsASetThatCannotBeImproved) {
  EXPECT_THAT(select_witness_depots(make_map(20), 0, {2, 9, 17}, {}), ElementsAre(2, 9, 17));
}

TEST(WitnessSelectionTest, OmitsDownDrainingAndExcludedDepots) {
  pb::ClusterMap map = make_map(5);
  map.mutable_depots(0)->set_state(pb::DEPOT_STATE_DOWN);
  map.mutable_depots(1)->set_is_draining(true);
  EXPECT_THAT(select_witness_depots(map, 0, {1, 2, 3}, {3}), ElementsAre(4, 5));
}

TEST(WitnessSelectionTest, SpreadsOverRooms) {
  pb::ClusterMap map = make_map(20);
  map.mutable_depots(19)->set_room("other");
  EXPECT_THAT(select_witness_depots(map, 0, {1, 2, 3}, {}), Contains(20));
}

TEST(WitnessSelectionTest, AvoidsTheHostOfAReplica) {
  pb::ClusterMap map = make_map(4);
  map.mutable_meta_nodes(0)->set_address("host2:2");
  EXPECT_THAT(select_witness_depots(map, 0, {1, 2, 3}, {}), ElementsAre(1, 3, 4));
}

}  // namespace
}  // namespace exnode::meta
