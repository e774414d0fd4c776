#include "exnode/capacity.h"

#include <gtest/gtest.h>

#include "common/buffer.h"
#include "exnode/policy.h"

namespace exnode {
namespace {

class CapacityTest : public testing::Test {
 protected:
  CapacityTest() { map_.set_format_version(2); }

  pb::DepotInfo& add_depot(const std::string& host, const std::string& room, uint64_t byte_count) {
    pb::DepotInfo& depot = *map_.add_depots();
    depot.set_id(map_.depots_size());
    depot.set_host(host);
    depot.set_room(room);
    depot.set_tier("ssd");
    depot.set_capacity_bytes(byte_count);
    depot.set_free_bytes(byte_count);
    return depot;
  }
  void share_file_system(uint64_t byte_count) {
    for (pb::DepotInfo& depot : *map_.mutable_depots()) {
      depot.mutable_file_system()->set_id(1);
      depot.mutable_file_system()->set_capacity_bytes(byte_count);
      depot.mutable_file_system()->set_free_bytes(byte_count);
    }
  }
  uint64_t get_free_bytes() {
    return get_placeable_bytes(mirror_, ClusterView(map_), std::nullopt);
  }
  TierCapacity get_tier() { return get_tier_capacity(ClusterView(map_), "ssd"); }

  pb::ClusterMap map_;
  pb::Policy mirror_ = make_default_policies()[0];
};

TEST_F(CapacityTest, SmallestHostLimitsMirrorOnThreeHosts) {
  add_depot("host0", "a", 900);
  add_depot("host1", "a", 800);
  add_depot("host1", "a", 800);
  EXPECT_EQ(get_free_bytes(), 0);
  add_depot("host2", "a", 100);
  add_depot("host2", "a", 50);
  EXPECT_EQ(get_free_bytes(), 150);
}

TEST_F(CapacityTest, SmallerRoomLimitsPolicyWithRoomRule) {
  for (const char* host : {"host0", "host1", "host2"}) add_depot(host, "a", 1000);
  add_depot("host3", "b", 300);
  EXPECT_EQ(get_free_bytes(), 1100);
  mirror_.set_room_count(2);
  EXPECT_EQ(get_free_bytes(), 300);
}

TEST_F(CapacityTest, SharedFileSystemCountsOnce) {
  for (const char* host : {"host0", "host1", "host2"}) add_depot(host, "a", 600);
  share_file_system(9000);
  EXPECT_EQ(get_free_bytes(), 600);
  share_file_system(900);
  EXPECT_EQ(get_free_bytes(), 300);
  EXPECT_EQ(get_tier().capacity_bytes, 900);
  EXPECT_EQ(get_tier().free_bytes, 900);
  for (const char* host : {"host3", "host4"}) add_depot(host, "a", 50000);
  EXPECT_EQ(get_free_bytes(), 900);
}

TEST_F(CapacityTest, DownAndDrainingDepotsHoldBytesButOfferNoSpace) {
  for (int index = 0; index < 4; ++index) {
    pb::DepotInfo& depot = add_depot(std::to_string(index), "a", 1000);
    depot.set_used_bytes(400);
    depot.set_free_bytes(600);
  }
  map_.mutable_depots(0)->set_state(pb::DEPOT_STATE_DOWN);
  map_.mutable_depots(1)->set_is_draining(true);
  map_.mutable_depots(2)->set_state(pb::DEPOT_STATE_LOST);

  EXPECT_EQ(get_tier().capacity_bytes, 3000);
  EXPECT_EQ(get_tier().used_bytes, 1200);
  EXPECT_EQ(get_tier().free_bytes, 600);
  EXPECT_EQ(get_tier().available_bytes, 575);
  EXPECT_EQ(get_free_bytes(), 0);
}

TEST_F(CapacityTest, LongestSegmentFitsInSpaceThatOnlyCompactionUses) {
  for (const bool is_shared : {false, true}) {
    for (uint64_t capacity = 128 * kMiB; capacity < 32768 * kGiB; capacity *= 3) {
      map_.clear_depots();
      for (const char* host : {"host0", "host1", "host2"}) add_depot(host, "a", capacity);
      if (is_shared) share_file_system(capacity);
      for (pb::DepotInfo& depot : *map_.mutable_depots()) {
        depot.set_free_bytes(get_min_free_bytes(capacity, SpaceClass::kRecovery));
        depot.mutable_file_system()->set_free_bytes(depot.free_bytes());
      }
      const ClusterView cluster(map_);
      EXPECT_GT(get_placeable_bytes(mirror_, cluster, SpaceClass::kCompaction),
                get_max_segment_length(mirror_, cluster));
    }
  }
}

}  // namespace
}  // namespace exnode
