#include <gmock/gmock.h>

#include "support/layout_cluster.h"

namespace exnode::meta {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RenewalTest : public testing::Test, public LayoutCluster {
 protected:
  /// Leaves three depots up for mirrors, so that each holds every segment.
  RenewalTest() {
    pb::ClusterMap map = shards.get_cluster().get_map();
    for (int index = 3; index < 6; ++index)
      map.mutable_depots(index)->set_state(pb::DEPOT_STATE_DOWN);
    shards.set_cluster(map);
  }

  static AllocationId get_allocation(const pb::Segment& segment) {
    return std::ranges::find(segment.fragments(), kDepot, &pb::Fragment::depot)->allocation();
  }

  depot::ShardLeases& get_leases() {
    lease_tables.at(kDepot).collect_changes();
    return lease_tables.at(kDepot).get_leases(kShard);
  }

  static constexpr DepotId kDepot = 1;
};

TEST_F(RenewalTest, FencesAnExpiredWriterAndReclaimsItsLateBytes) {
  const InodeId inode = create_file();
  const pb::Segment segment = reserve_segment();
  store_bytes(segment, 10);
  renew_all_depots();
  EXPECT_EQ(count_stored_allocations(), 3);
  run_lease_period();
  EXPECT_EQ(count_stored_allocations(), 0);

  EXPECT_EQ(
      get_error_code(commit_extents(inode, store_bytes(segment, 20), {{0, 20, segment.id(), 0}})),
      ErrorCode::kReservationClosed);
  renew_all_depots();
  EXPECT_EQ(count_stored_allocations(), 0);
}

TEST_F(RenewalTest, KeepsAReplacedSegmentForAGracePeriod) {
  const InodeId inode = create_file();
  write_range(inode, 0, 10);
  write_range(inode, 0, 10);
  shards.advance_time(kLeasePeriod / 20);
  renew_all_depots();
  EXPECT_EQ(count_stored_allocations(), 6);
  shards.advance_time(kLeasePeriod / 5);
  renew_all_depots();
  EXPECT_EQ(count_stored_allocations(), 3);
}

TEST_F(RenewalTest, FindsLeftoverMissingAndShortAllocationsOnAnOldDisk) {
  const InodeId inode = create_file();
  const pb::Segment intact = write_range(inode, 0, 10);
  const pb::Segment leftover = write_range(inode, 10, 10);
  const pb::Segment shortened = reserve_segment();
  store_bytes(shortened, 5);
  const auto old_disk = depots[kDepot].allocations;
  ASSERT_TRUE(commit_extents(inode, store_bytes(shortened, 10), {{10, 10, shortened.id(), 0}}));
  const pb::Segment missing = write_range(inode, 20, 10);
  run_lease_period();
  ASSERT_THAT(list_index(scan_damaged_segments), IsEmpty());

  depots[kDepot].allocations = old_disk;
  restart_depot(kDepot);
  run_renewal_round(kDepot);

  EXPECT_TRUE(depots[kDepot].find_allocation(get_allocation(intact)));
  EXPECT_FALSE(depots[kDepot].find_allocation(get_allocation(leftover)));
  EXPECT_THAT(list_index(scan_damaged_segments), ElementsAre(shortened.id(), missing.id()));
  EXPECT_EQ(find_segment(get_store(), missing.id())->damaged_fragments(),
            uint64_t{1} << get_allocation(missing) % kMaxFragmentCount);
  EXPECT_EQ(run_renewal_round(kDepot).request_count, 1);
}

TEST_F(RenewalTest, AcceptsAnUncommittedTail) {
  const pb::Segment segment = write_range(create_file(), 0, 10);
  store_bytes(segment, 20);
  restart_depot(kDepot);
  run_renewal_round(kDepot);
  EXPECT_THAT(list_index(scan_damaged_segments), IsEmpty());
  EXPECT_EQ(run_renewal_round(kDepot).request_count, 1);
}

TEST_F(RenewalTest, RemovesOnlyTailsThatCannotHoldCommittedBytes) {
  const AllocationId intact = get_allocation(write_range(create_file(), 0, 10));
  const AllocationId shortened = get_allocation(write_range(create_file(), 0, 10));
  const pb::Segment open_segment = reserve_segment();
  store_bytes(open_segment, 10);
  depots[kDepot].append(shortened, 5);
  depots[kDepot].tail_ids = {intact, shortened, get_allocation(open_segment)};

  run_renewal_round(kDepot);

  EXPECT_THAT(depots[kDepot].tail_ids, ElementsAre(shortened, get_allocation(open_segment)));
}

TEST_F(RenewalTest, KeepsEverythingThatALaggingShardDoesNotKnow) {
  write_range(create_file(), 0, 10);
  run_renewal_round(kDepot);
  LayoutCluster lagging_replica;
  depot::ShardLeases& leases = get_leases();
  for (std::optional request = leases.start_round(); request;) {
    const auto reply = lagging_replica.call(op::kRenewLeases, *request).value();
    request = leases.handle_reply(*request, reply).value();
  }
  EXPECT_EQ(depots[kDepot].allocations.size(), 1);
  EXPECT_EQ(leases.get_unknown_count(), 1);

  run_renewal_round(kDepot);
  EXPECT_EQ(leases.get_unknown_count(), 0);
}

TEST_F(RenewalTest, ADelayedReplyCausesNoFalseDamage) {
  const InodeId inode = create_file();
  write_range(inode, 0, 10);
  const auto request = get_leases().start_round();
  const auto delayed_reply = call(op::kRenewLeases, request).value();
  write_range(inode, 0, 10);
  run_lease_period();

  ASSERT_TRUE(get_leases().handle_reply(request, delayed_reply));
  ASSERT_TRUE(call(op::kReportDamage, get_leases().make_damage_report().value()));
  run_renewal_round(kDepot);

  EXPECT_THAT(list_index(scan_damaged_segments), IsEmpty());
  EXPECT_EQ(depots[kDepot].allocations.size(), 1);
  EXPECT_EQ(run_renewal_round(kDepot).request_count, 1);
}

TEST_F(RenewalTest, KeepsAllocationsOfUnknownShardsAndOtherClusters) {
  depots[kDepot].append(make_id(9, kMaxFragmentCount), 10);
  depots[kDepot].append(make_id(kShard, 1000 * kMaxFragmentCount), 10);
  run_lease_period();
  EXPECT_EQ(count_stored_allocations(), 2);
  EXPECT_EQ(lease_tables.at(kDepot).count_unknown_allocations(kShard + 1), 2);

  auto request = get_leases().start_round();
  request.set_cluster_id(request.cluster_id() + 1);
  EXPECT_EQ(get_error_code(call(op::kRenewLeases, request)), ErrorCode::kPermissionDenied);
}

TEST_F(RenewalTest, RetriesAFailedDeletion) {
  store_bytes(reserve_segment(), 10);
  depots[kDepot].is_failing = true;
  run_lease_period();
  EXPECT_EQ(count_stored_allocations(), 1);
  depots[kDepot].is_failing = false;
  run_renewal_round(kDepot);
  EXPECT_EQ(count_stored_allocations(), 0);
}

TEST_F(RenewalTest, CostFollowsChurn) {
  constexpr uint64_t kSegmentCount = 10'000;
  std::vector<InodeId> inodes;
  for (uint64_t index = 0; index < kSegmentCount; ++index) {
    write_range(inodes.emplace_back(create_file()), 0, 10);
  }
  run_renewal_round(kDepot);
  EXPECT_LT(run_renewal_round(kDepot).byte_count, 64);
  restart_depot(kDepot);
  EXPECT_LT(run_renewal_round(kDepot).byte_count, 64);

  delete_file(inodes[1]);
  shards.advance_time(kLeasePeriod / 4);
  EXPECT_LT(run_renewal_round(kDepot).byte_count, 64);
  EXPECT_EQ(depots[kDepot].allocations.size(), kSegmentCount - 1);

  // A new leader does not know the recent releases, so the digests must find this one.
  delete_file(inodes[5000]);
  shards.advance_time(kLeasePeriod / 4);
  shards.restart_leader(kShard);
  EXPECT_LT(run_renewal_round(kDepot).byte_count, 8192);
  EXPECT_EQ(depots[kDepot].allocations.size(), kSegmentCount - 2);
}

}  // namespace
}  // namespace exnode::meta
