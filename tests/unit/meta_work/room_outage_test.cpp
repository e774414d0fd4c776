#include "exnode/space.h"
#include "protocol/operations/maintenance.h"
#include "work_fixture.h"

namespace exnode::meta {
namespace {

using testing::HasSubstr;

/// The `ssd` tier of the test map.
constexpr std::array<DepotId, 3> kRoomA{1, 3, 5};
constexpr std::array<DepotId, 3> kRoomB{2, 4, 6};

class RoomOutageTest : public WorkTest {
 protected:
  void create_segments(int count) {
    for (int index = 0; index < count; ++index) {
      const InodeId file = create_file(kRootInode, std::to_string(segments_.size()), 0);
      segments_.push_back(write_range(file, 0, kMiB).id());
    }
  }
  void set_room_state(const std::array<DepotId, 3>& room, pb::DepotState state) {
    for (const DepotId depot : room) set_depot_state(depot, state);
  }
  void set_fill_percent(const std::array<DepotId, 3>& room, uint64_t percent) {
    for (const DepotId depot : room) {
      edit_depot(depot, [&](pb::DepotInfo& info) {
        info.set_used_bytes(info.capacity_bytes() / 100 * percent);
        info.set_free_bytes(info.capacity_bytes() - info.used_bytes());
      });
    }
  }
  /// Returns the number of segments for each number of copies in room a.
  std::map<int, int> count_by_copies_in_room_a() {
    std::map<int, int> counts;
    for (const SegmentId id : segments_) {
      ++counts[static_cast<int>(std::ranges::count_if(
          get_segment(id).fragments(), [](const auto& entry) { return entry.depot() % 2 == 1; }))];
    }
    return counts;
  }
  Result<pb::ReserveFragmentReply> reserve_rebuild(const pb::Segment& segment, int index) {
    pb::ReserveFragmentRequest request;
    request.set_segment(segment.id());
    request.set_allocation(segment.fragments(index).allocation());
    request.set_priority(pb::PRIORITY_REPAIR);
    return shards_.call(op::kReserveFragment, 0, request, get_caller(0));
  }

  std::vector<SegmentId> segments_;
};

TEST_F(RoomOutageTest, RebuildsOnlyEndangeredSegmentsInAFullRoom) {
  create_segments(20);
  ASSERT_GT(count_by_copies_in_room_a()[1], 0);
  set_fill_percent(kRoomA, 70);
  set_room_state(kRoomB, pb::DEPOT_STATE_LOST);
  run_migrator_for(5s);

  EXPECT_EQ(count_by_copies_in_room_a(), (std::map<int, int>{{2, 20}}));
  EXPECT_THAT(get_status(0).delay_reason(), HasSubstr("the space that users' writes need"));

  // The operator gives the room up.
  for (const DepotId id : kRoomB)
    edit_depot(id, [](pb::DepotInfo& info) { info.set_is_draining(true); });
  run_migrator_for(5s);
  EXPECT_EQ(count_by_copies_in_room_a(), (std::map<int, int>{{3, 20}}));
  EXPECT_EQ(get_status(0).delay_reason(), "");
}

TEST_F(RoomOutageTest, RestoresTheSpreadOfSegmentsThatWereRebuiltOrWrittenMeanwhile) {
  create_segments(10);
  set_room_state(kRoomB, pb::DEPOT_STATE_LOST);
  create_segments(10);
  run_migrator_for(20s);
  ASSERT_EQ(count_by_copies_in_room_a(), (std::map<int, int>{{3, 20}}));

  set_room_state(kRoomB, pb::DEPOT_STATE_UP);
  run_migrator_for(8s);
  EXPECT_EQ(count_by_copies_in_room_a(), (std::map<int, int>{{2, 20}}));
}

TEST_F(RoomOutageTest, SpreadsSegmentsIntoAFullerRoom) {
  set_room_state(kRoomA, pb::DEPOT_STATE_DOWN);
  create_segments(10);
  set_fill_percent(kRoomA, 70);
  set_fill_percent(kRoomB, 50);
  set_room_state(kRoomA, pb::DEPOT_STATE_UP);
  run_migrator_for(8s);
  EXPECT_EQ(count_by_copies_in_room_a(), (std::map<int, int>{{1, 10}}));
}

TEST_F(RoomOutageTest, DoesNotSpreadSegmentsIntoAFullerRoomOfSmallDepots) {
  set_room_state(kRoomA, pb::DEPOT_STATE_DOWN);
  create_segments(10);
  for (const DepotId id : kRoomA)
    edit_depot(id, [](pb::DepotInfo& info) { info.set_capacity_bytes(info.capacity_bytes() / 4); });
  set_fill_percent(kRoomA, 70);
  set_fill_percent(kRoomB, 50);
  set_room_state(kRoomA, pb::DEPOT_STATE_UP);
  run_migrator_for(8s);
  EXPECT_EQ(count_by_copies_in_room_a(), (std::map<int, int>{{0, 10}}));
}

TEST_F(RoomOutageTest, SpreadsASegmentThatWasReservedDuringTheOutageAndWrittenLater) {
  set_room_state(kRoomB, pb::DEPOT_STATE_DOWN);
  const pb::Segment segment = reserve_segment(0, kMirror);
  set_room_state(kRoomB, pb::DEPOT_STATE_UP);
  pb::KeepReservationsRequest heartbeat;
  heartbeat.add_in_use(segment.id());
  for (int second = 0; second < 7; ++second) {  // Past the first scan.
    call(op::kKeepReservations, 0, heartbeat);
    run_migrator_for(1s);
  }
  pb::CommitWriteRequest request;
  request.set_inode(create_file(kRootInode, "late", 0));
  *request.add_progress() = make_progress(segment, kMiB);
  *request.add_extents() = to_proto(Extent{0, kMiB, segment.id(), 0});
  call(op::kCommitWrite, 0, request);
  close_reservation(segment.id());
  segments_.push_back(segment.id());

  run_migrator_for(8s);
  EXPECT_EQ(count_by_copies_in_room_a(), (std::map<int, int>{{2, 1}}));
}

TEST_F(RoomOutageTest, RebalancesAnUnderfullRoomWithoutLosingTheSpread) {
  create_segments(20);
  set_fill_percent(kRoomA, 90);
  set_fill_percent(kRoomB, 50);
  run_migrator_for(40s);
  EXPECT_EQ(count_by_copies_in_room_a(), (std::map<int, int>{{1, 20}}));
}

TEST_F(RoomOutageTest, RebuildOfOneDepotKeepsTheSpread) {
  create_segments(40);
  set_depot_state(kRoomB[0], pb::DEPOT_STATE_LOST);
  run_migrator_for(2s);
  EXPECT_EQ(get_status(0).degraded_segments(), 0);
  EXPECT_EQ(count_by_copies_in_room_a()[3], 0);
}

TEST_F(RoomOutageTest, OnlyAnEndangeredSegmentTakesTheHeadroomOfUsers) {
  create_segments(1);
  const pb::Segment segment = get_segment(segments_[0]);
  for (DepotId depot = 1; depot <= 6; ++depot) {
    edit_depot(depot, [](pb::DepotInfo& info) {
      info.set_free_bytes(get_reserved_bytes(info, SpaceClass::kMigration));
    });
  }
  set_depot_state(segment.fragments(0).depot(), pb::DEPOT_STATE_LOST);
  EXPECT_EQ(reserve_rebuild(segment, 0).error().code, ErrorCode::kNoSpace);
  set_depot_state(segment.fragments(1).depot(), pb::DEPOT_STATE_DOWN);
  EXPECT_TRUE(reserve_rebuild(segment, 0));
}

TEST_F(RoomOutageTest, EndangeredSegmentPrefersADepotThatKeepsTheHeadroomOfUsers) {
  create_segments(20);
  set_room_state(kRoomB, pb::DEPOT_STATE_LOST);
  for (const DepotId depot : kRoomA) {
    edit_depot(depot, [&](pb::DepotInfo& info) {
      info.set_free_bytes(get_reserved_bytes(info, SpaceClass::kMigration) +
                          (depot == 1 ? 0 : 2 * kMiB));
    });
  }
  const auto is_in_room_b = [](const pb::Fragment& fragment) { return fragment.depot() % 2 == 0; };
  int endangered_count = 0;
  for (const SegmentId id : segments_) {
    const pb::Segment segment = get_segment(id);
    const auto& fragments = segment.fragments();
    if (std::ranges::count_if(fragments, is_in_room_b) != 2) continue;
    ++endangered_count;
    const auto index = std::ranges::find_if(fragments, is_in_room_b) - fragments.begin();
    const auto reply = reserve_rebuild(segment, static_cast<int>(index)).value();
    EXPECT_NE(reply.replacement().depot(), 1);
    // The cluster map lags, so the depot has to enforce the limit too.
    EXPECT_EQ(reply.segment().reserve_access(), pb::RESERVE_ACCESS_MIGRATION);
  }
  EXPECT_GT(endangered_count, 0);
}

TEST_F(RoomOutageTest, ReturnOfADepotCancelsItsPlannedRebuild) {
  create_segments(1);
  const pb::Segment segment = get_segment(segments_[0]);
  set_depot_state(segment.fragments(0).depot(), pb::DEPOT_STATE_LOST);
  ASSERT_EQ(poll_claim(0).repair().segment(), segment.id());
  set_depot_state(segment.fragments(0).depot(), pb::DEPOT_STATE_UP);
  EXPECT_EQ(reserve_rebuild(segment, 0).error().code, ErrorCode::kConflict);
}

TEST_F(RoomOutageTest, EmptyDepotReceivesFragmentsWhileAnotherClaimIsActive) {
  set_depot_state(6, pb::DEPOT_STATE_DOWN);
  create_segments(10);
  for (DepotId depot = 1; depot < 6; ++depot)
    edit_depot(depot, [](pb::DepotInfo& info) { info.set_used_bytes(kGiB); });
  set_depot_state(6, pb::DEPOT_STATE_UP);
  ASSERT_TRUE(set_policy(create_file(kRootInode, "migrating", kMiB), kCapacity));
  pb::ReportClaimsRequest report;
  report.add_active(poll_claim(0).id());
  ASSERT_NE(report.active(0), 0);

  pb::Claim claim;
  for (int count = 0; count < 40 && claim.id() == 0; ++count) {
    ASSERT_EQ(call(op::kReportClaims, 0, report).expired_size(), 0);
    claim = poll_claim(0);
  }
  EXPECT_TRUE(claim.has_repair());
}

TEST_F(RoomOutageTest, AssessmentCountsEachSegmentOnceAcrossPages) {
  create_segments(3000);
  std::map<int, int> counts = count_by_copies_in_room_a();
  const auto assess_outage = [&](std::span<const DepotId> depots) {
    pb::AssessOutageRequest request;
    request.mutable_depots()->Add(depots.begin(), depots.end());
    std::array<uint64_t, 3> totals{};
    for (int page_count = 1;; ++page_count) {
      const pb::OutageAssessment page = call(op::kAssessOutage, 0, request);
      totals[0] += page.affected_segments();
      totals[1] += page.endangered_segments();
      totals[2] += page.unreadable_segments();
      if (!page.has_next_cursor()) {
        EXPECT_GT(page_count, 1);
        return totals;
      }
      *request.mutable_cursor() = page.next_cursor();
    }
  };
  EXPECT_THAT(assess_outage(kRoomA), testing::ElementsAre(3000, counts[2], 0));
  EXPECT_THAT(assess_outage(std::array<DepotId, 6>{1, 2, 3, 4, 5, 6}),
              testing::ElementsAre(3000, 0, 3000));
}

}  // namespace
}  // namespace exnode::meta
