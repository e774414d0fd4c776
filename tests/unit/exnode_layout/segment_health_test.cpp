#include "exnode/segment_health.h"

#include <gmock/gmock.h>

#include <random>

#include "exnode/policy.h"

namespace exnode {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// A 3+3 segment over three rooms. Fragment N is allocation N on depot N + 1, in room N / 2.
class SegmentHealthTest : public testing::Test {
 protected:
  SegmentHealthTest() {
    pb::Policy& policy = *map_.add_policies() = make_default_policies()[1];
    policy.set_data_count(3);
    policy.set_room_count(3);
    segment_.set_policy(policy.id());
    segment_.set_data_count(3);
    segment_.set_parity_count(3);
    segment_.set_cell_size(4096);
    segment_.set_length(1 << 20);
    for (uint32_t index = 0; index < 6; ++index) {
      pb::DepotInfo& depot = *map_.add_depots();
      depot.set_id(index + 1);
      depot.set_tier(policy.tier());
      depot.set_host(std::to_string(index));
      depot.set_room(std::to_string(index / 2));
      pb::Fragment& fragment = *segment_.add_fragments();
      fragment.set_depot(depot.id());
      fragment.set_allocation(index);
    }
  }

  pb::DepotInfo& edit_depot(int index) { return *map_.mutable_depots(index); }
  SegmentHealth assess_health(const FragmentEvidence& evidence = {}) const {
    return assess_segment(segment_, ClusterView(map_), evidence);
  }
  std::array<uint32_t, 3> compute_tolerance() const {
    const auto tolerance = compute_loss_tolerance(segment_, assess_health(), ClusterView(map_));
    return {tolerance.depot_count, tolerance.host_count, tolerance.room_count};
  }

  pb::ClusterMap map_;
  pb::Segment segment_;
};

TEST_F(SegmentHealthTest, DownDepotsLowerProtectionButCauseNoRebuild) {
  EXPECT_THAT(compute_tolerance(), ElementsAre(3, 3, 1));
  for (int index = 0; index < 4; ++index) {
    EXPECT_TRUE(assess_health().is_readable);
    edit_depot(index).set_state(pb::DEPOT_STATE_DOWN);
    EXPECT_TRUE(assess_health().is_degraded);
    EXPECT_EQ(assess_health().spare_count, 2 - index);
  }
  EXPECT_FALSE(assess_health().is_readable);
  EXPECT_TRUE(assess_health({.present_mask = 1}).is_readable);
  EXPECT_THAT(assess_health().allocations_to_replace, IsEmpty());
  edit_depot(2).set_is_draining(true);
  EXPECT_THAT(assess_health().allocations_to_replace, ElementsAre(2));
}

TEST_F(SegmentHealthTest, DamageAndLossAddUpButRebuildIsStillTried) {
  edit_depot(5).set_state(pb::DEPOT_STATE_LOST);
  const SegmentHealth health = assess_health({.damaged_mask = 0b11, .unreachable_mask = 0b100});
  EXPECT_FALSE(health.is_readable);
  EXPECT_TRUE(health.is_rebuildable);
  EXPECT_THAT(health.allocations_to_replace, ElementsAre(5, 0, 1));
}

TEST_F(SegmentHealthTest, UnwritableDisksServeButDoNotProtect) {
  for (pb::DepotInfo& depot : *map_.mutable_depots()) {
    depot.set_state(pb::DEPOT_STATE_LOST);
    depot.mutable_health()->set_condition(pb::DepotHealth::CONDITION_UNWRITABLE);
  }
  EXPECT_TRUE(assess_health().is_readable);
  EXPECT_TRUE(assess_health().is_rebuildable);
  EXPECT_EQ(assess_health().allocations_to_replace.size(), 6);
  EXPECT_THAT(compute_tolerance(), ElementsAre(0, 0, 0));
}

TEST_F(SegmentHealthTest, EmptyFragmentsDoNotMatter) {
  segment_.set_length(10);
  edit_depot(1).set_state(pb::DEPOT_STATE_LOST);
  edit_depot(2).set_tier("other");
  EXPECT_FALSE(assess_health().is_degraded);
  EXPECT_THAT(assess_health().allocations_to_replace, IsEmpty());
}

TEST_F(SegmentHealthTest, EachRuleMovesOnlyTheExcessFragment) {
  edit_depot(1).set_host("0");
  EXPECT_THAT(assess_health().allocations_to_replace, ElementsAre(1));
  EXPECT_THAT(compute_tolerance(), ElementsAre(3, 2, 1));
  edit_depot(4).set_room("1");
  EXPECT_THAT(assess_health().allocations_to_replace, ElementsAre(1, 4));
  edit_depot(5).set_tier("ssd");
  EXPECT_THAT(assess_health().allocations_to_replace, ElementsAre(1, 4, 5));
  EXPECT_FALSE(assess_health().is_degraded);
}

TEST_F(SegmentHealthTest, RoomToleranceEqualsThatOfAnExhaustiveSearch) {
  constexpr int kRoomCount = 5;
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    for (pb::DepotInfo& depot : *map_.mutable_depots()) {
      depot.set_room(std::to_string(random() % kRoomCount));
    }
    edit_depot(0).set_state(round % 2 == 0 ? pb::DEPOT_STATE_UP : pb::DEPOT_STATE_LOST);
    int min_fatal_count = kRoomCount;
    for (uint32_t rooms = 1; rooms < 1U << kRoomCount; ++rooms) {
      uint64_t mask = 0;
      for (int index = 0; index < 6; ++index) {
        mask |= (rooms >> std::stoi(map_.depots(index).room()) & 1) << index;
      }
      if (assess_health({.unreachable_mask = mask}).is_readable) continue;
      min_fatal_count = std::min(min_fatal_count, std::popcount(rooms));
    }
    ASSERT_EQ(compute_tolerance()[2], min_fatal_count - 1) << "round=" << round;
  }
}

}  // namespace
}  // namespace exnode
