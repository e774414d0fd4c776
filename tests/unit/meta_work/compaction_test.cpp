#include <set>

#include "exnode/space.h"
#include "meta/work/compaction/small_segment_scan.h"
#include "rpc/error_conversion.h"
#include "work_fixture.h"

namespace exnode::meta {
namespace {

using testing::ElementsAre;

constexpr uint64_t kSegmentLength = 1000 * kKiB;

class CompactionTest : public WorkTest {
 protected:
  /// Returns a file that is the first `live_percent` of one segment.
  InodeId create_shrunk_file(uint64_t live_percent, bool is_staged = false) {
    const InodeId file = create_file(kRootInode, fmt::format("file{}", ++file_count_), 0);
    write_range(file, 0, kSegmentLength, is_staged);
    pb::ResizeRequest request;
    request.set_inode(file);
    request.set_offset(kSegmentLength / 100 * live_percent);
    call(op::kResize, 0, request);
    return file;
  }
  pb::Segment get_file_segment(InodeId file) { return get_segment(list_extents(file)[0].segment); }
  bool is_compacted(InodeId file) { return get_file_segment(file).length() != kSegmentLength; }

  void set_free_percent(const std::string& tier, double free_percent) {
    pb::ClusterMap map = shards_.get_cluster().get_map();
    map.set_version(map.version() + 1);
    for (pb::DepotInfo& depot : *map.mutable_depots()) {
      if (depot.tier() != tier) continue;
      depot.set_capacity_bytes(kGiB);
      depot.set_free_bytes(static_cast<uint64_t>(free_percent / 100 * kGiB));
      depot.set_used_bytes(kGiB - depot.free_bytes());
    }
    shards_.set_cluster(std::move(map));
  }
  pb::Claim wait_for_claim() {
    pb::Claim claim;
    for (int count = 0; count < 100 && claim.id() == 0; ++count) claim = poll_claim(0);
    return claim;
  }
  /// Executes one claim a second, and returns how many of them were compactions.
  int count_compactions(uint64_t job) {
    int compaction_count = 0;
    for (; !has_ended(get_job(job)); shards_.advance_time(1s)) {
      const pb::Claim claim = poll_claim(0);
      if (claim.copy().is_compaction()) ++compaction_count;
      execute_claim(0, claim);
    }
    return compaction_count;
  }

 private:
  int file_count_ = 0;
};

TEST_F(CompactionTest, RequiresFewerDeadBytesAsTierFills) {
  const std::vector files{create_shrunk_file(40), create_shrunk_file(65), create_shrunk_file(95),
                          create_shrunk_file(99), create_shrunk_file(100)};
  for (const auto& [free_percent, expected_count] : {std::pair(60, 1U), {20, 2U}, {3, 3U}}) {
    set_free_percent("ssd", free_percent);
    run_migrator_for(60s);
    for (size_t index = 0; index < files.size(); ++index) {
      EXPECT_EQ(is_compacted(files[index]), index < expected_count) << free_percent << "% free";
    }
  }
  EXPECT_EQ(copied_bytes_, kSegmentLength / 100 * (40 + 65 + 95));
}

TEST_F(CompactionTest, MergesSmallSegmentsOfOneLayoutOnce) {
  constexpr size_t kSmallFileCount = SmallSegmentScan::kMaxGroupSize + 40;
  std::vector<InodeId> small_files;
  small_files.reserve(kSmallFileCount);
  for (size_t index = 0; index < kSmallFileCount; ++index)
    small_files.push_back(create_file(kRootInode, std::to_string(index), 100));
  std::vector kept_files{create_file(kRootInode, "large", SmallSegmentScan::kMaxLiveBytes)};
  ASSERT_TRUE(set_policy(kRootInode, kCapacity));
  for (size_t index = 1; index < SmallSegmentScan::kMinGroupSize; ++index)
    kept_files.push_back(create_file(kRootInode, fmt::format("coded{}", index), 100));
  const auto collect_segments = [&](const std::vector<InodeId>& files) {
    std::set<SegmentId> segments;
    for (const InodeId file : files) segments.insert(get_file_segment(file).id());
    return segments;
  };
  const std::set<SegmentId> kept_segments = collect_segments(kept_files);

  for (int count = 0; count < 2; ++count) {
    shards_.advance_time(SmallSegmentScan::kScanPause - 5s);
    run_migrator_for(20s);
  }

  EXPECT_EQ(collect_segments(small_files).size(), 2);
  EXPECT_TRUE(is_migrated(small_files.back(), kMirror));
  EXPECT_EQ(collect_segments(kept_files), kept_segments);
  EXPECT_EQ(copied_bytes_, 100 * kSmallFileCount);
}

TEST_F(CompactionTest, OrderHoldsWholeSegmentsEmptiestFirst) {
  set_free_percent("ssd", 3);
  std::map<SegmentId, uint64_t> live_percents;
  for (const uint64_t percent : {90, 70, 95, 60, 85, 80, 75, 65}) {
    live_percents[get_file_segment(create_shrunk_file(percent)).id()] = percent;
  }

  const pb::Claim claim = wait_for_claim();

  std::vector<uint64_t> ordered_percents;
  for (const pb::Segment& source : claim.copy().segments()) {
    ordered_percents.push_back(live_percents.at(source.id()));
  }
  EXPECT_THAT(ordered_percents, ElementsAre(60, 65, 70, 75, 80, 85));
  for (const pb::CopyRange& range : claim.copy().ranges()) {
    EXPECT_EQ(range.source().length(), get_inode(range.inode()).size());
  }
  EXPECT_EQ(claim.priority(), pb::PRIORITY_REPAIR);
}

TEST_F(CompactionTest, KeepsLayoutOfFilesWhoseJobIsPausedOrCancelled) {
  std::map<InodeId, uint64_t> jobs;
  for (const auto state : {pb::Job::STATE_CANCELLED, pb::Job::STATE_PAUSED}) {
    const InodeId file = create_shrunk_file(10);
    set_job_state(jobs[file] = start_job(file, kArchive), state);
  }
  shards_.advance_time(1s);

  run_migrator_for(30s);

  for (const auto& [file, job] : jobs) {
    EXPECT_EQ(get_inode(file).policy(), kArchive);
    EXPECT_TRUE(is_compacted(file));
    EXPECT_EQ(get_file_segment(file).policy(), kMirror);
    EXPECT_EQ(get_job(job).swapped_bytes(), 0);
  }
}

TEST_F(CompactionTest, KeepsStagedBytesStagedWhileTheirPolicyIsUnplaceable) {
  ASSERT_TRUE(set_policy(kRootInode, kCapacity));
  create_shrunk_file(10, /*is_staged=*/true);
  for (DepotId depot = 7; depot <= 10; ++depot) set_depot_state(depot, pb::DEPOT_STATE_DOWN);

  const pb::CopyOrder order = wait_for_claim().copy();

  ASSERT_TRUE(order.is_compaction() && order.is_staged());
  pb::ReserveRequest request;
  request.set_policy(kCapacity);
  request.set_is_staged(true);
  request.set_compaction_length(order.ranges(0).source().length());
  const pb::Segment target = call(op::kReserve, 0, request).segments(0);
  EXPECT_EQ(target.fragments_size(), 4);
  EXPECT_EQ(target.reserve_access(), pb::RESERVE_ACCESS_COMPACTION);
}

TEST_F(CompactionTest, CodesStagedBytesThatFillTheirOwnTier) {
  ASSERT_TRUE(set_policy(kRootInode, kCapacity));
  const InodeId file = create_shrunk_file(100, /*is_staged=*/true);
  const InodeId paused_file = create_shrunk_file(100, /*is_staged=*/true);
  set_job_state(start_job(paused_file, kArchive), pb::Job::STATE_PAUSED);
  shards_.advance_time(500ms);
  set_free_percent("capacity", 4);

  run_migrator_for(2s);
  EXPECT_TRUE(is_migrated(file, kCapacity));
  run_migrator_for(60s);
  EXPECT_EQ(copied_bytes_, kSegmentLength);
}

TEST_F(CompactionTest, MigrationThatLosesRaceToCompactionIsIncomplete) {
  const InodeId file = create_shrunk_file(10);
  const pb::Claim compaction = wait_for_claim();
  shards_.restart_leader(0);  // The new leader does not know the claim.
  ASSERT_TRUE(set_policy(file, kCapacity));
  const pb::Claim migration = wait_for_claim();
  ASSERT_EQ(migration.copy().policy(), kCapacity);

  execute_claim(0, compaction);

  EXPECT_TRUE(is_compacted(file));
  EXPECT_EQ(execute_copy(0, migration.copy()).files(0).outcome(),
            pb::FileSwapResult::OUTCOME_PARTIAL);
}

TEST_F(CompactionTest, MigrationWhoseSourceWasCompactedAndFreedIsRepeated) {
  const InodeId file = create_shrunk_file(10);
  const pb::Claim compaction = wait_for_claim();
  shards_.restart_leader(0);  // The new leader does not know the claim.
  ASSERT_TRUE(set_policy(file, kCapacity));
  pb::ClaimResult result;
  result.set_claim(wait_for_claim().id());
  execute_claim(0, compaction);

  result.add_unreadable_inodes(file);
  *result.mutable_error() = rpc::encode_error({ErrorCode::kNotFound, "cannot read inode"});
  report_result(0, result);
  run_migrator_for(10s);

  EXPECT_TRUE(is_migrated(file, kCapacity));
}

TEST_F(CompactionTest, WaitsForRunningMigrationUnlessTierIsExhausted) {
  for (const int free_percent : {16, 3}) {
    set_free_percent("ssd", free_percent);
    // The job reaches the emptiest segments last.
    for (int count = 0; count < 1000; ++count) create_shrunk_file(count < 990 ? 40 : 30);

    const int compaction_count = count_compactions(start_job(kRootInode, kCapacity));

    EXPECT_EQ(compaction_count > 0, free_percent == 3) << free_percent << "% free";
    ASSERT_TRUE(set_policy(kRootInode, kMirror));
  }
}

TEST_F(CompactionTest, DoesNotWaitForJobWithLowBandwidthLimit) {
  set_free_percent("ssd", 16);
  InodeId last_file = 0;
  for (int count = 0; count < 200; ++count) last_file = create_shrunk_file(40);
  pb::StartJobRequest request = make_job_request(kRootInode, kCapacity);
  request.set_bandwidth_limit(400 * kKiB);
  call(op::kStartJob, 0, request);

  run_migrator_for(20s);

  EXPECT_TRUE(is_compacted(last_file));
  EXPECT_EQ(get_file_segment(last_file).policy(), kMirror);
}

TEST_F(CompactionTest, SegmentIsNeverTheSourceOfTaskAndCompactionAtOnce) {
  for (const bool is_compaction_first : {true, false}) {
    const InodeId file = create_shrunk_file(10);
    pb::Claim claim = is_compaction_first ? wait_for_claim() : pb::Claim();
    ASSERT_TRUE(set_policy(file, kCapacity));
    if (!is_compaction_first) claim = wait_for_claim();
    pb::ReportClaimsRequest heartbeat;
    heartbeat.add_active(claim.id());

    for (const TimePoint end = shards_.get_time() + 30s; shards_.get_time() < end;) {
      ASSERT_EQ(poll_claim(0).id(), 0);
      call(op::kReportClaims, 0, heartbeat);
    }

    execute_claim(0, claim);
    if (is_compaction_first) execute_claim(0, wait_for_claim());
    EXPECT_TRUE(is_migrated(file, kCapacity));
  }
}

TEST_F(CompactionTest, SwapRefusesLayoutOfNeitherSourceNorPolicy) {
  ASSERT_TRUE(set_policy(kRootInode, kArchive));
  const InodeId file = create_shrunk_file(10);
  pb::CopyOrder order = wait_for_claim().copy();
  order.set_policy(kMirror);

  EXPECT_EQ(execute_copy(0, order).files(0).outcome(), pb::FileSwapResult::OUTCOME_POLICY_CHANGED);
  EXPECT_TRUE(is_migrated(file, kArchive));
}

TEST_F(CompactionTest, UnreadableSegmentBacksOff) {
  const InodeId file = create_shrunk_file(10);
  int attempt_count = 0;
  for (const TimePoint end = shards_.get_time() + 200s; shards_.get_time() < end; ++attempt_count) {
    pb::ClaimResult result;
    result.set_claim(wait_for_claim().id());
    result.add_unreadable_inodes(file);
    *result.mutable_error() = rpc::encode_error({ErrorCode::kCorrupt, "cannot read inode"});
    report_result(0, result);
  }

  EXPECT_LE(attempt_count, 12);
  EXPECT_THAT(get_status(0).delay_reason(), testing::HasSubstr("cannot read inode"));
  run_migrator_for(40s);
  EXPECT_TRUE(is_compacted(file));
  EXPECT_EQ(get_status(0).delay_reason(), "");
}

TEST_F(CompactionTest, EmptiesSegmentWithMoreExtentsThanOneOrderHolds) {
  constexpr uint64_t kExtentCount = 10000;
  const InodeId file = create_file(kRootInode, "file", 0);
  const pb::Segment segment = reserve_segment(0, kMirror);
  for (uint64_t index = 0; index < kExtentCount;) {
    pb::CommitWriteRequest request;
    request.set_inode(file);
    *request.add_progress() = make_progress(segment, kExtentCount * 100);
    for (; request.extents_size() < 1000; ++index) {
      *request.add_extents() = to_proto(Extent{index * 100, 10, segment.id(), index * 100});
    }
    call(op::kCommitWrite, 0, request);
  }
  close_reservation(segment.id());

  run_migrator_for(10s);

  EXPECT_FALSE(find_segment(shards_.get_store(0), segment.id()));
  EXPECT_EQ(copied_bytes_, kExtentCount * 10);
}

TEST_F(CompactionTest, OnlyShrinkingMigrationMayUseReserve) {
  pb::ClusterMap map = shards_.get_cluster().get_map();
  map.set_version(map.version() + 1);
  map.mutable_policies(kCapacity - 1)->set_tier("archive");
  shards_.set_cluster(std::move(map));
  ASSERT_TRUE(set_policy(kRootInode, kCapacity));
  const InodeId file = create_shrunk_file(100);

  for (const PolicyId policy : {kArchive, kCapacity}) {
    ASSERT_TRUE(set_policy(file, policy));
    const pb::Claim claim = wait_for_claim();
    EXPECT_EQ(claim.copy().is_reclaiming_space(), policy == kArchive);
    execute_claim(0, claim);
  }
}

}  // namespace
}  // namespace exnode::meta
