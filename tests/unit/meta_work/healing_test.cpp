#include "rpc/error_conversion.h"
#include "work_fixture.h"

namespace exnode::meta {
namespace {

class HealingTest : public WorkTest {
 protected:
  HealingTest() { CHECK(set_policy(kRootInode, kCapacity)); }

  pb::Segment create_segment(const std::string& name, uint64_t length = 6 * kMiB) {
    return write_range(create_file(kRootInode, name, 0), 0, length);
  }
  bool uses_depot(SegmentId segment, DepotId depot) {
    return std::ranges::count(get_segment(segment).fragments(), depot, &pb::Fragment::depot) > 0;
  }
  void report_damage(const pb::Fragment& fragment) {
    pb::ReportDamageRequest request;
    request.set_depot(fragment.depot());
    request.add_allocations(fragment.allocation());
    call(op::kReportDamage, 0, request);
  }
};

TEST_F(HealingTest, RepairsLostDepotButNotOneThatIsOnlyDown) {
  const pb::Segment segment = create_segment("file");
  const DepotId depot = segment.fragments(2).depot();

  set_depot_state(depot, pb::DEPOT_STATE_DOWN);
  run_migrator_for(5s);
  EXPECT_TRUE(uses_depot(segment.id(), depot));
  set_depot_state(depot, pb::DEPOT_STATE_LOST);
  shards_.advance_time(kTickInterval);
  EXPECT_EQ(get_status(0).degraded_segments(), 1);
  run_migrator_for(3s);
  EXPECT_FALSE(uses_depot(segment.id(), depot));
  EXPECT_EQ(get_status(0).degraded_segments(), 0);
}

TEST_F(HealingTest, RepairsMostEndangeredSegmentFirst) {
  const pb::Segment first = create_segment("first");
  const pb::Segment second = create_segment("second");
  const pb::Segment third = create_segment("third");
  report_damage(first.fragments(0));
  for (int index = 0; index < 3; ++index) report_damage(second.fragments(index));
  for (int index = 0; index < 2; ++index) report_damage(third.fragments(index));

  for (const pb::Segment& expected : {second, third, first}) {
    const pb::Claim claim = poll_claim(0);
    EXPECT_EQ(claim.repair().segment(), expected.id());
    EXPECT_EQ(claim.priority(), pb::PRIORITY_REPAIR);
  }
  EXPECT_EQ(poll_claim(0).id(), 0);
}

TEST_F(HealingTest, ReportsSegmentWithTooFewFragmentsAndRepairsItWhenDepotReturns) {
  const pb::Segment segment = create_segment("file");
  for (int index = 0; index < 4; ++index) {
    set_depot_state(segment.fragments(index).depot(), pb::DEPOT_STATE_LOST);
  }
  EXPECT_EQ(poll_claim(0).id(), 0);
  EXPECT_EQ(get_status(0).unavailable_segments(), 1);

  set_depot_state(segment.fragments(0).depot(), pb::DEPOT_STATE_UP);
  EXPECT_EQ(poll_claim(0).repair().allocations_size(), 3);
}

TEST_F(HealingTest, RecodesLiveBytesWhenFragmentCannotBeRebuilt) {
  const InodeId file = create_file(kRootInode, "file", 0);
  const pb::Segment segment = write_range(file, 0, 6 * kMiB);
  report_damage(segment.fragments(0));

  for (int count = 0; count < 10 && list_extents(file)[0].segment == segment.id(); ++count) {
    const pb::Claim claim = poll_claim(0);
    if (claim.has_copy()) execute_copy(0, claim.copy());
    pb::ClaimResult result;
    result.set_claim(claim.id());
    if (claim.has_repair())
      *result.mutable_error() = rpc::encode_error({ErrorCode::kCorrupt, "CRC"});
    report_result(0, result);
  }

  EXPECT_NE(list_extents(file)[0].segment, segment.id());
  EXPECT_TRUE(is_migrated(file, kCapacity));
}

TEST_F(HealingTest, RewritesAgainAfterPolicyChangeHasDroppedTheTask) {
  const InodeId file = create_file(kRootInode, "file", 0);
  const pb::Segment segment = write_range(file, 0, 6 * kMiB);
  report_damage(segment.fragments(0));

  for (int count = 0; count < 20 && list_extents(file)[0].segment == segment.id(); ++count) {
    const pb::Claim claim = poll_claim(0);
    if (claim.has_copy()) execute_copy(0, claim.copy());
    pb::ClaimResult result;
    result.set_claim(claim.id());
    if (claim.has_repair())
      *result.mutable_error() = rpc::encode_error({ErrorCode::kCorrupt, "CRC"});
    report_result(0, result);
    if (count != 0) continue;
    for (const PolicyId policy : {kArchive, kCapacity}) {
      shards_.advance_time(1s);
      ASSERT_TRUE(set_policy(file, policy));
    }
  }

  EXPECT_NE(list_extents(file)[0].segment, segment.id());
}

TEST_F(HealingTest, ReturningDepotsCauseNoCopyAfterFailedRepairs) {
  const pb::Segment segment = create_segment("file");
  std::vector<DepotId> lost_depots{segment.fragments(0).depot()};
  for (DepotId depot = 7; depot <= 18; ++depot) {
    if (!uses_depot(segment.id(), depot)) lost_depots.push_back(depot);
  }
  for (const DepotId depot : lost_depots) set_depot_state(depot, pb::DEPOT_STATE_LOST);
  pb::ClaimResult result;
  result.set_claim(poll_claim(0).id());
  *result.mutable_error() = rpc::encode_error({ErrorCode::kPolicyUnsatisfiable, "no spare depot"});
  report_result(0, result);
  EXPECT_THAT(get_status(0).delay_reason(), testing::HasSubstr("no spare depot"));

  for (const DepotId depot : lost_depots) set_depot_state(depot, pb::DEPOT_STATE_UP);
  run_migrator_for(5s);

  EXPECT_EQ(copied_bytes_, 0);
  EXPECT_EQ(get_status(0).degraded_segments(), 0);
}

class RebuildShareTest : public HealingTest {
 protected:
  /// Damages `damaged_count` fragments of each new segment, all on the same depots.
  void create_degraded_segments(int segment_count, DepotId damaged_count) {
    for (int index = 0, count = 0; count < segment_count; ++index) {
      const pb::Segment segment = create_segment(fmt::format("degraded{}", index));
      const auto is_damaged = [&](const pb::Fragment& fragment) {
        return fragment.depot() >= 7 && fragment.depot() < 7 + damaged_count;
      };
      if (std::ranges::count_if(segment.fragments(), is_damaged) < damaged_count) continue;
      for (const pb::Fragment& fragment : segment.fragments()) {
        if (is_damaged(fragment)) report_damage(fragment);
      }
      ++count;
    }
  }
  void start_migration() {
    const InodeId file = create_file(kRootInode, "migrating", 0);
    for (uint64_t index = 0; index < 64; ++index) write_range(file, index * 96 * kMiB, 96 * kMiB);
    CHECK(set_policy(file, kArchive));
  }
  /// Returns the repairs that `worker_count` workers hold once they have finished many copies and
  /// no repair.
  int count_held_repairs(int worker_count) {
    shards_.advance_time(1500ms);
    std::deque<pb::Claim> copies;
    int repair_count = 0;
    for (int step = 0; step < 3 * worker_count && repair_count < worker_count; ++step) {
      if (repair_count + std::ssize(copies) == worker_count) {
        execute_claim(0, copies.front());
        copies.pop_front();
      }
      const pb::Claim claim = call(op::kTakeClaim, 0, pb::TakeClaimRequest());
      if (claim.has_copy()) copies.push_back(claim);
      repair_count += claim.has_repair() ? 1 : 0;
    }
    return repair_count;
  }
};

TEST_F(RebuildShareTest, SlowRebuildsLeaveAboutHalfOfTheWorkersToMigration) {
  create_degraded_segments(20, 1);
  start_migration();
  EXPECT_THAT(count_held_repairs(16), testing::AllOf(testing::Ge(8), testing::Le(9)));
}

TEST_F(RebuildShareTest, EndangeredSegmentsMayTakeAllWorkers) {
  create_degraded_segments(20, 3);
  start_migration();
  EXPECT_EQ(count_held_repairs(16), 16);
}

TEST_F(RebuildShareTest, OneDepotTakesNoMoreWorkersThanItsSourcesCanSupply) {
  create_degraded_segments(100, 1);
  EXPECT_EQ(count_held_repairs(100), 256 / kShardCount);
}

TEST_F(HealingTest, DrainsDepot) {
  const pb::Segment segment = create_segment("file");
  const DepotId depot = segment.fragments(0).depot();

  edit_depot(depot, [](pb::DepotInfo& info) { info.set_is_draining(true); });
  shards_.advance_time(kTickInterval);
  EXPECT_EQ(get_status(0).draining_segments(), 1);
  EXPECT_EQ(get_status(0).degraded_segments(), 0);
  run_migrator_for(1s);
  EXPECT_FALSE(uses_depot(segment.id(), depot));
}

TEST_F(HealingTest, RebalancesOntoEmptyDepot) {
  constexpr DepotId kNewDepot = 18;
  set_depot_state(kNewDepot, pb::DEPOT_STATE_DOWN);
  const pb::Segment segment = create_segment("file");
  for (DepotId depot = 7; depot < kNewDepot; ++depot) {
    edit_depot(depot, [](pb::DepotInfo& info) { info.set_used_bytes(kGiB); });
  }
  set_depot_state(kNewDepot, pb::DEPOT_STATE_UP);

  for (int count = 0; count < 40 && !uses_depot(segment.id(), kNewDepot); ++count) {
    const pb::Claim claim = poll_claim(0);
    if (claim.id() != 0) execute_claim(0, claim);
  }
  EXPECT_TRUE(uses_depot(segment.id(), kNewDepot));
}

TEST_F(HealingTest, RebalancingWaitsForARebuild) {
  constexpr DepotId kNewDepot = 18;
  set_depot_state(kNewDepot, pb::DEPOT_STATE_DOWN);
  const pb::Segment intact = create_segment("intact");
  report_damage(create_segment("degraded").fragments(0));
  for (DepotId depot = 7; depot < kNewDepot; ++depot) {
    edit_depot(depot, [](pb::DepotInfo& info) { info.set_used_bytes(kGiB); });
  }
  set_depot_state(kNewDepot, pb::DEPOT_STATE_UP);
  const pb::Claim rebuild = poll_claim(0);
  ASSERT_EQ(rebuild.priority(), pb::PRIORITY_REPAIR);

  pb::ReportClaimsRequest heartbeat;
  heartbeat.add_active(rebuild.id());
  for (int count = 0; count < 40; ++count) {
    ASSERT_EQ(poll_claim(0).id(), 0);
    call(op::kReportClaims, 0, heartbeat);
  }
  execute_claim(0, rebuild);
  run_migrator_for(30s);
  EXPECT_TRUE(uses_depot(intact.id(), kNewDepot));
}

TEST_F(HealingTest, RebalancingSkipsSegmentThatHasFragmentOnTarget) {
  const DepotId target = create_segment("file").fragments(0).depot();
  for (DepotId depot = 7; depot <= 18; ++depot) {
    if (depot != target) edit_depot(depot, [](pb::DepotInfo& info) { info.set_used_bytes(kGiB); });
  }

  for (int count = 0; count < 40; ++count) ASSERT_EQ(poll_claim(0).id(), 0);
}

TEST_F(HealingTest, CompactsMostlyDeadSegment) {
  const InodeId file = create_file(kRootInode, "file", 0);
  const pb::Segment segment = write_range(file, 0, 12 * kMiB);
  write_range(file, 0, 3 * kMiB);
  run_migrator_for(6s);
  EXPECT_EQ(copied_bytes_, 0);

  write_range(file, 3 * kMiB, 6 * kMiB);
  run_migrator_for(6s);
  EXPECT_EQ(copied_bytes_, 3 * kMiB);
  EXPECT_NE(list_extents(file).back().segment, segment.id());
}

TEST_F(HealingTest, DefragmentsFileOfManySmallExtents) {
  ASSERT_TRUE(set_policy(kRootInode, kMirror));
  const InodeId file = create_file(kRootInode, "file", 16 * kMiB);
  for (uint64_t index = 0; index < 400; ++index) write_range(file, index * 32 * kKiB, 4 * kKiB);
  ASSERT_GE(list_extents(file).size(), 800);

  run_migrator_for(20s);

  EXPECT_LE(list_extents(file).size(), 128)
      << "only the last page, which has not split, stays fragmented";
  EXPECT_EQ(get_inode(file).mapped_bytes(), 16 * kMiB);
}

}  // namespace
}  // namespace exnode::meta
