// Job slots, fair shares, administrators' holds, the history, and the figures of jobs.

#include "protocol/operations/rules.h"
#include "work_fixture.h"

namespace exnode::meta {
namespace {

using testing::HasSubstr;

constexpr uint32_t kUser = 1000;

class JobControlTest : public WorkTest {
 protected:
  InodeId add_file(uint64_t size, uint32_t user = kUser) {
    return create_file(home_, std::to_string(++file_count_), size, user);
  }
  Result<pb::Job> request_job(InodeId file, uint32_t user, bool is_awaited = false) {
    pb::StartJobRequest request = make_job_request(file, kCapacity);
    request.set_is_recursive(false);
    request.set_reports_limit(true);
    request.set_is_awaited(is_awaited);
    return shards_.call(op::kStartJob, 0, request, {.user = user});
  }
  Result<pb::Job> request_state(uint64_t job, pb::Job::State state, const Caller& caller) {
    pb::UpdateJobRequest request;
    request.set_job(job);
    request.set_state(state);
    return shards_.call(op::kUpdateJob, 0, request, caller);
  }
  Result<pb::Job> request_limit(uint64_t job, uint64_t limit, uint32_t user) {
    pb::UpdateJobRequest request;
    request.set_job(job);
    request.set_bandwidth_limit(limit);
    return shards_.call(op::kUpdateJob, 0, request, {.user = user});
  }
  pb::FileWork::State get_file_state(InodeId file) {
    pb::GetFileWorkRequest request;
    request.set_inode(file);
    return shards_.call(op::kGetFileWork, 1, request, {.user = kUser}).value().state();
  }
  bool unset_policy(InodeId inode) {
    pb::UnsetPolicyRequest request;
    request.add_inodes(inode);
    CHECK(shards_.call(op::kUnsetPolicy, get_shard(inode), request, {.user = kUser}));
    return !get_inode(inode).is_policy_explicit();
  }
  bool has_record(uint64_t job) { return load_job(shards_.get_store(0), {}, job).has_value(); }

  const InodeId home_ = create_directory(kRootInode, "home", 1, kUser);
  int file_count_ = 0;
};

TEST_F(JobControlTest, FullSharedSlotsLeaveSlotsForRootAndEveryUser) {
  for (uint32_t user = 1; user <= kMaxActiveJobs / kMaxActiveJobsPerUser; ++user) {
    const InodeId file = add_file(kKiB, user);
    for (int count = 0; count < kMaxActiveJobsPerUser; ++count)
      ASSERT_TRUE(request_job(file, user));
    EXPECT_THAT(request_job(file, user).error().message, HasSubstr("limit of 64 active jobs"));
  }
  const InodeId file = add_file(kKiB);

  for (int count = 0; count < kReservedJobsPerUser; ++count) EXPECT_TRUE(request_job(file, kUser));
  EXPECT_EQ(request_job(file, kUser).error().code, ErrorCode::kConflict);
  for (int count = 0; count < 70; ++count) EXPECT_TRUE(request_job(file, 0));
}

TEST_F(JobControlTest, UserWithOneJobGetsAsManyBytesAsUserWithTwenty) {
  for (int count = 0; count < 20; ++count) start_job(add_file(100 * kMiB), kCapacity, kUser);
  const uint64_t job = start_job(add_file(200 * kMiB, kUser + 1), kCapacity, kUser + 1);

  for (int count = 0; count < 20; ++count) execute_claim(1, poll_claim(1));
  shards_.advance_time(300ms);

  EXPECT_NEAR(1.0 * get_job(job).swapped_bytes() / copied_bytes_, 0.5, 0.06);
}

TEST_F(JobControlTest, OutcomeOutlastsOtherUsersJobsAndOwnOnesWhileAwaited) {
  const InodeId file = add_file(0);
  const uint64_t job = request_job(file, kUser)->id();
  const uint64_t awaited_job = request_job(file, kUser, /*is_awaited=*/true)->id();
  const auto fill_history = [&](uint32_t user) {
    for (int count = 0; count < kMaxEndedJobs; ++count) ASSERT_TRUE(request_job(file, user));
  };

  fill_history(0);
  EXPECT_TRUE(has_record(job));
  fill_history(kUser);
  EXPECT_FALSE(has_record(job));
  EXPECT_EQ(get_job(awaited_job).state(), pb::Job::STATE_SUCCEEDED);

  pb::UpdateJobRequest request;
  request.set_job(awaited_job);
  request.set_is_acknowledged(true);
  call(op::kUpdateJob, 0, request);
  fill_history(kUser);
  EXPECT_FALSE(has_record(awaited_job));
  EXPECT_EQ(count_records(0, WorkTable::kJobs), 2 * kMaxEndedJobs);
}

TEST(JobHistoryTest, RecordsOfFormatVersion1OutlastTheUpgrade) {
  pb::ClusterMap map = make_test_map(1);
  map.set_format_version(1);
  TestShards shards(make_file_system_modules(), map);
  pb::StartJobRequest request;
  request.add_roots(make_id(0, 1'000'000));
  request.set_policy(kCapacity);
  const auto run_jobs = [&](uint32_t user, int count) {
    for (; count > 0; --count) CHECK(shards.call(op::kStartJob, 0, request, {.user = user}));
    return shards.call(op::kListJobs, 0, {}, {.user = kUser})->jobs_size();
  };

  EXPECT_EQ(run_jobs(kUser, 10), 10);
  EXPECT_EQ(run_jobs(0, kMaxEndedJobs - 7), 7);  // Version 1 has one history for all users.
  map.set_format_version(2);
  shards.set_cluster(map);
  EXPECT_EQ(run_jobs(kUser, 1), 8);
  EXPECT_EQ(run_jobs(0, 2 * kMaxEndedJobs), 8);
}

TEST_F(JobControlTest, OwnerMayOnlyLowerAdministratorsLimit) {
  const uint64_t job = start_job(add_file(kMiB), kCapacity, kUser);
  ASSERT_TRUE(request_limit(job, 5000, 0));

  EXPECT_TRUE(request_limit(job, 10, kUser));
  EXPECT_FALSE(request_limit(job, 5001, kUser));
  EXPECT_FALSE(request_limit(job, 0, kUser));
  EXPECT_TRUE(request_limit(job, 5000, kUser));
  EXPECT_TRUE(request_state(job, pb::Job::STATE_PAUSED, {.user = kUser}));
  EXPECT_TRUE(request_state(job, pb::Job::STATE_RUNNING, {.user = kUser}));
  ASSERT_TRUE(request_limit(job, 0, 0));
  EXPECT_TRUE(request_limit(job, 5001, kUser));
}

TEST_F(JobControlTest, AlternatingLowerLimitsStartsNoFurtherOrder) {
  const uint64_t job = start_job(add_file(100 * kMiB), kCapacity, kUser);
  ASSERT_TRUE(request_limit(job, 5000, 0));
  run_migrator_for(kTickInterval);
  const uint64_t first_order_bytes = copied_bytes_;

  for (int count = 0; count < 20; ++count) {
    ASSERT_TRUE(request_limit(job, count % 2 == 0 ? 1 : 5000, kUser));
    run_migrator_for(kTickInterval);
  }

  EXPECT_EQ(copied_bytes_, first_order_bytes);
  ASSERT_TRUE(request_limit(job, 100 * kMiB, 0));
  EXPECT_EQ(run_job(job, 2s).state(), pb::Job::STATE_SUCCEEDED);
}

TEST_F(JobControlTest, NoRouteOfTheOwnerUndoesAdministratorsPause) {
  const InodeId file = add_file(kMiB);
  const uint64_t job = start_job(home_, kCapacity, kUser);
  ASSERT_TRUE(request_state(job, pb::Job::STATE_PAUSED, {.user = 0}));
  const auto expect_file_held = [&] {
    EXPECT_FALSE(request_state(job, pb::Job::STATE_RUNNING, {.user = kUser}));
    EXPECT_FALSE(set_policy(file, kCapacity, kUser));
    EXPECT_FALSE(unset_policy(file));
    EXPECT_THAT(run_job(start_job(file, kCapacity, kUser)).reason(), HasSubstr("administrator"));
    run_migrator_for(1s);
    EXPECT_EQ(copied_bytes_, 0);
  };
  expect_file_held();

  ASSERT_TRUE(set_policy(home_, kArchive));
  expect_file_held();
  EXPECT_EQ(get_job(job).state(), pb::Job::STATE_FAILED);

  ASSERT_TRUE(request_state(job, pb::Job::STATE_CANCELLED, {.user = kUser}));
  shards_.restart_leader(0);
  expect_file_held();
  const InodeId other_file = create_file(kRootInode, "other", kKiB, kUser);
  EXPECT_EQ(run_job(start_job(other_file, kCapacity, kUser)).swapped_bytes(), kKiB);

  ASSERT_TRUE(request_state(job, pb::Job::STATE_CANCELLED, {.user = 0}));
  EXPECT_EQ(run_job(start_job(file, kCapacity, kUser)).swapped_bytes(), kMiB);
  run_migrator_for(1s);
  EXPECT_EQ(count_records(1, WorkTable::kQueues), 0);
}

TEST_F(JobControlTest, HoldCoversFilesThatTheScanHasNotReached) {
  for (int count = 0; count < 11000; ++count) add_file(kKiB);
  const InodeId file = add_file(kKiB);
  ASSERT_TRUE(set_policy(file, kMirror, kUser));
  pb::StartJobRequest request = make_job_request(home_, kCapacity);
  request.set_bandwidth_limit(5000);  // Slows the scan.
  const uint64_t job = shards_.call(op::kStartJob, 0, request, {.user = kUser})->id();
  const auto expect_file_held = [&] {
    EXPECT_FALSE(set_policy(file, kCapacity, kUser));
    EXPECT_FALSE(unset_policy(file));
    EXPECT_THAT(get_job(request_job(file, kUser)->id()).reason(), HasSubstr("administrator"));
    EXPECT_EQ(get_inode(file).policy(), kMirror);
  };

  ASSERT_TRUE(request_limit(job, 5000, 0));
  expect_file_held();
  ASSERT_TRUE(request_state(job, pb::Job::STATE_PAUSED, {.user = 0}));
  ASSERT_TRUE(request_limit(job, 0, 0));
  expect_file_held();
  ASSERT_TRUE(request_state(job, pb::Job::STATE_CANCELLED, {.user = kUser}));
  run_migrator_for(1s);
  expect_file_held();

  EXPECT_TRUE(set_policy(create_directory(kRootInode, "new", 2, kUser), kCapacity, kUser));
  EXPECT_TRUE(set_policy(add_file(kKiB, kUser + 1), kCapacity, kUser + 1));
  ASSERT_TRUE(request_state(job, pb::Job::STATE_CANCELLED, {.user = 0}));
  EXPECT_TRUE(set_policy(file, kCapacity, kUser));
  EXPECT_TRUE(unset_policy(file));
}

TEST_F(JobControlTest, RuleSkipsHeldFileThatWasUnsetBeforeTheHold) {
  const InodeId file = add_file(kKiB);
  const uint64_t job = start_job(home_, kCapacity, kUser);
  ASSERT_TRUE(unset_policy(file));
  pb::ApplyMovesRequest request;
  pb::ApplyMovesRequest::Move& move = *request.add_moves();
  move.set_inode(file);
  move.set_policy_epoch(get_inode(file).policy_epoch());
  move.set_policy(kArchive);

  for (const auto state : {pb::Job::STATE_PAUSED, pb::Job::STATE_RUNNING}) {
    ASSERT_TRUE(request_state(job, state, {.user = 0}));
    shards_.advance_time(1s);
    call(op::kApplyMoves, 1, request);
    EXPECT_EQ(get_inode(file).policy(), state == pb::Job::STATE_PAUSED ? kCapacity : kArchive);
  }
}

TEST_F(JobControlTest, RootWithoutAdministrationRightCannotOverruleAdministrator) {
  Caller root{.user = 0};
  root.rights.set_lacks_administration(true);
  const uint64_t user_job = start_job(add_file(kMiB), kCapacity, kUser);
  ASSERT_TRUE(request_state(user_job, pb::Job::STATE_PAUSED, {.user = 0}));

  EXPECT_FALSE(request_state(user_job, pb::Job::STATE_RUNNING, root));
  EXPECT_FALSE(request_state(start_job(add_file(kMiB), kCapacity), pb::Job::STATE_CANCELLED, root));
}

TEST_F(JobControlTest, CancelledJobCountsOnlyMigratedFilesAndLeavesNoBacklog) {
  std::vector<InodeId> files(12);
  std::ranges::generate(files, [&] { return add_file(6 * kMiB); });
  const uint64_t job = start_job(home_, kCapacity);
  execute_claim(1, poll_claim(1));
  EXPECT_EQ(get_status(1).pending_bytes(), 72 * kMiB - copied_bytes_);
  EXPECT_EQ(get_file_state(files.back()), pb::FileWork::STATE_QUEUED);
  set_job_state(job, pb::Job::STATE_PAUSED);
  EXPECT_EQ(get_file_state(files.back()), pb::FileWork::STATE_PAUSED);
  shards_.restart_leader(0);
  EXPECT_EQ(get_job(job).swapped_bytes(), copied_bytes_);

  shards_.restart_leader(0);
  set_job_state(job, pb::Job::STATE_CANCELLED);
  run_migrator_for(1s);

  const pb::Job result = get_job(job);
  EXPECT_FALSE(result.is_settling());
  EXPECT_EQ(result.found_files(), 12);
  EXPECT_EQ(result.finished_files(), 2);
  EXPECT_EQ(
      std::ranges::count_if(files, [&](InodeId file) { return is_migrated(file, kCapacity); }), 2);
  EXPECT_EQ(result.swapped_bytes(), copied_bytes_);
  EXPECT_EQ(get_status(1).pending_bytes(), 0);
  EXPECT_EQ(get_file_state(files.back()), pb::FileWork::STATE_NONE);
}

TEST_F(JobControlTest, FailedJobCountsLaterCopiesButNoSupersededOrDeletedFile) {
  const InodeId superseded_file = add_file(kKiB);
  for (int count = 0; count < 4; ++count) add_file(kKiB);
  const uint64_t job = start_job(home_, kCapacity);
  remove_file(home_, "2");
  ASSERT_TRUE(set_policy(superseded_file, kArchive));
  shards_.advance_time(2s);
  shards_.restart_leader(0);
  run_migrator_for(1s);

  const pb::Job result = get_job(job);
  EXPECT_EQ(result.state(), pb::Job::STATE_FAILED);
  EXPECT_EQ(result.found_files(), 5);
  EXPECT_EQ(result.finished_files(), 3);
  EXPECT_EQ(result.deleted_files(), 1);
  EXPECT_EQ(result.swapped_bytes(), 3 * kKiB);
}

TEST_F(JobControlTest, PausesAddUpAcrossAFailoverAndEndWithTheJob) {
  const uint64_t job = start_job(add_file(kMiB), kCapacity);
  for (const auto next_state : {pb::Job::STATE_RUNNING, pb::Job::STATE_CANCELLED}) {
    set_job_state(job, pb::Job::STATE_PAUSED);
    shards_.advance_time(5s);
    set_job_state(job, next_state);
    shards_.restart_leader(0);
    shards_.advance_time(3s);
  }

  EXPECT_NEAR(get_job(job).paused_ns() / 1e9, 10, 0.5);
  EXPECT_FALSE(get_job(job).has_pause_time_ns());
}

TEST_F(JobControlTest, UnfinishedFilesExcludeCompliantDeletedAndQueuedOnes) {
  run_job(start_job(add_file(kKiB), kCapacity));
  for (int count = 0; count < 3000; ++count) add_file(kKiB);  // Exceeds one page.
  const InodeId queued_file = add_file(kKiB);
  const uint64_t job = start_job(home_, kCapacity);
  shards_.advance_time(5s);
  ASSERT_EQ(get_job(job).found_files(), 3002);
  set_job_state(job, pb::Job::STATE_CANCELLED);
  run_migrator_for(5s);
  remove_file(home_, "3000");
  start_job(queued_file, kCapacity);

  uint64_t file_count = 0;
  pb::UnfinishedFileCount page;
  do {
    page = call(op::kCountUnfinishedFiles, 1, page.next());
    file_count += page.file_count();
  } while (page.has_next());
  EXPECT_EQ(file_count, 3000 - copied_bytes_ / kKiB);
}

TEST_F(JobControlTest, FileInSeveralJobsCountsOnceInTheBacklog) {
  add_file(3 * kMiB);
  for (int count = 0; count < 3; ++count) start_job(home_, kCapacity);

  EXPECT_EQ(get_status(1).pending_files(), 1);
  EXPECT_EQ(get_status(1).pending_bytes(), 3 * kMiB);
}

TEST_F(JobControlTest, SkippedFileWithTwoNamesCountsOnce) {
  pb::LinkRequest request;
  request.set_inode(add_file(kKiB, kUser + 1));
  request.set_directory(home_);
  request.set_name("link");
  call(op::kLink, 1, request);

  EXPECT_EQ(run_job(start_job(home_, kCapacity, kUser)).skipped_files(), 1);
}

}  // namespace
}  // namespace exnode::meta
