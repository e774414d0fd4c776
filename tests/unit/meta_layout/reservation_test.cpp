#include <gmock/gmock.h>

#include "exnode/placement.h"
#include "support/layout_cluster.h"

namespace exnode::meta {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ReservationTest : public testing::Test, public LayoutCluster {
 protected:
  bool send_heartbeat(ReservationId reservation) {
    pb::KeepReservationsRequest request;
    request.add_in_use(reservation);
    return call(op::kKeepReservations, request).value().closed().empty();
  }

  Result<pb::ReserveFragmentReply> reserve_fragment(const pb::Segment& segment, int index) {
    pb::ReserveFragmentRequest request;
    request.set_segment(segment.id());
    request.set_allocation(segment.fragments(index).allocation());
    request.add_excluded_depots(segment.fragments(index).depot());
    return call(op::kReserveFragment, request);
  }

  Result<pb::Empty> replace_fragment(const pb::ReserveFragmentReply& reply,
                                     uint32_t checksum_error = 0) {
    const pb::Fragment& replacement = reply.replacement();
    depots[replacement.depot()].append(
        replacement.allocation(), get_fragment_length(reply.segment(), reply.fragment_index()));
    pb::ReplaceFragmentRequest request;
    request.set_segment(reply.segment().id());
    request.set_allocation(replacement.allocation());
    request.set_checksum(replacement.checksum() + checksum_error);
    return call(op::kReplaceFragment, request);
  }
};

TEST_F(ReservationTest, HeartbeatsKeepASegmentWithoutLiveBytesUsable) {
  const InodeId inode = create_file();
  const pb::Segment segment = reserve_segment();
  const pb::SegmentProgress progress = store_bytes(segment, 10);
  ASSERT_TRUE(commit_extents(inode, progress, {{0, 5, segment.id(), 0}}));
  resize_file(inode, pb::ResizeRequest::MODE_TRUNCATE, 0);
  for (int step = 0; step < 24; ++step) {
    shards.advance_time(kLeasePeriod / 12);
    if (step == 5) shards.restart_leader(kShard);
    ASSERT_TRUE(send_heartbeat(segment.id()));
    renew_all_depots();
  }
  EXPECT_TRUE(commit_extents(inode, progress, {{0, 5, segment.id(), 5}}));
  EXPECT_EQ(count_stored_allocations(), 3);
}

TEST_F(ReservationTest, ClosesWhenTheSessionEnds) {
  const pb::Segment segment = reserve_segment();
  shards.close_session(session);
  shards.advance_time(kTickInterval);
  EXPECT_FALSE(find_segment(get_store(), segment.id()));
}

TEST_F(ReservationTest, ClosesOnlySegmentsThatNewLabelsMisplace) {
  const pb::Segment segment = reserve_segment();
  pb::ClusterMap map = shards.get_cluster().get_map();
  for (const int index : {0, 1}) {
    EXPECT_TRUE(send_heartbeat(segment.id()));
    std::ranges::find(*map.mutable_depots(), segment.fragments(index).depot(), &pb::DepotInfo::id)
        ->set_host("new");
    shards.set_cluster(map);
    shards.advance_time(2 * kTickInterval);
  }
  EXPECT_FALSE(send_heartbeat(segment.id()));
}

TEST_F(ReservationTest, LeavesHeadroomForUsersAndLetsAFullTierRecover) {
  pb::ClusterMap map = shards.get_cluster().get_map();
  const auto set_free_bytes = [&](SpaceClass exhausted_class) {
    for (auto& depot : *map.mutable_depots()) {
      depot.set_free_bytes(get_reserved_bytes(depot, exhausted_class));
    }
    shards.set_cluster(map);
  };
  pb::ReserveRequest user;
  user.set_policy(kCapacity);
  user.set_count(4);
  pb::ReserveRequest migration = user;
  migration.set_priority(pb::PRIORITY_MIGRATION);

  set_free_bytes(SpaceClass::kMigration);
  EXPECT_EQ(call(op::kReserve, user).value().segments_size(), 4);
  EXPECT_EQ(get_error_code(call(op::kReserve, migration)), ErrorCode::kNoSpace);

  set_free_bytes(SpaceClass::kUser);
  migration.set_is_reclaiming_space(true);
  EXPECT_EQ(get_error_code(call(op::kReserve, user)), ErrorCode::kNoSpace);
  EXPECT_EQ(call(op::kReserve, migration).value().segments_size(), 1);
  EXPECT_EQ(get_error_code(call(op::kReserve, migration)), ErrorCode::kNoSpace);
  shards.advance_time(1s);
  EXPECT_TRUE(call(op::kReserve, migration));
}

TEST_F(ReservationTest, RepairSealsTheSegmentAndRequiresTheRecordedChecksum) {
  const InodeId inode = create_file();
  const pb::Segment segment = reserve_segment();
  ASSERT_TRUE(commit_extents(inode, store_bytes(segment, 10), {{0, 10, segment.id(), 0}}));
  const pb::Fragment& damaged = segment.fragments(1);
  const auto reply = reserve_fragment(segment, 1).value();
  depots[damaged.depot()].mark_damaged(damaged.allocation());
  renew_all_depots();
  EXPECT_THAT(list_index(scan_damaged_segments), ElementsAre(segment.id()));
  EXPECT_EQ(get_error_code(commit_extents(inode, store_bytes(segment, 20), {})),
            ErrorCode::kReservationClosed);

  EXPECT_EQ(get_error_code(replace_fragment(reply, 1)), ErrorCode::kCorrupt);
  EXPECT_TRUE(replace_fragment(reply));
  EXPECT_TRUE(replace_fragment(reply));

  run_lease_period();
  EXPECT_EQ(find_segment(get_store(), segment.id())->segment().fragments(1).allocation(),
            reply.replacement().allocation());
  EXPECT_THAT(list_index(scan_damaged_segments), IsEmpty());
  EXPECT_FALSE(depots[damaged.depot()].find_allocation(damaged.allocation()));
  EXPECT_EQ(count_stored_allocations(), 3);
  EXPECT_EQ(get_error_code(reserve_fragment(segment, 1)), ErrorCode::kConflict);
}

TEST_F(ReservationTest, ConcurrentRepairsKeepTheHostAndRoomRules) {
  for (int trial = 0; trial < 20; ++trial) {
    const pb::Segment segment = write_range(create_file(kArchive), 0, 1 << 20);
    std::vector<pb::ReserveFragmentReply> replies;
    for (int index = 0; index < segment.fragments_size(); ++index) {
      if (const auto reply = reserve_fragment(segment, index)) replies.push_back(*reply);
    }
    ASSERT_EQ(replies.size(), 2);  // Each room has one spare depot.
    for (const auto& reply : replies) ASSERT_TRUE(replace_fragment(reply));

    std::map<std::string, std::set<DepotId>> rooms;
    const auto record = find_segment(get_store(), segment.id());
    for (const pb::Fragment& fragment : record->segment().fragments()) {
      rooms[shards.get_cluster().find_depot(fragment.depot())->room()].insert(fragment.depot());
    }
    EXPECT_EQ(rooms["a"].size(), 7);
    EXPECT_EQ(rooms["b"].size(), 7);
  }
}

TEST_F(ReservationTest, FencesSupersededExpiredAndObsoleteRepairs) {
  const InodeId inode = create_file();
  const pb::Segment segment = write_range(inode, 0, 10);
  const auto superseded = reserve_fragment(segment, 0).value();
  const auto expired = reserve_fragment(segment, 0).value();
  EXPECT_EQ(get_error_code(replace_fragment(superseded)), ErrorCode::kReservationClosed);
  run_lease_period();
  EXPECT_EQ(get_error_code(replace_fragment(expired)), ErrorCode::kReservationClosed);

  const auto obsolete = reserve_fragment(segment, 0).value();
  delete_file(inode);
  EXPECT_EQ(get_error_code(replace_fragment(obsolete)), ErrorCode::kReservationClosed);
  EXPECT_EQ(get_error_code(reserve_fragment(segment, 0)), ErrorCode::kNotFound);
  run_lease_period();
  EXPECT_EQ(count_stored_allocations(), 0);
  EXPECT_TRUE(is_layout_empty());
}

}  // namespace
}  // namespace exnode::meta
