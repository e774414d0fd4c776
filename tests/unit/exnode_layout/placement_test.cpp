#include "exnode/placement.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "exnode/capacity.h"
#include "exnode/policy.h"

namespace exnode {
namespace {

using testing::HasSubstr;

constexpr uint64_t kCapacityBytes = uint64_t{1} << 40;

class PlacementTest : public testing::Test {
 protected:
  void add_depots(const std::string& tier, int count, int room_count = 2, int depots_per_host = 1) {
    for (int index = 0; index < count; ++index) {
      pb::DepotInfo& depot = *map_.add_depots();
      depot.set_id(map_.depots_size());
      depot.set_name(fmt::format("{}{}", tier, index));
      depot.set_host(fmt::format("{}-host{}", tier, index / depots_per_host));
      depot.set_room(std::to_string(index / depots_per_host % room_count));
      depot.set_tier(tier);
      depot.set_capacity_bytes(kCapacityBytes);
      depot.set_free_bytes(kCapacityBytes / 2);
    }
  }

  pb::DepotInfo& get_depot(DepotId id) { return *map_.mutable_depots(int(id) - 1); }
  Placer make_placer() const { return Placer(std::make_shared<ClusterView>(map_)); }

  pb::ClusterMap map_;
  std::mt19937_64 random_{1};
  pb::Policy mirror_ = make_default_policies()[0];
  pb::Policy capacity_ = make_default_policies()[1];
  pb::Policy archive_ = make_default_policies()[2];
};

TEST_F(PlacementTest, OtherTiersTakeOnlyTheFragmentsThatLackSpace) {
  add_depots("ssd", 3);
  add_depots("archive", 2);
  get_depot(1).set_free_bytes(0);
  get_depot(4).set_host(get_depot(2).host());
  const PlacementOptions options{.space_class = SpaceClass::kCompaction};
  EXPECT_THAT(make_placer().place_across_tiers(mirror_, options, random_).value(),
              testing::UnorderedElementsAre(2, 3, 5));

  get_depot(5).set_free_bytes(get_reserved_bytes(get_depot(5), SpaceClass::kMigration));
  EXPECT_EQ(make_placer().place_across_tiers(mirror_, options, random_).error().code,
            ErrorCode::kNoSpace);
}

TEST_F(PlacementTest, UnequalDepotsTakeTheReportedCapacity) {
  constexpr uint64_t kFragmentLength = uint64_t{1} << 30;
  const std::vector<int> weights{1, 8, 2, 1, 4, 1, 3, 1, 2, 6, 1, 2};
  add_depots("ssd", 5);
  add_depots("capacity", 12);
  for (pb::DepotInfo& depot : *map_.mutable_depots()) {
    depot.set_capacity_bytes(200 * kFragmentLength * weights[(depot.id() - 1) % weights.size()]);
    depot.set_free_bytes(depot.capacity_bytes());
  }
  for (const pb::Policy& policy : {mirror_, capacity_}) {
    const auto expected_bytes =
        double(get_placeable_bytes(policy, ClusterView(map_), SpaceClass::kUser));
    uint64_t placed_bytes = 0;
    while (const auto depots = make_placer().place_segment(policy, {}, random_)) {
      placed_bytes += kFragmentLength * policy.data_count();
      for (const DepotId id : *depots) {
        get_depot(id).set_free_bytes(get_depot(id).free_bytes() - kFragmentLength);
      }
    }
    EXPECT_NEAR(double(placed_bytes) / expected_bytes, 1, 0.02) << policy.name();
  }
}

TEST_F(PlacementTest, FollowsTheHostAndRoomRules) {
  add_depots("ssd", 9, 3);
  add_depots("archive", 60, 3, 2);
  get_depot(10).set_state(pb::DEPOT_STATE_DOWN);
  get_depot(11).set_is_draining(true);
  const std::vector<DepotId> excluded{12};
  const Placer placer = make_placer();
  for (int trial = 0; trial < 1000; ++trial) {
    const bool is_staged = trial % 2 == 0;
    const auto depots = placer.place_segment(
        archive_, {.is_staged = is_staged, .excluded_depots = excluded}, random_);
    std::set<std::string> hosts;
    std::map<std::string, int> room_counts;
    for (const DepotId id : depots.value()) {
      EXPECT_TRUE(is_staged ? id <= 9 : id > 12);
      EXPECT_LE(++room_counts[get_depot(id).room()], is_staged ? 3 : 7);
      hosts.insert(get_depot(id).host());
    }
    EXPECT_EQ(hosts.size(), is_staged ? 5 : 14);
  }
}

TEST_F(PlacementTest, DistinguishesMissingDepotsFromMissingSpace) {
  add_depots("ssd", 6);
  add_depots("archive", 16);
  get_depot(7).set_free_bytes(0);
  EXPECT_TRUE(check_placeable(archive_, ClusterView(map_)));
  get_depot(9).set_state(pb::DEPOT_STATE_DOWN);
  EXPECT_EQ(check_placeable(archive_, ClusterView(map_)).error().code, ErrorCode::kNoSpace);
  get_depot(7).set_state(pb::DEPOT_STATE_LOST);

  // Staging is refused too, although the staging tier is healthy (P4).
  const Error error = make_placer().place_segment(archive_, {.is_staged = true}, random_).error();
  EXPECT_EQ(error.code, ErrorCode::kPolicyUnsatisfiable);
  EXPECT_THAT(error.message, HasSubstr("at most 7 in one room, but only 13 can be used"));
  EXPECT_THAT(error.message, HasSubstr("2 down"));
  EXPECT_THAT(make_placer().place_segment(capacity_, {}, random_).error().message,
              HasSubstr("the tier has 0 depots"));
}

TEST_F(PlacementTest, UsesAnImpairedDepotOnlyWithoutAnAlternative) {
  add_depots("ssd", 4);
  get_depot(1).mutable_health()->set_condition(pb::DepotHealth::CONDITION_IMPAIRED);
  get_depot(2).set_free_bytes(kCapacityBytes / 8);
  for (int trial = 0; trial < 100; ++trial) {
    EXPECT_THAT(make_placer().place_segment(mirror_, {}, random_).value(),
                testing::UnorderedElementsAre(2, 3, 4));
  }
  get_depot(2).set_state(pb::DEPOT_STATE_DOWN);
  EXPECT_THAT(make_placer().place_segment(mirror_, {}, random_).value(),
              testing::UnorderedElementsAre(1, 3, 4));
}

TEST_F(PlacementTest, StagesOnTheOwnTierIfTheStagingTierIsTooSmall) {
  add_depots("ssd", 3);
  add_depots("capacity", 9);
  EXPECT_THAT(make_placer().place_segment(capacity_, {.is_staged = true}, random_).value(),
              testing::AllOf(testing::SizeIs(4), testing::Each(testing::Gt(3))));
}

TEST_F(PlacementTest, StagesOnTheOwnTierOnceADepotWouldRefuseACodedCell) {
  add_depots("ssd", 4);
  add_depots("capacity", 9);
  for (DepotId id = 5; id <= 13; ++id) {
    get_depot(id).set_capacity_bytes(32 << 20);
    get_depot(id).set_free_bytes(get_reserved_bytes(get_depot(id), SpaceClass::kMigration) + 1);
  }
  const auto copysets = make_placer().place_segments(capacity_, {.is_staged = true}, 1, random_);
  EXPECT_THAT(copysets.value().front(), testing::Each(testing::Gt(4)));
}

TEST_F(PlacementTest, UsesFewCopysetsAlsoForReplacements) {
  add_depots("capacity", 600);
  const Placer placer = make_placer();
  get_depot(1).set_state(pb::DEPOT_STATE_LOST);
  const Placer degraded_placer = make_placer();
  std::set<std::set<DepotId>> copysets;
  for (int trial = 0; trial < 20'000; ++trial) {
    auto depots = placer.place_segment(capacity_, {}, random_).value();
    if (const auto lost = std::ranges::find(depots, 1U); lost != depots.end()) {
      std::vector<FragmentLocation> fragments;
      fragments.reserve(depots.size());
      for (const DepotId depot : depots) fragments.push_back({depot});
      *lost = degraded_placer
                  .place_replacement(capacity_, {}, fragments, lost - depots.begin(), random_)
                  .value();
    }
    copysets.emplace(depots.begin(), depots.end());
  }
  // 67 on each ring, and two for the replacements in each of the lost depot's.
  EXPECT_LE(copysets.size(), (67 + 2) * CopysetOptions().partition_count);
}

TEST_F(PlacementTest, SpreadsARebuildEvenlyOverManyDepotsOfALargeTier) {
  add_depots("capacity", 600);
  const Placer placer = make_placer();
  get_depot(1).set_state(pb::DEPOT_STATE_LOST);
  const Placer degraded_placer = make_placer();
  std::map<DepotId, int> fragment_counts, source_counts, target_counts;
  for (int trial = 0; trial < 30'000; ++trial) {
    const auto copysets = placer.place_segments(capacity_, {}, 4, random_).value();
    for (const std::vector<DepotId>& depots : copysets) {
      for (const DepotId depot : depots) ++fragment_counts[depot];
      const auto lost = std::ranges::find(depots, 1U);
      if (lost == depots.end()) continue;
      std::vector<FragmentLocation> fragments;
      for (const DepotId depot : depots) {
        fragments.push_back({depot});
        if (depot != 1) ++source_counts[depot];
      }
      ++target_counts[degraded_placer
                          .place_replacement(capacity_, {}, fragments, lost - depots.begin(),
                                             random_)
                          .value()];
    }
  }
  const auto has_counts = [](auto matcher) {
    return testing::Each(testing::Pair(testing::_, matcher));
  };
  const int mean_count = 30'000 * 4 * 9 / 600;
  EXPECT_THAT(fragment_counts, has_counts(testing::AllOf(testing::Gt(0.85 * mean_count),
                                                         testing::Lt(1.2 * mean_count))));
  EXPECT_GT(source_counts.size(), 100);
  EXPECT_THAT(source_counts, has_counts(testing::Lt(fragment_counts[1] / 4)));
  EXPECT_THAT(target_counts, has_counts(testing::Lt(fragment_counts[1] / 10)));
}

TEST_F(PlacementTest, PrefersDepotsWithMoreFreeSpace) {
  add_depots("capacity", 40);
  get_depot(1).set_free_bytes(kCapacityBytes / 10);
  const Placer placer = make_placer();
  std::map<DepotId, int> counts;
  for (int trial = 0; trial < 5000; ++trial) {
    const auto depots = placer.place_segment(capacity_, {}, random_);
    for (const DepotId depot : depots.value()) ++counts[depot];
  }
  EXPECT_LT(3 * counts[1], counts[2]);
  EXPECT_NEAR(counts[2], counts[3], 200);
}

TEST_F(PlacementTest, UsesBothRoomsAlthoughOneIsFullerOrPartlyExcluded) {
  add_depots("ssd", 8);
  for (const DepotId id : {1, 3, 5, 7}) get_depot(id).set_free_bytes(kCapacityBytes / 10);
  const std::vector<DepotId> excluded{1, 3};
  const auto is_in_first_room = [](DepotId id) { return id % 2 == 1; };
  const Placer placer = make_placer();
  for (int trial = 0; trial < 100; ++trial) {
    EXPECT_THAT(placer.place_segment(mirror_, {.excluded_depots = excluded}, random_).value(),
                testing::Contains(testing::Truly(is_in_first_room)));
  }

  for (const DepotId id : {5, 7})
    get_depot(id).mutable_health()->set_condition(pb::DepotHealth::CONDITION_IMPAIRED);
  EXPECT_THAT(make_placer().place_segment(mirror_, {.excluded_depots = excluded}, random_).value(),
              testing::Not(testing::Contains(testing::Truly(is_in_first_room))));
}

TEST_F(PlacementTest, SpreadsTheSegmentsOfOneCallEvenly) {
  add_depots("capacity", 12);
  const Placer placer = make_placer();
  for (int trial = 0; trial < 100; ++trial) {
    const auto copysets = placer.place_segments(capacity_, {}, 4, random_).value();
    std::map<DepotId, int> counts;
    for (const std::vector<DepotId>& depots : copysets) {
      EXPECT_EQ(std::set(depots.begin(), depots.end()).size(), 9);
      for (const DepotId depot : depots) ++counts[depot];
    }
    EXPECT_THAT(counts,
                testing::AllOf(testing::SizeIs(12), testing::Each(testing::Pair(testing::_, 3))));
  }
}

TEST_F(PlacementTest, ComputesWhatAPolicySurvives) {
  add_depots("archive", 16);
  const FaultTolerance tolerance = compute_fault_tolerance(archive_, ClusterView(map_));
  EXPECT_EQ(tolerance.depot_count, 4);
  EXPECT_EQ(tolerance.room_count, 0);
  EXPECT_EQ(tolerance.max_fragments_per_room, 7);
  archive_.set_data_count(7);
  archive_.set_parity_count(7);
  EXPECT_EQ(compute_fault_tolerance(archive_, ClusterView(map_)).room_count, 1);
}

TEST_F(PlacementTest, TierThatIsTooSmallImpliesNoRoomTolerance) {
  add_depots("archive", 3);
  const FaultTolerance tolerance = compute_fault_tolerance(archive_, ClusterView(map_));
  EXPECT_EQ(tolerance.room_count, 0);
  EXPECT_EQ(tolerance.max_fragments_per_room, 7);
}

TEST_F(PlacementTest, RoomToleranceDoesNotRestOnSmallRooms) {
  add_depots("ssd", 4);
  const FaultTolerance tolerance = compute_fault_tolerance(mirror_, ClusterView(map_));
  EXPECT_EQ(tolerance.room_count, 0);
  EXPECT_EQ(tolerance.current_room_count, 1);
}

TEST_F(PlacementTest, StagedCopiesFitWhereverTheirPolicyDoes) {
  add_depots("archive", 16);
  for (int round = 0; round < 2000; ++round) {
    const uint64_t room_count = 1 + random_() % 6;
    for (pb::DepotInfo& depot : *map_.mutable_depots()) {
      depot.set_room(std::to_string(std::min(random_() % room_count, random_() % room_count)));
    }
    archive_.set_data_count(2 + random_() % 6);
    archive_.set_parity_count(random_() % 8);
    archive_.set_room_count(random_() % (get_fragment_count(archive_) + 1));
    ASSERT_LE(get_room_limit(archive_, /*is_staged=*/true), get_room_limit(archive_));
    ASSERT_EQ(make_placer().place_segment(archive_, {.is_staged = true}, random_).has_value(),
              check_placeable(archive_, ClusterView(map_)).has_value())
        << archive_.ShortDebugString();
  }
}

TEST_F(PlacementTest, ValidatesPolicies) {
  for (const pb::Policy& policy : make_default_policies()) EXPECT_TRUE(validate_policy(policy));
  mirror_.set_name("two\nlines");
  capacity_.set_parity_count(kMaxFragmentCount);
  archive_.set_cell_size(1000);
  EXPECT_THAT(validate_policy(mirror_).error().message, HasSubstr("name"));
  EXPECT_THAT(validate_policy(capacity_).error().message, HasSubstr("parity_count 64"));
  EXPECT_THAT(validate_policy(archive_).error().message, HasSubstr("cell_size 1000"));
}

}  // namespace
}  // namespace exnode
