#include "work_fixture.h"

namespace exnode::meta {
namespace {

class PlacementRepairTest : public WorkTest {
 protected:
  PlacementRepairTest() {
    CHECK(set_policy(kRootInode, kCapacity));
    segment_ = write_range(create_file(kRootInode, "file", 0), 0, 6 * kMiB);
  }

  void move_to_one_host(std::initializer_list<int> indexes) {
    for (const int index : indexes) {
      edit_depot(segment_.fragments(index).depot(),
                 [](pb::DepotInfo& depot) { depot.set_host("shared"); });
    }
  }
  size_t count_hosts() {
    std::set<std::string> hosts;
    const pb::Segment segment = get_segment(segment_.id());
    for (const pb::Fragment& fragment : segment.fragments()) {
      hosts.insert(shards_.get_cluster().find_depot(fragment.depot())->host());
    }
    return hosts.size();
  }
  void expect_report_and_repair() {
    shards_.advance_time(2s);
    EXPECT_EQ(get_status(0).misplaced_segments(), 1);
    EXPECT_EQ(get_status(0).degraded_segments(), 0);
    run_migrator_for(3s);
    EXPECT_EQ(count_hosts(), 9);
    EXPECT_EQ(get_status(0).misplaced_segments(), 0);
  }

  pb::Segment segment_;
};

TEST_F(PlacementRepairTest, RelabelledDepotsAreSeparated) {
  move_to_one_host({1, 4, 7});
  expect_report_and_repair();
}

TEST_F(PlacementRepairTest, NewLeaderFindsWhatChangedBeforeItsTerm) {
  move_to_one_host({0, 8});
  shards_.restart_leader(0);
  expect_report_and_repair();
}

TEST_F(PlacementRepairTest, NewLeaderChecksRelabeledDepotsBeforeItsScanReachesThem) {
  const InodeId file = create_file(kRootInode, "large", 0);
  for (uint64_t index = 0; index < 8000; ++index) write_range(file, index * 6 * kMiB, 6 * kMiB);
  CHECK(set_policy(kRootInode, kMirror));
  segment_ = write_range(create_file(kRootInode, "last", 0), 0, kMiB);
  move_to_one_host({0, 1});
  edit_depot(segment_.fragments(0).depot(), [](auto& depot) { depot.set_was_relabeled(true); });
  shards_.restart_leader(0);
  shards_.advance_time(1s);
  EXPECT_EQ(get_status(0).misplaced_segments(), 1);
}

TEST_F(PlacementRepairTest, ConflictWithADownDepotIsRepairedWhenItReturns) {
  set_depot_state(segment_.fragments(2).depot(), pb::DEPOT_STATE_DOWN);
  move_to_one_host({2, 3});
  run_migrator_for(40s);
  set_depot_state(segment_.fragments(2).depot(), pb::DEPOT_STATE_UP);
  expect_report_and_repair();
}

TEST_F(PlacementRepairTest, SegmentWithSeveralFaultsCountsOnceInEachFigure) {
  move_to_one_host({7, 8});
  for (const int index : {0, 1}) {
    pb::ReportDamageRequest request;
    request.set_depot(segment_.fragments(index).depot());
    request.add_allocations(segment_.fragments(index).allocation());
    call(op::kReportDamage, 0, request);
    set_depot_state(segment_.fragments(index + 2).depot(), pb::DEPOT_STATE_DOWN);
  }
  edit_depot(segment_.fragments(5).depot(), [](auto& depot) { depot.set_is_draining(true); });
  shards_.advance_time(2s);
  const pb::WorkStatus status = get_status(0);
  EXPECT_THAT((std::array{status.degraded_segments(), status.unavailable_segments(),
                          status.misplaced_segments(), status.draining_segments()}),
              testing::Each(1));
}

}  // namespace
}  // namespace exnode::meta
