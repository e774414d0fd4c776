// Recursive jobs on trees that change faster than discovery advances.

#include "work_fixture.h"

namespace exnode::meta {
namespace {

class JobChurnTest : public WorkTest, public testing::WithParamInterface<int> {
 protected:
  struct Entry {
    InodeId inode = 0;
    InodeId directory = 0;
    std::string name;
  };

  JobChurnTest() {
    shards_.call_filter = [this](const op::Descriptor& operation, ShardId, ShardId) {
      const bool is_dropped = operation.id == op::kVisitInodes.id && --forward_budget_ < 0;
      return is_dropped ? TestShards::Delivery::kDropRequest : TestShards::Delivery::kDeliver;
    };
  }

  /// On another shard than `parent`, so that discovery needs a forward to reach it.
  Entry add_directory(InodeId parent) {
    const std::string name = std::to_string(++name_count_);
    return {create_directory(parent, name, (get_shard(parent) + 1) % kShardCount), parent, name};
  }
  Entry add_file(InodeId parent) {
    const std::string name = std::to_string(++name_count_);
    return {create_file(parent, name, kKiB), parent, name};
  }
  InodeId add_chain(InodeId parent, int length) {
    for (; length > 0; --length) parent = add_directory(parent).inode;
    return parent;
  }
  void rename_entry(Entry& entry, InodeId directory) {
    pb::RenameRequest request;
    request.set_source_directory(std::exchange(entry.directory, directory));
    request.set_source_name(entry.name);
    request.set_target_directory(directory);
    request.set_target_name(entry.name);
    call(op::kRename, get_shard(request.source_directory()), request);
  }
  void relink_file(Entry& entry, InodeId directory) {
    pb::LinkRequest request;
    request.set_inode(entry.inode);
    request.set_directory(directory);
    request.set_name(entry.name);
    call(op::kLink, get_shard(directory), request);
    remove_file(std::exchange(entry.directory, directory), entry.name);
  }
  void remove_directory(const Entry& entry) {
    pb::RemoveRequest request;
    request.set_directory(entry.directory);
    request.set_name(entry.name);
    request.set_is_directory(true);
    call(op::kRemove, get_shard(entry.directory), request);
  }

  /// Alternates `change_tree` with two forwards, until no job is active.
  void run_jobs_under_churn(const std::function<void()>& change_tree) {
    for (int step = 0; !load_job_table(shards_.get_store(0)).jobs().empty(); ++step) {
      ASSERT_LT(step, 3000) << load_job_table(shards_.get_store(0)).DebugString();
      change_tree();
      if (step < 100 && random_() % 16 == 0) shards_.restart_leader(random_() % kShardCount);
      forward_budget_ = 2;
      run_migrator_for(kTickInterval);
      forward_budget_ = 0;
    }
    run_migrator_for(2s);
    for (ShardId shard = 0; shard < kShardCount; ++shard) {
      for (const WorkTable table : {WorkTable::kQueues, WorkTable::kStamps, WorkTable::kRemovals,
                                    WorkTable::kRemovalLogState}) {
        EXPECT_EQ(count_records(shard, table), 0) << shard << " " << static_cast<char>(table);
      }
    }
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  int forward_budget_ = 0;
  int name_count_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, JobChurnTest, testing::Range(0, 8));

TEST_P(JobChurnTest, FindsFilesThatAlwaysMoveAheadOfTheScan) {
  const InodeId tree = add_chain(kRootInode, 1);
  InodeId chain_end = add_chain(tree, 4);
  Entry parent = add_directory(chain_end);
  Entry renamed_file = add_file(parent.inode);
  Entry linked_file = add_file(parent.inode);
  Entry renamed_directory = add_directory(parent.inode);
  const Entry inner_file = add_file(renamed_directory.inode);
  const std::array outside_directories{add_chain(kRootInode, 1), add_chain(kRootInode, 2)};
  Entry outside_file = add_file(outside_directories[0]);
  const uint64_t job = start_job(tree, kCapacity);

  run_jobs_under_churn([&] {
    chain_end = add_chain(chain_end, 3);
    const Entry previous_parent = std::exchange(parent, add_directory(chain_end));
    rename_entry(renamed_file, parent.inode);
    relink_file(linked_file, parent.inode);
    rename_entry(renamed_directory, parent.inode);
    remove_directory(previous_parent);
    rename_entry(outside_file, outside_directories[random_() % 2]);
  });

  EXPECT_EQ(get_job(job).state(), pb::Job::STATE_SUCCEEDED);
  EXPECT_EQ(get_job(job).finished_files(), 3);
  for (const Entry& file : {renamed_file, linked_file, inner_file}) {
    EXPECT_TRUE(is_migrated(file.inode, kCapacity)) << file.name;
  }
  EXPECT_TRUE(is_migrated(outside_file.inode, kMirror));
}

TEST_P(JobChurnTest, OverlappingJobsEndWhileDirectoriesEnterTheTree) {
  std::vector<InodeId> directories{add_chain(kRootInode, 1)};
  std::vector<Entry> files;
  for (int count = 0; count < 20; ++count) {
    directories.push_back(add_chain(directories[random_() % directories.size()], 2));
    files.push_back(add_file(directories.back()));
  }
  const std::array jobs{start_job(directories[0], kArchive), start_job(directories[0], kArchive)};

  run_jobs_under_churn([&] {
    Entry directory = add_directory(kRootInode);
    const InodeId subdirectory = add_chain(directory.inode, 1);
    rename_entry(directory, directories[random_() % directories.size()]);
    rename_entry(files[random_() % files.size()], subdirectory);
  });

  for (const uint64_t job : jobs) {
    EXPECT_EQ(get_job(job).state(), pb::Job::STATE_SUCCEEDED);
    EXPECT_EQ(get_job(job).finished_files(), files.size());
  }
  for (const Entry& file : files) EXPECT_TRUE(is_migrated(file.inode, kArchive)) << file.name;
}

}  // namespace
}  // namespace exnode::meta
