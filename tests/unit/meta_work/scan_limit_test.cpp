#include "work_fixture.h"

namespace exnode::meta {
namespace {

using ScanLimitTest = WorkTest;

TEST_F(ScanLimitTest, ScanSlowsAheadOfBandwidthLimitButEnds) {
  constexpr uint64_t kFileCount = 13000;
  const InodeId tree = create_directory(kRootInode, "tree", 0);
  for (uint64_t index = 0; index < kFileCount; ++index) {
    create_file(tree, std::to_string(index), kKiB);
  }
  pb::StartJobRequest request = make_job_request(tree, kCapacity);
  request.set_bandwidth_limit(kMiB);
  call(op::kStartJob, 0, request);

  shards_.advance_time(3 * kTickInterval);
  EXPECT_GT(count_tasks(0), kFileCount / 2);
  EXPECT_LT(count_tasks(0), kFileCount);
  shards_.advance_time(3s);
  EXPECT_EQ(count_tasks(0), kFileCount);
}

TEST_F(ScanLimitTest, FilesOfManyLevelsShareOneVisit) {
  // The second depth exceeds the levels of one round.
  for (const auto& [depth, expected_visit_count] : {std::pair(10, 1), std::pair(50, 2)}) {
    const InodeId tree = create_directory(kRootInode, std::to_string(depth), 0);
    InodeId directory = tree;
    for (int level = 0; level < depth; ++level) {
      create_file(directory, "file", kKiB);
      directory = create_directory(directory, "child", 0);
    }

    const auto job = static_cast<JobId>(start_job(tree, kCapacity));
    shards_.advance_time(kTickInterval);

    const pb::WorkQueue queue = find_queue(shards_.get_store(0), make_job_queue_id(job)).value();
    std::set<uint64_t> log_indexes;
    TaskReader(shards_.get_store(0), queue).scan_tasks(0, [&](InodeId, const pb::Task& task) {
      log_indexes.insert(task.generation());
      return true;
    });
    EXPECT_EQ(queue.task_count(), depth);
    EXPECT_EQ(log_indexes.size(), expected_visit_count);
  }
}

}  // namespace
}  // namespace exnode::meta
