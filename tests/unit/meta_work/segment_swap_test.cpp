#include "meta/layout/allocation_table.h"
#include "meta/layout/keys.h"
#include "meta/layout/prepared_swaps.h"
#include "meta/layout/release_holds.h"
#include "packed_fixture.h"
#include "protocol/operations/snapshots.h"
#include "rpc/error_conversion.h"

namespace exnode::meta {
namespace {

class SegmentSwapTest : public PackedTest {
 protected:
  /// Starts a job on the tree, and takes the claim of its segment swap.
  pb::Claim claim_segment_swap(PolicyId policy = kCapacity) {
    job_ = start_job(tree_, policy);
    const pb::Claim claim = poll_claim(0);
    EXPECT_NE(claim.copy().prepared_swap(), 0);
    return claim;
  }

  void report_failure(const pb::Claim& claim) {
    pb::ClaimResult result;
    result.set_claim(claim.id());
    *result.mutable_error() = rpc::encode_error({ErrorCode::kIo, "failed"});
    report_result(0, result);
  }

  Result<pb::SwapSegmentReply> send_swap(const pb::SwapSegmentRequest& request) {
    return shards_.call(op::kSwapSegment, 0, request, get_caller(0));
  }

  size_t count_unreleased(const pb::Segment& segment) {
    return std::ranges::count_if(segment.fragments(), [&](const pb::Fragment& fragment) {
      return find_allocation(shards_.get_store(0), fragment.depot(), fragment.allocation())
          .has_value();
    });
  }

  /// Copies all of `file` for a compaction, and returns the swap.
  pb::SwapRequest make_compaction(InodeId file) {
    const Extent source = list_extents(file).at(0);
    const pb::Segment old_segment = get_segment(source.segment);
    const pb::Segment target = reserve_segment(0, old_segment.policy(), old_segment.is_staged());
    pb::SwapRequest request;
    request.set_is_compaction(true);
    *request.add_progress() = make_progress(target, source.length);
    request.add_finished_reservations(target.id());
    request.add_files()->set_inode(file);
    pb::SwapRange& range = *request.mutable_files(0)->add_ranges();
    *range.mutable_source() = to_proto(source);
    range.set_target_segment(target.id());
    return request;
  }

  uint64_t job_ = 0;
};

TEST_F(SegmentSwapTest, JobKeepsExtentsAndReleasesOldFragments) {
  const PackedSegment packed = create_packed_files({tree_});
  const pb::Segment old_segment = get_segment(packed.id);
  const auto extent_pages = read_records(make_layout_key(LayoutTable::kExtentPages));

  const pb::Job job = run_job(start_job(tree_, kCapacity));

  EXPECT_EQ(job.state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_EQ(job.finished_files(), kFileCount);
  EXPECT_EQ(job.swapped_bytes(), kFileCount * kFileSize);
  EXPECT_EQ(count_migrated(packed.files, kCapacity), kFileCount);
  EXPECT_EQ(read_records(make_layout_key(LayoutTable::kExtentPages)), extent_pages);
  EXPECT_FALSE(find_prepared_swap(shards_.get_store(0), packed.id));
  EXPECT_EQ(count_unreleased(old_segment), 3) << "readers get a grace period";
  shards_.advance_time(3s);
  EXPECT_EQ(count_unreleased(old_segment), 0);
  EXPECT_EQ(count_unreleased(get_segment(packed.id)), 9);
}

TEST_F(SegmentSwapTest, LimitedJobSwapsSegmentsThatItCopiesWithinASecond) {
  for (const bool is_within_second : {true, false}) {
    const InodeId tree = create_directory(tree_, fmt::format("{}", is_within_second), 0);
    const PackedSegment packed = create_packed_files({tree});
    pb::StartJobRequest request = make_job_request(tree, kCapacity);
    request.set_bandwidth_limit(kFileCount * kFileSize * kShardCount - (is_within_second ? 0 : 1));

    EXPECT_EQ(run_job(call(op::kStartJob, 0, request).id()).finished_files(), kFileCount);

    EXPECT_EQ(count_migrated(packed.files, kCapacity), kFileCount);
    EXPECT_EQ(list_extents(packed.files[0])[0].segment == packed.id, is_within_second);
  }
}

TEST_F(SegmentSwapTest, BackupHoldKeepsOldFragments) {
  const pb::Segment old_segment = get_segment(create_packed_files({tree_}).id);
  shards_.run_command(0, [](CommandContext& context) {
    set_release_hold(context.store, ReleaseHolder::kBackup, context.index);
  });

  ASSERT_EQ(run_job(start_job(tree_, kCapacity)).state(), pb::Job::STATE_SUCCEEDED);
  shards_.advance_time(5s);

  EXPECT_EQ(count_unreleased(old_segment), 3);
  EXPECT_EQ(list_held_bytes(shards_.get_store(0)).size(), 3);
}

TEST_F(SegmentSwapTest, WaitsForTheScanOfAllDirectories) {
  const InodeId remote = create_directory(tree_, "remote", 1);
  const PackedSegment packed =
      create_packed_files({tree_, create_directory(remote, "nested", 0)}, 5000);

  EXPECT_EQ(run_job(start_job(tree_, kArchive)).state(), pb::Job::STATE_SUCCEEDED);

  EXPECT_EQ(get_segment(packed.id).policy(), kArchive);
}

TEST_F(SegmentSwapTest, SegmentWithFileOutsideTheJobIsSwappedByFile) {
  const PackedSegment packed = create_packed_files({tree_, kRootInode}, 2 * kFileCount);

  EXPECT_EQ(run_job(start_job(tree_, kCapacity)).state(), pb::Job::STATE_SUCCEEDED);

  EXPECT_EQ(count_migrated(packed.files, kCapacity), kFileCount);
  EXPECT_EQ(count_migrated(packed.files, kMirror), kFileCount);
}

TEST_F(SegmentSwapTest, LeavesFileOfPausedJobWithTheSamePolicy) {
  const PackedSegment packed = create_packed_files({tree_, kRootInode}, 2 * kFileCount);
  const uint64_t paused_job = start_job(packed.files[1], kCapacity);
  shards_.advance_time(1s);
  set_job_state(paused_job, pb::Job::STATE_PAUSED);
  for (size_t index = 3; index < packed.files.size(); index += 2) {
    ASSERT_TRUE(set_policy(packed.files[index], kCapacity));
  }

  EXPECT_EQ(run_job(start_job(tree_, kCapacity)).state(), pb::Job::STATE_SUCCEEDED);
  run_migrator_for(3s);

  EXPECT_EQ(count_migrated(packed.files, kCapacity), packed.files.size() - 1);
  EXPECT_FALSE(is_migrated(packed.files[1], kCapacity));
}

TEST_F(SegmentSwapTest, SmallOrSparseSegmentsArePackedAgain) {
  const PackedSegment small = create_packed_files({tree_}, kMinPackedFileCount - 1, false, "s");
  const PackedSegment sparse = create_packed_files({tree_}, 1000);
  for (int index = 0; index < 200; ++index) remove_file(tree_, fmt::format("f{}", index));
  shards_.advance_time(1s);

  EXPECT_EQ(run_job(start_job(tree_, kCapacity)).state(), pb::Job::STATE_SUCCEEDED);

  EXPECT_EQ(copied_bytes_, (small.files.size() + 800) * kFileSize);
  EXPECT_EQ(list_extents(small.files[0]).at(0).segment,
            list_extents(sparse.files.back()).at(0).segment);
}

TEST_F(SegmentSwapTest, FileWithBytesInAnotherSegmentIsFinished) {
  const PackedSegment packed = create_packed_files({tree_});
  write_range(packed.files[7], kFileSize, kMiB);

  EXPECT_EQ(run_job(start_job(tree_, kCapacity)).state(), pb::Job::STATE_SUCCEEDED);

  EXPECT_EQ(get_segment(packed.id).policy(), kCapacity);
  EXPECT_EQ(count_migrated(packed.files, kCapacity), kFileCount);
  EXPECT_EQ(copied_bytes_, kFileCount * kFileSize + kMiB);
}

TEST_F(SegmentSwapTest, SwapThatEndsDuringAFilesOtherCopyDelaysNoJob) {
  const PackedSegment packed = create_packed_files({tree_});
  write_range(packed.files[0], kFileSize, kMiB);
  const pb::Claim segment_claim = claim_segment_swap();
  const pb::Claim file_claim = poll_claim(0);
  ASSERT_TRUE(file_claim.has_copy());

  execute_claim(0, segment_claim);
  execute_available_claims();
  execute_claim(0, file_claim);

  EXPECT_EQ(run_job(job_, 3 * kTickInterval).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_EQ(count_migrated(packed.files, kCapacity), kFileCount);
}

TEST_F(SegmentSwapTest, WritesAndUnlinksDuringTheCopyDoNotCancelIt) {
  const PackedSegment packed = create_packed_files({tree_});
  const pb::Claim claim = claim_segment_swap();
  const SegmentId written = write_range(packed.files[0], 0, kFileSize).id();
  remove_file(tree_, "f1");
  shards_.advance_time(1s);

  execute_claim(0, claim);

  EXPECT_EQ(run_job(job_).swapped_bytes(), (kFileCount - 2) * kFileSize);
  EXPECT_EQ(list_extents(packed.files[0]).at(0).segment, written);
  EXPECT_EQ(get_segment(packed.id).policy(), kCapacity);
}

TEST_F(SegmentSwapTest, PolicyChangeDuringTheCopyCancelsIt) {
  const PackedSegment packed = create_packed_files({tree_});
  const pb::Claim claim = claim_segment_swap();
  ASSERT_TRUE(set_policy(packed.files[300], kMirror));

  EXPECT_EQ(send_swap(copy_segment(0, claim.copy())).error().code, ErrorCode::kConflict);
  report_failure(claim);
  run_migrator_for(3s);

  EXPECT_EQ(count_migrated(packed.files, kCapacity), kFileCount - 1);
  EXPECT_TRUE(is_migrated(packed.files[300], kMirror));
}

TEST_F(SegmentSwapTest, PolicyChangeBeforeThePreparationPreventsIt) {
  const PackedSegment packed = create_packed_files({tree_});
  for (const InodeId file : packed.files) ASSERT_TRUE(set_policy(file, kCapacity));
  ASSERT_TRUE(set_policy(packed.files[300], kMirror));
  shards_.restart_leader(0);

  run_migrator_for(3s);

  EXPECT_EQ(count_migrated(packed.files, kCapacity), kFileCount - 1);
  EXPECT_TRUE(is_migrated(packed.files[300], kMirror));
}

TEST_F(SegmentSwapTest, EarlierPreparationOfFewerInodesIsNotUsed) {
  const PackedSegment packed = create_packed_files({tree_});
  pb::PreparedSwap earlier;
  earlier.set_segment(packed.id);
  earlier.set_policy(kCapacity);
  earlier.set_first_inode(packed.files.front());
  earlier.set_last_inode(packed.files.back() - 1);
  shards_.run_command(
      0, [&](CommandContext& context) { CHECK(prepare_segment_swap(context, earlier)); });

  EXPECT_EQ(run_job(start_job(tree_, kCapacity)).state(), pb::Job::STATE_SUCCEEDED);

  EXPECT_EQ(count_migrated(packed.files, kCapacity), kFileCount);
  EXPECT_NE(list_extents(packed.files.back()).at(0).segment, packed.id);
}

TEST_F(SegmentSwapTest, ThirdFailureFallsBackToSingleFiles) {
  const PackedSegment packed = create_packed_files({tree_});
  report_failure(claim_segment_swap());
  for (int count = 0; count < 2; ++count) {
    const pb::Claim claim = poll_claim(0);
    EXPECT_NE(claim.copy().prepared_swap(), 0);
    report_failure(claim);
  }

  EXPECT_EQ(run_job(job_).state(), pb::Job::STATE_SUCCEEDED);

  EXPECT_EQ(count_migrated(packed.files, kCapacity), kFileCount);
  EXPECT_NE(list_extents(packed.files[0]).at(0).segment, packed.id);
}

TEST_F(SegmentSwapTest, CompactionDuringTheCopyCancelsIt) {
  const PackedSegment packed = create_packed_files({tree_});
  const pb::Claim claim = claim_segment_swap();
  call(op::kSwap, 0, make_compaction(packed.files[5]));

  EXPECT_EQ(send_swap(copy_segment(0, claim.copy())).error().code, ErrorCode::kConflict);
  report_failure(claim);

  EXPECT_EQ(run_job(job_).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_EQ(count_migrated(packed.files, kCapacity), kFileCount);
}

TEST_F(SegmentSwapTest, ReferenceFromASnapshotDuringTheCopyCancelsIt) {
  const PackedSegment packed = create_packed_files({tree_});
  pb::SnapshotInfo snapshot;
  snapshot.set_name("before");
  snapshot.set_nonce(1);
  call(op::kCreateSnapshot, 0, snapshot);
  const pb::Claim claim = claim_segment_swap();
  write_range(packed.files[0], 0, kFileSize);

  EXPECT_EQ(send_swap(copy_segment(0, claim.copy())).error().code, ErrorCode::kConflict);
  report_failure(claim);

  EXPECT_EQ(run_job(job_).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_EQ(count_migrated(packed.files, kCapacity), kFileCount);
}

TEST_F(SegmentSwapTest, LateCompactionDoesNotStageSwappedBytes) {
  ASSERT_TRUE(set_policy(tree_, kCapacity));
  const PackedSegment packed = create_packed_files({tree_}, kFileCount, /*is_staged=*/true);
  const pb::SwapRequest compaction = make_compaction(packed.files[5]);
  execute_claim(0, claim_segment_swap());

  EXPECT_EQ(call(op::kSwap, 0, compaction).files(0).outcome(),
            pb::FileSwapResult::OUTCOME_POLICY_CHANGED);
  EXPECT_EQ(count_migrated(packed.files, kCapacity), kFileCount);
}

TEST_F(SegmentSwapTest, FencesRepairAndDamageReportsOfOldFragments) {
  const PackedSegment packed = create_packed_files({tree_});
  const pb::Fragment old_fragment = get_segment(packed.id).fragments(0);
  const pb::Claim claim = claim_segment_swap();
  pb::ReserveFragmentRequest reservation;
  reservation.set_segment(packed.id);
  reservation.set_allocation(old_fragment.allocation());
  pb::ReplaceFragmentRequest replacement;
  replacement.set_segment(packed.id);
  replacement.set_allocation(call(op::kReserveFragment, 0, reservation).replacement().allocation());

  execute_claim(0, claim);

  EXPECT_EQ(shards_.call(op::kReplaceFragment, 0, replacement, get_caller(0)).error().code,
            ErrorCode::kReservationClosed);
  pb::ReportDamageRequest report;
  report.set_depot(old_fragment.depot());
  report.add_allocations(old_fragment.allocation());
  call(op::kReportDamage, 0, report);
  EXPECT_EQ(find_segment(shards_.get_store(0), packed.id)->damaged_fragments(), 0);
}

TEST_F(SegmentSwapTest, NewFragmentsAreRepaired) {
  const PackedSegment packed = create_packed_files({tree_});
  run_job(start_job(tree_, kCapacity));
  const DepotId depot = get_segment(packed.id).fragments(1).depot();

  set_depot_state(depot, pb::DEPOT_STATE_LOST);
  run_migrator_for(2s);

  EXPECT_NE(get_segment(packed.id).fragments(1).depot(), depot);
}

TEST_F(SegmentSwapTest, SurvivesFailoverAndRepetition) {
  const PackedSegment packed = create_packed_files({tree_});
  const pb::SwapSegmentRequest request = copy_segment(0, claim_segment_swap().copy());
  shards_.restart_leader(0);

  EXPECT_EQ(send_swap(request)->swapped_bytes(), kFileCount * kFileSize);
  EXPECT_EQ(send_swap(request)->swapped_bytes(), 0);

  const pb::Job job = run_job(job_);
  EXPECT_EQ(job.state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_EQ(job.swapped_bytes(), kFileCount * kFileSize);
  EXPECT_EQ(copied_bytes_, kFileCount * kFileSize);
}

TEST_F(SegmentSwapTest, RefusesCopyOfAnotherLengthOrPolicy) {
  create_packed_files({tree_});
  const pb::CopyOrder order = claim_segment_swap().copy();
  pb::SwapSegmentRequest request = copy_segment(0, order);
  request.mutable_progress()->set_length(kFileSize);
  EXPECT_EQ(send_swap(request).error().code, ErrorCode::kInvalidArgument);

  *request.mutable_progress() = make_progress(reserve_segment(0, kArchive), kFileCount * kFileSize);
  EXPECT_EQ(send_swap(request).error().code, ErrorCode::kInvalidArgument);
}

// A migrator of release 1fbb2f0 swaps the order's range as that of a deleted file.
TEST_F(SegmentSwapTest, SuccessWithoutSwapFinishesNoTask) {
  const PackedSegment packed = create_packed_files({tree_});
  pb::Claim claim = claim_segment_swap();
  claim.mutable_copy()->clear_prepared_swap();

  execute_claim(0, claim);

  EXPECT_EQ(run_job(job_).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_EQ(count_migrated(packed.files, kCapacity), kFileCount);
}

TEST_F(SegmentSwapTest, PausedJobResumesWithTheWholeSegment) {
  const PackedSegment packed = create_packed_files({tree_});
  const uint64_t job = start_job(tree_, kCapacity);
  shards_.advance_time(1s);
  set_job_state(job, pb::Job::STATE_PAUSED);
  run_migrator_for(2s);
  EXPECT_EQ(copied_bytes_, 0);

  set_job_state(job, pb::Job::STATE_RUNNING);

  EXPECT_EQ(run_job(job).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_EQ(get_segment(packed.id).policy(), kCapacity);
}

TEST_F(SegmentSwapTest, CancelledJobDropsWaitingTasks) {
  create_packed_files({tree_});
  const uint64_t job = start_job(tree_, kCapacity);
  shards_.advance_time(1s);

  set_job_state(job, pb::Job::STATE_CANCELLED);
  run_migrator_for(3s);

  EXPECT_EQ(copied_bytes_, 0);
  EXPECT_EQ(count_records(0, WorkTable::kQueues), 0);
}

TEST_F(SegmentSwapTest, TwoJobsCopyTheSegmentOnce) {
  create_packed_files({tree_});
  const uint64_t first_job = start_job(tree_, kCapacity);
  const uint64_t second_job = start_job(tree_, kCapacity);

  EXPECT_EQ(run_job(first_job).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_EQ(run_job(second_job).state(), pb::Job::STATE_SUCCEEDED);

  EXPECT_EQ(copied_bytes_, kFileCount * kFileSize);
}

/// The parameter is the index of the fragment that rebalancing plans to move.
class SwapBeforeMoveTest : public SegmentSwapTest, public testing::WithParamInterface<int> {};

TEST_P(SwapBeforeMoveTest, DropsThePlannedMove) {
  constexpr DepotId kEmptyDepot = 18;
  set_depot_state(kEmptyDepot, pb::DEPOT_STATE_DOWN);
  const PackedSegment packed = create_packed_files({tree_});
  ASSERT_EQ(run_job(start_job(tree_, kCapacity)).state(), pb::Job::STATE_SUCCEEDED);
  shards_.advance_time(op::kMaxWorkWait);  // Ends the migrator's polls.
  const DepotId fullest_depot = get_segment(packed.id).fragments(GetParam()).depot();
  const pb::Claim claim = claim_segment_swap(kMirror);
  const pb::SwapSegmentRequest request = copy_segment(0, claim.copy());
  for (DepotId depot = 7; depot < kEmptyDepot; ++depot) {
    edit_depot(depot, [&](pb::DepotInfo& info) {
      info.set_used_bytes(depot == fullest_depot ? 100 * kGiB : kGiB);
    });
  }
  set_depot_state(kEmptyDepot, pb::DEPOT_STATE_UP);
  pb::ReportClaimsRequest heartbeat;
  heartbeat.add_active(claim.id());
  pb::KeepReservationsRequest renewal;
  renewal.add_in_use(request.progress().segment());
  for (int count = 0; count < 25; ++count) {
    shards_.advance_time(1s);
    call(op::kReportClaims, 0, heartbeat);
    call(op::kKeepReservations, 0, renewal);
  }

  ASSERT_TRUE(send_swap(request));

  ASSERT_EQ(get_segment(packed.id).fragments_size(), 3);
  EXPECT_EQ(call(op::kTakeClaim, 0, pb::TakeClaimRequest()).id(), 0);
}

INSTANTIATE_TEST_SUITE_P(FirstAndLastFragment, SwapBeforeMoveTest, testing::Values(0, 8));

}  // namespace
}  // namespace exnode::meta
