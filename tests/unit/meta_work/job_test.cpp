#include <cstdio>

#include "meta/namespace/directory_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/work/jobs/job_discovery.h"
#include "meta/work/jobs/scan_round.h"
#include "protocol/operations/namespace_internal.h"
#include "work_fixture.h"

namespace exnode::meta {
namespace {

using testing::HasSubstr;

class JobTest : public WorkTest {
 protected:
  struct Entry {
    InodeId inode = 0;
    InodeId directory = 0;
    std::string name;
  };

  /// Creates "tree" with `directory_count` directories, spread over the shards, of four files each.
  void create_tree(int directory_count) {
    tree_ = create_directory(kRootInode, "tree", 1);
    directories_.push_back({tree_, kRootInode, "tree"});
    for (int index = 0; index < directory_count; ++index) {
      const InodeId parent = directories_[index / 2].inode;
      const std::string name = fmt::format("directory{}", index);
      const InodeId directory = create_directory(parent, name, index % kShardCount);
      directories_.push_back({directory, parent, name});
      for (int count = 0; count < 4; ++count) {
        const std::string file_name = fmt::format("file{}", files_.size());
        files_.push_back({create_file(directory, file_name, kKiB), directory, file_name});
      }
    }
  }

  /// Queues a rename into `directory`; `entry` is updated if it succeeds.
  void start_rename(Entry& entry, InodeId directory) {
    pb::RenameRequest request;
    request.set_source_directory(entry.directory);
    request.set_source_name(entry.name);
    request.set_target_directory(directory);
    request.set_target_name(entry.name);
    const ShardId shard = get_shard(entry.directory);
    shards_.call_async(op::kRename, shard, request, get_caller(shard),
                       [&entry, directory](const Result<pb::MutationReply>& reply) {
                         if (reply) entry.directory = directory;
                       });
  }

  void expect_tree_migrated(PolicyId policy) {
    for (const Entry& file : files_) EXPECT_TRUE(is_migrated(file.inode, policy)) << file.name;
    for (const Entry& directory : directories_) {
      EXPECT_EQ(get_inode(directory.inode).policy(), policy) << directory.name;
    }
  }

  void expect_no_leftover_records() {
    run_migrator_for(2s);
    for (ShardId shard = 0; shard < kShardCount; ++shard) {
      for (const WorkTable table : {WorkTable::kQueues, WorkTable::kTasks, WorkTable::kTaskPages,
                                    WorkTable::kScans, WorkTable::kForwards, WorkTable::kStamps}) {
        EXPECT_EQ(count_records(shard, table), 0) << shard << " " << static_cast<char>(table);
      }
    }
  }

  InodeId tree_ = 0;
  std::deque<Entry> directories_;
  std::deque<Entry> files_;
};

TEST_F(JobTest, RecursiveJobEndsWithoutWaitingForTick) {
  create_tree(10);
  const InodeId outside_file = create_file(kRootInode, "outside", kKiB);

  const pb::Job job = run_job(start_job(tree_, kArchive), 0s);

  EXPECT_EQ(job.state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_EQ(job.found_files(), 40);
  EXPECT_EQ(job.finished_files(), 40);
  EXPECT_EQ(job.swapped_bytes(), 40 * kKiB);
  expect_tree_migrated(kArchive);
  EXPECT_TRUE(is_migrated(outside_file, kMirror));
  expect_no_leftover_records();
}

TEST_F(JobTest, JobIdsContinueAboveThoseThatAShardHasSeen) {
  pb::JobTable table;  // Of a history that shard 0 has lost.
  table.set_version(1);
  table.set_last_job(5000);
  call(op::kSetShardJobs, 1, table);
  table.set_version(2);
  table.set_last_job(10);
  call(op::kSetShardJobs, 1, table);
  shards_.advance_time(1s);

  EXPECT_EQ(start_job(kRootInode, kCapacity), 5001);
}

TEST_F(JobTest, NonRecursiveJobChangesOnlyItsRoots) {
  create_tree(2);
  pb::StartJobRequest request = make_job_request(files_[0].directory, kCapacity);
  request.set_is_recursive(false);
  request.add_roots(files_.back().inode);

  EXPECT_EQ(run_job(call(op::kStartJob, 0, request).id()).found_files(), 1);
  EXPECT_EQ(get_inode(files_[0].directory).policy(), kCapacity);
  EXPECT_TRUE(is_migrated(files_[0].inode, kMirror));
  EXPECT_TRUE(is_migrated(files_.back().inode, kCapacity));
}

TEST_F(JobTest, BoundedScanRoundsListEachFileOnceAndInInodeOrder) {
  constexpr JobId kJob = 7;
  // The first directory needs two rounds, and the others need several commands to finish.
  std::vector<InodeId> directories;
  std::vector<InodeId> expected_files;
  for (int index = 0; index < 300; ++index) {
    directories.push_back(create_directory(kRootInode, fmt::format("directory{}", index), 0));
    for (int count = index == 0 ? 2500 : 1; count > 0; --count) {
      expected_files.push_back(
          create_inode(directories.back(), std::to_string(count), S_IFREG | 0644, 0, 0));
    }
  }
  // The records are copied, so that no JobScanner acts on them.
  MemoryStore store = shards_.get_store(0);
  const Hooks hooks;
  CommandContext context{.store = store, .hooks = hooks};
  QueueEditor editor(context);
  pb::WorkQueue& new_queue = editor.create_queue(make_job_queue_id(kJob), kArchive);
  new_queue.mutable_spec()->set_id(kJob);
  new_queue.mutable_scans()->set_tail(directories.size());
  editor.flush();
  for (size_t position = 0; position < directories.size(); ++position) {
    pb::DirectoryScan scan;
    scan.set_directory(directories[position]);
    store.store(make_work_key(WorkTable::kScans, {kJob, position}), scan);
  }

  std::vector<InodeId> files;
  for (int round_index = 0; round_index < 2; ++round_index) {
    ScanRound round(find_queue(store, make_job_queue_id(kJob)).value(), 2000);
    while (round.is_reading()) round.read_entries(store);
    const auto previous_count = std::ssize(files);
    while (const auto visit = round.take_visit()) {
      files.insert(files.end(), visit->files().begin(), visit->files().end());
    }
    EXPECT_GT(std::ssize(files), previous_count);
    EXPECT_TRUE(std::is_sorted(files.begin() + previous_count, files.end()));
    while (const auto finish = round.take_finish()) ASSERT_TRUE(finish_scans(context, *finish));
  }
  EXPECT_EQ(get_length(find_queue(store, make_job_queue_id(kJob)).value().scans()), 0);
  std::ranges::sort(files);
  EXPECT_EQ(files, expected_files);
}

TEST_F(JobTest, FileThatLeavesTheTreeDuringAPauseKeepsItsPolicy) {
  const InodeId tree = create_directory(kRootInode, "tree", 1);
  std::vector<Entry> files;
  for (int index = 0; index < 32 * op::kMaxInodesPerCommand; ++index) {
    const std::string name = std::to_string(index);
    files.push_back({create_file(tree, name, 0), tree, name});
  }
  pb::JobTable table;
  pb::JobSpec& spec = *table.add_jobs();
  spec.set_id(1);
  spec.set_policy(kCapacity);
  spec.set_is_recursive(true);
  table.set_last_job(spec.id());
  const auto set_paused = [&](bool is_paused) {
    spec.set_is_paused(is_paused);
    table.set_version(table.version() + 100);
    shards_.run_command(1, [&](CommandContext& context) { CHECK(set_shard_jobs(context, table)); });
  };
  const auto get_policy = [&](const Entry& file) {
    return find_inode(shards_.get_store(1), file.inode)->policy();
  };
  set_paused(false);
  pb::VisitRequest visit;
  visit.set_job(spec.id());
  visit.add_roots(tree);
  shards_.call_async(op::kVisitInodes, 1, visit, {}, [](auto) {});
  while (get_policy(files.front()) != kCapacity) ASSERT_TRUE(shards_.run_one_task());

  set_paused(true);
  start_rename(files.back(), create_directory(kRootInode, "outside", 1));
  shards_.run_until_idle();
  ASSERT_NE(files.back().directory, tree);
  ASSERT_EQ(get_policy(files.back()), kMirror);
  set_paused(false);
  shards_.run_until_idle();

  EXPECT_EQ(get_policy(files[files.size() - 2]), kCapacity);
  EXPECT_EQ(get_policy(files.back()), kMirror);
}

class JobSeedTest : public JobTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, JobSeedTest, testing::Range(0, 40));

TEST_P(JobSeedTest, MissesNoFileUnderRenamesLostMessagesAndFailovers) {
  create_tree(12);
  std::mt19937_64 random(GetParam());
  shards_.call_filter = [&](const op::Descriptor&, ShardId, ShardId) {
    return random() % 8 == 0 ? static_cast<TestShards::Delivery>(random() % 4)
                             : TestShards::Delivery::kDeliver;
  };
  shards_.call_async(op::kStartJob, 0, make_job_request(tree_, kCapacity), {}, [](auto) {});

  // The renames go on until discovery has ended, so this also checks that it ends.
  const auto is_discovered = [&] {
    const pb::JobTable table = load_job_table(shards_.get_store(0));
    return table.last_job() == 1 && (table.jobs().empty() || table.jobs(0).is_discovered());
  };
  for (int step = 0; !is_discovered(); ++step) {
    ASSERT_LT(step, 20000);
    const InodeId target = directories_[random() % directories_.size()].inode;
    if (random() % 4 == 0) {
      start_rename(directories_[1 + random() % (directories_.size() - 1)], target);
    } else {
      start_rename(files_[random() % files_.size()], target);
    }
    for (uint64_t count = random() % 24; count > 0; --count) shards_.run_one_task();
    if (step % 6 == 5) shards_.advance_time(kTickInterval);
    if (random() % 200 == 0) shards_.restart_leader(random() % kShardCount);
  }
  shards_.call_filter = nullptr;

  EXPECT_EQ(run_job(1).state(), pb::Job::STATE_SUCCEEDED);
  expect_tree_migrated(kCapacity);
  EXPECT_EQ(get_job(1).found_files(), files_.size());
  EXPECT_EQ(copied_bytes_, files_.size() * kKiB);
  expect_no_leftover_records();
}

TEST_F(JobTest, FileMovedIntoNewDirectoryBeforeItsScanIsFound) {
  create_tree(3);
  shards_.call_filter = [](const op::Descriptor& operation, ShardId source, ShardId) {
    const bool is_forward = operation.id == op::kVisitInodes.id && source != kRootShard;
    return is_forward ? TestShards::Delivery::kDropRequest : TestShards::Delivery::kDeliver;
  };
  const uint64_t job = start_job(tree_, kCapacity);
  ASSERT_EQ(get_inode(files_[0].inode).policy(), kMirror);

  start_rename(files_[0], create_directory(tree_, "new", 2));
  shards_.run_until_idle();
  shards_.call_filter = nullptr;

  EXPECT_EQ(run_job(job).state(), pb::Job::STATE_SUCCEEDED);
  expect_tree_migrated(kCapacity);
}

TEST_F(JobTest, FollowsForwardsToShardsThatWereAlreadyIdle) {
  const InodeId tree = create_directory(kRootInode, "tree", 1);
  const InodeId inner = create_directory(create_directory(tree, "outer", 2), "inner", 0);
  const InodeId file = create_file(inner, "file", kKiB);
  const TimePoint start_time = shards_.get_time();
  shards_.call_filter = [&](const op::Descriptor& operation, ShardId source, ShardId) {
    const bool is_dropped =
        operation.id == op::kVisitInodes.id && shards_.get_time() < start_time + source * 1s;
    return is_dropped ? TestShards::Delivery::kDropRequest : TestShards::Delivery::kDeliver;
  };

  EXPECT_EQ(run_job(start_job(tree, kCapacity)).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_TRUE(is_migrated(file, kCapacity));
}

TEST_F(JobTest, WaitsForExchangeThatHasRemovedOneName) {
  const InodeId tree = create_directory(kRootInode, "tree", 1);
  const InodeId directory = create_directory(tree, "directory", 2);
  const InodeId first_file = create_file(tree, "first", kKiB);
  const InodeId second_file = create_file(directory, "second", kKiB);
  pb::RenameRequest request;
  request.set_source_directory(tree);
  request.set_source_name("first");
  request.set_target_directory(directory);
  request.set_target_name("second");
  request.set_flags(RENAME_EXCHANGE);
  // Stops the transaction once the second file has no name.
  const auto has_lost_name = [&] {
    bool is_replaced = false;
    scan_entries(shards_.get_store(2), directory, 0, [&](const pb::DirectoryEntry& entry) {
      return is_replaced = entry.inode() == first_file;
    });
    return is_replaced;
  };
  shards_.call_async(op::kRename, 1, request, get_caller(1), [](auto) {});
  bool is_retry = false;
  shards_.call_filter = [&](const op::Descriptor& operation, ShardId, ShardId) {
    if (operation.id != op::kAdvanceTransaction.id) return TestShards::Delivery::kDeliver;
    const bool is_answered = !has_lost_name() && is_retry;
    is_retry = !is_retry;
    return is_answered ? TestShards::Delivery::kDeliver : TestShards::Delivery::kDropReply;
  };
  ASSERT_TRUE(shards_.run_until(has_lost_name));

  const uint64_t job = start_job(tree, kCapacity);
  EXPECT_EQ(run_job(job, 1s).state(), pb::Job::STATE_RUNNING);
  shards_.call_filter = nullptr;

  EXPECT_EQ(run_job(job).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_TRUE(is_migrated(first_file, kCapacity));
  EXPECT_TRUE(is_migrated(second_file, kCapacity));
}

TEST_F(JobTest, DirectoryStampedAfterItsShardEndedAWaveRestartsTheWaveCount) {
  const InodeId tree = create_directory(kRootInode, "tree", 1);
  const InodeId directory = create_directory(kRootInode, "directory", 2);
  shards_.call_async(op::kStartJob, 0, make_job_request(tree, kCapacity), {}, [](auto) {});
  set_job_state(1, pb::Job::STATE_PAUSED);
  // The scan of `tree` keeps the first wave open on shard 1, and it has ended on shard 2.
  pb::VisitRequest visit;
  visit.set_job(1);
  visit.add_directories(directory);
  ASSERT_TRUE(shards_.call(op::kVisitInodes, 2, visit));
  shards_.advance_time(2 * kTickInterval);

  int query_count = 0;
  shards_.call_filter = [&](const op::Descriptor& operation, ShardId, ShardId target) {
    if (operation.id == op::kGetJobProgress.id && target == kRootShard &&
        get_length(find_queue(shards_.get_store(1), make_job_queue_id(1))->scans()) == 0) {
      ++query_count;
    }
    return TestShards::Delivery::kDeliver;
  };
  set_job_state(1, pb::Job::STATE_RUNNING);

  EXPECT_EQ(run_job(1).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_GE(query_count, 5);  // Four more waves, and the check that no task is left.
}

TEST_F(JobTest, SurvivesFailoverOfEveryShardWithoutCopyingTwice) {
  create_tree(6);
  const uint64_t job = start_job(tree_, kCapacity);
  execute_claim(1, poll_claim(1));
  for (ShardId shard = 0; shard < kShardCount; ++shard) shards_.restart_leader(shard);

  EXPECT_EQ(run_job(job).swapped_bytes(), files_.size() * kKiB);
  EXPECT_EQ(copied_bytes_, files_.size() * kKiB);
  expect_tree_migrated(kCapacity);
}

TEST_F(JobTest, FailsWhenSupersededAndOtherFilesStillMigrate) {
  create_tree(3);
  const uint64_t job = start_job(tree_, kCapacity);

  ASSERT_TRUE(set_policy(files_[0].inode, kArchive));
  shards_.advance_time(300ms);

  EXPECT_EQ(get_job(job).state(), pb::Job::STATE_FAILED);
  EXPECT_THAT(get_job(job).reason(), HasSubstr("superseded"));
  expect_no_leftover_records();
  EXPECT_TRUE(is_migrated(files_[0].inode, kArchive));
  EXPECT_TRUE(is_migrated(files_[1].inode, kCapacity));
}

TEST_F(JobTest, NewerJobSupersedesOlderOne) {
  create_tree(3);
  const uint64_t older_job = start_job(tree_, kCapacity);
  const uint64_t newer_job = start_job(tree_, kArchive);

  EXPECT_EQ(run_job(newer_job).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_EQ(run_job(older_job).state(), pb::Job::STATE_FAILED);
  expect_tree_migrated(kArchive);
}

TEST_F(JobTest, OverlappingJobsOfOnePolicyBothSucceedAndCopyOnce) {
  create_tree(5);
  const uint64_t first_job = start_job(tree_, kCapacity);
  const uint64_t second_job = start_job(tree_, kCapacity);
  const pb::Claim claim = poll_claim(1);
  EXPECT_EQ(poll_claim(1).id(), 0);
  execute_claim(1, claim);

  EXPECT_EQ(run_job(first_job).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_EQ(run_job(second_job).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_EQ(copied_bytes_, files_.size() * kKiB);
  expect_no_leftover_records();
}

TEST_F(JobTest, DeletedFilesDoNotBlockJobWithoutMigrator) {
  create_tree(2);
  const uint64_t job = start_job(tree_, kCapacity);
  shards_.advance_time(2s);
  EXPECT_THAT(get_job(job).reason(), HasSubstr("no migrator"));

  for (const Entry& file : files_) remove_file(file.directory, file.name);

  EXPECT_TRUE(shards_.run_until([&] { return get_job(job).state() == pb::Job::STATE_SUCCEEDED; }));
}

TEST_F(JobTest, WaitsForDepotsAndDelaysNoOtherPolicy) {
  const InodeId delayed_file = create_file(kRootInode, "delayed", kKiB);
  const InodeId other_file = create_file(kRootInode, "other", kKiB);
  for (DepotId depot = 19; depot < 23; ++depot) set_depot_state(depot, pb::DEPOT_STATE_DOWN);
  const uint64_t job = start_job(delayed_file, kArchive);

  EXPECT_EQ(run_job(start_job(other_file, kCapacity)).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_THAT(run_job(job, 2s).reason(), HasSubstr("archive"));
  EXPECT_THAT(get_status(0).delay_reason(), HasSubstr("archive"));
  for (DepotId depot = 19; depot < 23; ++depot) set_depot_state(depot, pb::DEPOT_STATE_UP);
  EXPECT_EQ(run_job(job, 1s).state(), pb::Job::STATE_SUCCEEDED);
}

TEST_F(JobTest, UserMigratesAndSeesOnlyOwnFilesAndJobs) {
  const InodeId home = create_directory(kRootInode, "home", 1, 1000);
  const InodeId own_file = create_file(home, "own", kKiB, 1000);
  const InodeId other_file = create_file(home, "other", kKiB, 1001);

  const pb::Job job = run_job(start_job(home, kCapacity, 1000));
  const pb::Job refused_job = run_job(start_job(other_file, kCapacity, 1000));

  EXPECT_EQ(job.skipped_files(), 1);
  EXPECT_TRUE(is_migrated(own_file, kCapacity));
  EXPECT_TRUE(is_migrated(other_file, kMirror));
  EXPECT_EQ(refused_job.state(), pb::Job::STATE_FAILED);
  EXPECT_THAT(refused_job.reason(), HasSubstr("permission denied"));
  EXPECT_EQ(shards_.call(op::kListJobs, 0, {}, {.user = 1000})->jobs_size(), 2);
  EXPECT_EQ(shards_.call(op::kListJobs, 0, {}, {.user = 1001})->jobs_size(), 0);
}

TEST_F(JobTest, PausesResumesAndCancels) {
  const InodeId file = create_file(kRootInode, "file", 100 * kMiB);
  const uint64_t job = start_job(file, kCapacity);

  set_job_state(job, pb::Job::STATE_PAUSED);
  shards_.advance_time(300ms);
  EXPECT_EQ(poll_claim(0).id(), 0);
  set_job_state(job, pb::Job::STATE_RUNNING);
  execute_claim(0, poll_claim(0));
  shards_.advance_time(300ms);
  set_job_state(job, pb::Job::STATE_CANCELLED);
  shards_.advance_time(300ms);

  expect_no_leftover_records();
  EXPECT_FALSE(is_migrated(file, kCapacity));
  EXPECT_EQ(get_job(job).state(), pb::Job::STATE_CANCELLED);
  EXPECT_EQ(get_job(job).swapped_bytes(), copied_bytes_);
}

TEST_F(JobTest, BandwidthLimitCoversAllShards) {
  const InodeId tree = create_directory(kRootInode, "tree", 0);
  for (ShardId shard = 0; shard < 2; ++shard) {
    create_file(create_directory(tree, std::to_string(shard), shard), "file", 100 * kMiB);
  }
  pb::StartJobRequest request = make_job_request(tree, kCapacity);
  request.set_bandwidth_limit(20 * kMiB);
  const TimePoint start_time = shards_.get_time();

  EXPECT_EQ(run_job(call(op::kStartJob, 0, request).id()).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_NEAR(get_seconds(shards_.get_time() - start_time), 10, 1);
}

TEST_F(JobTest, RootThatDoesNotExistIsSkipped) {
  for (const InodeId root : {make_id(1, 999), make_id(kShardCount, 1)}) {
    const pb::Job job = run_job(start_job(root, kCapacity));
    EXPECT_EQ(job.state(), pb::Job::STATE_SUCCEEDED);
    EXPECT_EQ(job.found_files(), 0);
  }
}

TEST_F(JobTest, HistoryIsBounded) {
  const InodeId file = create_file(kRootInode, "file", 0);
  for (int count = 0; count < kMaxEndedJobs + 5; ++count) start_job(file, kCapacity);

  EXPECT_EQ(count_records(0, WorkTable::kJobs), kMaxEndedJobs);
  EXPECT_EQ(call(op::kListJobs, 0, pb::Empty()).jobs(0).id(), 6);
}

}  // namespace
}  // namespace exnode::meta
