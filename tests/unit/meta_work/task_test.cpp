#include "meta/work/dispatcher.h"
#include "rpc/error_conversion.h"
#include "work_fixture.h"

namespace exnode::meta {
namespace {

using testing::HasSubstr;
using TaskTest = WorkTest;

TEST_F(TaskTest, SetPolicyMigratesFileWithoutChangingAttributes) {
  const InodeId file = create_file(kRootInode, "file", 5 * kMiB);
  const pb::Inode before = get_inode(file);

  ASSERT_TRUE(set_policy(file, kCapacity));
  execute_available_claims();

  EXPECT_TRUE(is_migrated(file, kCapacity));
  const pb::Inode after = get_inode(file);
  EXPECT_NE(after.policy_epoch(), before.policy_epoch());
  EXPECT_EQ(after.version(), before.version());
  EXPECT_EQ(after.ctime_ns(), before.ctime_ns());
  EXPECT_EQ(count_records(0, WorkTable::kTasks) + count_records(0, WorkTable::kTaskPages), 0);
  EXPECT_EQ(count_records(0, WorkTable::kQueues), 0);
}

TEST_F(TaskTest, SetPolicyRequiresOwnership) {
  const InodeId file = create_file(kRootInode, "file", kMiB, /*user=*/1000);

  EXPECT_EQ(set_policy(file, kCapacity, 1001).error().code, ErrorCode::kPermissionDenied);
  EXPECT_EQ(get_inode(file).policy(), kMirror);
  EXPECT_TRUE(set_policy(file, kCapacity, 1000));
}

TEST_F(TaskTest, LargeFileIsDividedIntoConcurrentDisjointClaims) {
  const InodeId file = create_file(kRootInode, "file", kGiB);
  ASSERT_TRUE(set_policy(file, kArchive));

  uint64_t next_offset = 0;
  for (int index = 0; index < 8; ++index) {
    const pb::Claim claim = poll_claim(0);
    ASSERT_EQ(claim.copy().ranges_size(), 1);
    EXPECT_EQ(claim.copy().ranges(0).source().offset(), next_offset);
    next_offset += claim.copy().ranges(0).source().length();
  }
  EXPECT_LT(next_offset, kGiB);
}

TEST_F(TaskTest, ConcurrentClaimsStayWithinFreeSpaceOfTier) {
  const InodeId file = create_file(kRootInode, "file", 8 * kGiB);
  for (DepotId depot = 7; depot <= 18; ++depot) {
    edit_depot(depot, [](pb::DepotInfo& info) {
      info.set_capacity_bytes(kGiB);
      info.set_free_bytes(160 * kMiB);
    });
  }
  ASSERT_TRUE(set_policy(file, kCapacity));

  uint64_t claimed_bytes = 0;
  for (pb::Claim claim = poll_claim(0); claim.id() != 0; claim = poll_claim(0)) {
    claimed_bytes += claim.copy().ranges(0).source().length();
  }

  EXPECT_GT(claimed_bytes, 0);
  EXPECT_LT(claimed_bytes * 9 / 6, 12 * (160 * kMiB) / kShardCount);
}

TEST_F(TaskTest, HotFileFinishesInOnePass) {
  constexpr uint64_t kSize = 256 * kMiB;
  const InodeId file = create_file(kRootInode, "file", kSize);
  const uint64_t job = start_job(file, kCapacity);

  std::mt19937_64 random(1);
  int claim_count = 0;
  for (; !has_ended(get_job(job)) && claim_count < 100; ++claim_count) {
    const pb::Claim claim = poll_claim(0);
    write_range(file, get_inode(file).size(), 4 * kKiB, /*is_staged=*/true);
    write_range(file, random() % kSize, 4 * kKiB, /*is_staged=*/true);
    execute_claim(0, claim);
  }

  EXPECT_EQ(get_job(job).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_LE(copied_bytes_, kSize);
  for (const Extent& extent : list_extents(file)) {
    EXPECT_EQ(get_segment(extent.segment).policy(), kCapacity);
  }
}

TEST_F(TaskTest, SmallFilesArePackedInInodeOrder) {
  std::vector<InodeId> files;
  files.reserve(600);
  for (int index = 0; index < 600; ++index) {
    files.push_back(create_file(kRootInode, fmt::format("file{}", index), 16 * kKiB));
  }
  poll_slots_[0].is_pending = true;
  std::optional<pb::Claim> claim;
  start_poll(0, claim);

  start_job(kRootInode, kCapacity);

  ASSERT_TRUE(claim);
  std::vector<InodeId> claimed_files;
  for (const pb::CopyRange& range : claim->copy().ranges()) claimed_files.push_back(range.inode());
  ASSERT_GE(claimed_files.size(), 256);
  files.resize(claimed_files.size());
  EXPECT_EQ(claimed_files, files);
}

TEST_F(TaskTest, ExpiredClaimGoesToAnotherMigrator) {
  const InodeId file = create_file(kRootInode, "file", kMiB);
  ASSERT_TRUE(set_policy(file, kCapacity));
  const pb::Claim abandoned = poll_claim(0);
  EXPECT_EQ(poll_claim(0).id(), 0);

  run_migrator_for(kClaimTimeout);

  EXPECT_TRUE(is_migrated(file, kCapacity));
  pb::ReportClaimsRequest heartbeat;
  heartbeat.add_active(abandoned.id());
  EXPECT_THAT(call(op::kReportClaims, 0, heartbeat).expired(),
              testing::ElementsAre(abandoned.id()));
}

TEST_F(TaskTest, WaitingMigratorReceivesNoClaim) {
  const InodeId file = create_file(kRootInode, "file", kMiB);
  ASSERT_TRUE(set_policy(file, kCapacity));

  EXPECT_TRUE(call(op::kWaitForWork, 0, pb::WaitForWorkRequest()).has_work());

  EXPECT_EQ(get_status(0).active_claims(), 0);
  EXPECT_NE(call(op::kTakeClaim, 0, pb::TakeClaimRequest()).id(), 0);
  EXPECT_FALSE(call(op::kWaitForWork, 0, pb::WaitForWorkRequest()).has_work());
}

TEST_F(TaskTest, PauseWithdrawsAnnouncedWork) {
  const InodeId file = create_file(kRootInode, "file", kMiB);
  const uint64_t job = start_job(kRootInode, kCapacity);
  ASSERT_TRUE(call(op::kWaitForWork, 0, pb::WaitForWorkRequest()).has_work());

  set_job_state(job, pb::Job::STATE_PAUSED);
  shards_.advance_time(300ms);
  EXPECT_EQ(call(op::kTakeClaim, 0, pb::TakeClaimRequest()).id(), 0);

  set_job_state(job, pb::Job::STATE_RUNNING);
  run_job(job);
  EXPECT_TRUE(is_migrated(file, kCapacity));
}

TEST_F(TaskTest, OrdersShrinkWithMigratorCountAndTowardsEndOfFile) {
  const InodeId file = create_file(kRootInode, "file", 0);
  for (uint64_t index = 0; index < 64; ++index) write_range(file, index * 64 * kMiB, 64 * kMiB);
  ASSERT_TRUE(set_policy(file, kCapacity));
  std::vector<uint64_t> sizes;

  for (int index = 0;; ++index) {
    Caller caller = get_caller(0);
    caller.name = fmt::format("migrator{}", index % 8);
    const pb::Claim claim = shards_.call(op::kTakeClaim, 0, {}, caller).value();
    if (claim.id() == 0) break;
    uint64_t& size = sizes.emplace_back();
    for (const pb::CopyRange& range : claim.copy().ranges()) size += range.source().length();
  }

  ASSERT_EQ(std::reduce(sizes.begin(), sizes.end()), 4 * kGiB);
  EXPECT_GT(sizes.front(), 56 * kMiB);
  EXPECT_THAT(std::span(sizes).last(32), testing::Each(testing::Le(17 * kMiB)));
}

TEST_F(TaskTest, MigratorGetsCopyWithSourceOnItsHost) {
  const InodeId file = create_file(kRootInode, "file", 0);
  std::vector<pb::Segment> segments(8);
  for (size_t index = 0; index < segments.size(); ++index) {
    segments[index] = write_range(file, index * 16 * kMiB, 16 * kMiB);
  }
  ASSERT_TRUE(set_policy(file, kCapacity));
  pb::TakeClaimRequest request;
  request.set_requires_locality(true);

  request.set_host("host-without-depots");
  EXPECT_TRUE(call(op::kTakeClaim, 0, request).is_declined());

  for (const pb::Segment& segment : std::span(segments).last(2)) {
    const DepotId depot = segment.fragments(0).depot();
    request.set_host(shards_.get_cluster().find_depot(depot)->host());
    const pb::CopyOrder order = call(op::kTakeClaim, 0, request).copy();
    EXPECT_TRUE(std::ranges::any_of(order.segments(), [&](const pb::Segment& source) {
      return std::ranges::count(source.fragments(), depot, &pb::Fragment::depot) > 0;
    }));
  }

  request.set_host("host-without-depots");
  request.set_requires_locality(false);
  EXPECT_NE(call(op::kTakeClaim, 0, request).id(), 0);
}

TEST_F(TaskTest, PolicyChangeDuringCopyResetsTask) {
  const InodeId file = create_file(kRootInode, "file", kMiB);
  ASSERT_TRUE(set_policy(file, kCapacity));
  const pb::Claim claim = poll_claim(0);

  ASSERT_TRUE(set_policy(file, kArchive));
  execute_copy(0, claim.copy());
  ASSERT_TRUE(set_policy(file, kCapacity));
  pb::ClaimResult result;
  result.set_claim(claim.id());
  report_result(0, result);
  run_migrator_for(1s);

  EXPECT_TRUE(is_migrated(file, kCapacity));
  EXPECT_EQ(count_records(0, WorkTable::kTasks) + count_records(0, WorkTable::kTaskPages), 0);
}

TEST_F(TaskTest, UnreadableFileDelaysOnlyItself) {
  const InodeId unreadable_file = create_file(kRootInode, "unreadable", kKiB);
  const InodeId other_file = create_file(kRootInode, "other", kKiB);
  const uint64_t job = start_job(kRootInode, kCapacity);

  for (int attempt_count = 0; attempt_count < 3;) {
    pb::Claim claim = poll_claim(0);
    if (claim.id() == 0) continue;
    ++attempt_count;
    auto& ranges = *claim.mutable_copy()->mutable_ranges();
    ASSERT_EQ(ranges[0].inode(), unreadable_file);
    ranges.erase(ranges.begin());
    if (!ranges.empty()) execute_copy(0, claim.copy());
    pb::ClaimResult result;
    result.set_claim(claim.id());
    result.add_unreadable_inodes(unreadable_file);
    *result.mutable_error() = rpc::encode_error({ErrorCode::kCorrupt, "cannot read inode"});
    report_result(0, result);
  }
  shards_.advance_time(300ms);

  EXPECT_TRUE(is_migrated(other_file, kCapacity));
  EXPECT_THAT(get_job(job).reason(), HasSubstr("cannot read inode"));
  EXPECT_EQ(run_job(job).state(), pb::Job::STATE_SUCCEEDED);
}

TEST_F(TaskTest, StagedBytesAreCodedAfterTheyCool) {
  ASSERT_TRUE(set_policy(kRootInode, kCapacity));
  const InodeId file = create_file(kRootInode, "file", 0);
  write_range(file, 0, 4 * kKiB, /*is_staged=*/true);

  run_migrator_for(3s);
  EXPECT_FALSE(is_migrated(file, kCapacity));
  EXPECT_EQ(get_status(0).staged_files(), 1);
  run_migrator_for(5s);
  EXPECT_TRUE(is_migrated(file, kCapacity));
  EXPECT_EQ(get_status(0).staged_files(), 0);
}

TEST_F(TaskTest, StagedBytesOfFileThatNeverCoolsAreCoded) {
  ASSERT_TRUE(set_policy(kRootInode, kCapacity));
  const InodeId file = create_file(kRootInode, "log", 0);
  for (uint64_t second = 0; second < 40; ++second) {
    write_range(file, second * kKiB, kKiB, /*is_staged=*/true);
    run_migrator_for(1s);
  }
  EXPECT_FALSE(get_segment(list_extents(file).front().segment).is_staged());
}

TEST_F(TaskTest, JobCodesStagedBytesAtOnce) {
  ASSERT_TRUE(set_policy(kRootInode, kCapacity));
  const InodeId file = create_file(kRootInode, "file", 0);
  write_range(file, 0, 4 * kKiB, /*is_staged=*/true);

  EXPECT_EQ(run_job(start_job(file, kCapacity), 0s).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_TRUE(is_migrated(file, kCapacity));
}

}  // namespace
}  // namespace exnode::meta
