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
