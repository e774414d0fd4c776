#include "meta/layout/release_holds.h"

#include <gmock/gmock.h>

#include "meta/backup/backup_state.h"
#include "meta/backup/module.h"
#include "meta/layout/allocation_table.h"
#include "protocol/operations/lineage.h"
#include "support/layout_cluster.h"

namespace exnode::meta {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kHoldLimit = 60s;

Registry make_backup_registry() {
  Registry registry;
  register_backup(registry);
  return registry;
}

class ReleaseHoldsTest : public testing::Test, public LayoutCluster {
 protected:
  ReleaseHoldsTest() : LayoutCluster(make_backup_registry()) {
    cursor_ = attach_archiver("first", kArchiveId).value();
  }

  Result<pb::ChangeCursor> attach_archiver(const std::string& name, uint64_t archive_id) {
    pb::AttachArchiverRequest request;
    request.mutable_settings()->set_archiver_name(name);
    request.mutable_settings()->set_archive_id(archive_id);
    request.mutable_settings()->set_hold_limit_ms(kHoldLimit / 1ms);
    request.mutable_settings()->set_change_log_limit_bytes(1 << 20);
    return call(op::kAttachArchiver, request);
  }

  /// Cuts a restore point, and acknowledges the previous one.
  Status run_archiver_round() {
    pb::CutBackupRequest cut;
    cut.set_archive_id(kArchiveId);
    if (cut_number_ != 0) *cut.mutable_archived_end() = cursor_;
    cut.set_cut_number(++cut_number_);
    cut.set_restore_point_time_ns(shards.get_wall_time_ns());
    TRY(call(op::kCutBackup, cut));
    pb::ReadChangesRequest read;
    read.set_archive_id(kArchiveId);
    *read.mutable_start() = cursor_;
    read.set_cut_number(cut_number_);
    cursor_ = TRY(call(op::kReadChanges, read)).end();
    return {};
  }

  /// Requires that `held_count` allocations stay until a later restore point is acknowledged.
  void expect_hold(size_t held_count, size_t live_count) {
    run_lease_period();
    EXPECT_EQ(count_stored_allocations(), held_count + live_count);
    ASSERT_TRUE(run_archiver_round());
    shards.restart_leader(kShard);
    run_lease_period();
    EXPECT_EQ(count_stored_allocations(), held_count + live_count);
    ASSERT_TRUE(run_archiver_round());
    run_lease_period();
    EXPECT_EQ(count_stored_allocations(), live_count);
    EXPECT_THAT(list_held_bytes(get_store()), IsEmpty());
    for (const auto& [depot, table] : lease_tables)
      EXPECT_EQ(run_renewal_round(depot).request_count, 1) << "the digests differ";
  }

  /// Returns the segment that no longer has a live byte.
  pb::Segment overwrite_file() {
    const InodeId inode = create_file();
    pb::Segment segment = write_range(inode, 0, 10);
    write_range(inode, 0, 10);
    return segment;
  }

  std::string get_outdated_cause() const { return load_backup_state(get_store()).outdated_cause(); }

 private:
  static constexpr uint64_t kArchiveId = 7;

  pb::ChangeCursor cursor_;
  uint64_t cut_number_ = 0;
};

TEST_F(ReleaseHoldsTest, HoldsADeadSegment) {
  overwrite_file();
  expect_hold(3, 3);
}

TEST_F(ReleaseHoldsTest, HoldsAClosedReservationWithoutACommit) {
  store_bytes(reserve_segment(), 10);
  expect_hold(3, 0);
}

TEST_F(ReleaseHoldsTest, HoldsAReplacedFragmentAndIgnoresItsDamage) {
  const pb::Segment segment = write_range(create_file(), 0, 10);
  const pb::Fragment& fragment = segment.fragments(0);
  pb::ReserveFragmentRequest reservation;
  reservation.set_segment(segment.id());
  reservation.set_allocation(fragment.allocation());
  const pb::Fragment replacement = call(op::kReserveFragment, reservation).value().replacement();
  depots[replacement.depot()].append(replacement.allocation(), 10);
  pb::ReplaceFragmentRequest request;
  request.set_segment(segment.id());
  request.set_allocation(replacement.allocation());
  request.set_checksum(fragment.checksum());
  ASSERT_TRUE(call(op::kReplaceFragment, request));
  depots[fragment.depot()].mark_damaged(fragment.allocation());

  expect_hold(1, 3);
  EXPECT_THAT(list_index(scan_damaged_segments), IsEmpty());
}

TEST_F(ReleaseHoldsTest, RolledBackShardRecordsCorruptionButNoAbsenceOfAHeldAllocation) {
  const pb::Segment segment = overwrite_file();
  run_lease_period();
  ASSERT_TRUE(call(op::kRecordRollback, {}));
  pb::ReportDamageRequest absence;
  absence.set_depot(segment.fragments(0).depot());
  absence.add_allocations(segment.fragments(0).allocation());
  ASSERT_TRUE(call(op::kReportDamage, absence));
  EXPECT_FALSE(has_damaged_held_allocation(get_store()));

  depots[segment.fragments(1).depot()].mark_damaged(segment.fragments(1).allocation());
  run_lease_period();
  EXPECT_TRUE(has_damaged_held_allocation(get_store()));
}

TEST_F(ReleaseHoldsTest, IsOutdatedFromTheHoldLimitUntilALaterRestorePointIsStored) {
  ASSERT_TRUE(run_archiver_round());
  overwrite_file();
  shards.advance_time(kHoldLimit - 2 * kLeasePeriod);
  run_lease_period();
  EXPECT_EQ(count_stored_allocations(), 6);
  EXPECT_EQ(get_outdated_cause(), "");

  run_lease_period();
  run_lease_period();
  EXPECT_EQ(count_stored_allocations(), 3);
  ASSERT_TRUE(run_archiver_round());  // It acknowledges the restore point before the release.
  EXPECT_THAT(get_outdated_cause(), HasSubstr("hold_limit"));
  ASSERT_TRUE(run_archiver_round());
  EXPECT_EQ(get_outdated_cause(), "");
}

TEST_F(ReleaseHoldsTest, OnlyAnArchiverOfTheSameNameReplacesTheArchive) {
  EXPECT_EQ(get_error_code(attach_archiver("second", 8)), ErrorCode::kConflict);
  EXPECT_TRUE(run_archiver_round());
  EXPECT_TRUE(attach_archiver("first", 8));
  EXPECT_EQ(get_error_code(run_archiver_round()), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace exnode::meta
