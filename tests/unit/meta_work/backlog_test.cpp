// The backlog of queues that do not advance, beyond the tasks that their planners have loaded.

#include "work_fixture.h"

namespace exnode::meta {
namespace {

constexpr uint64_t kFileCount = 1500;

class BacklogTest : public WorkTest {
 protected:
  BacklogTest() {
    for (uint64_t index = 0; index < kFileCount; ++index) {
      files_.push_back(create_file(kRootInode, std::to_string(index), 4 * kKiB));
    }
  }
  std::pair<uint64_t, uint64_t> wait_for_backlog() {
    shards_.advance_time(3s);
    const pb::WorkStatus status = get_status(0);
    return {status.pending_files(), status.pending_bytes()};
  }

  std::vector<InodeId> files_;
};

TEST_F(BacklogTest, PausedJobOmitsDeletedFiles) {
  const uint64_t job = start_job(kRootInode, kCapacity);
  set_job_state(job, pb::Job::STATE_PAUSED);
  for (uint64_t index = 1; index < kFileCount; index += 3)
    remove_file(kRootInode, std::to_string(index));

  EXPECT_THAT(wait_for_backlog(), testing::Pair(1000, 4000 * kKiB));
  EXPECT_EQ(get_job(job).deleted_files(), 500);
  EXPECT_EQ(get_job(job).finished_files(), 0);
  EXPECT_EQ(get_job(job).remaining_bytes(), 4000 * kKiB);

  set_job_state(job, pb::Job::STATE_RUNNING);
  EXPECT_EQ(run_job(job).finished_files(), 1000);
  EXPECT_THAT(wait_for_backlog(), testing::Pair(0, 0));
}

TEST_F(BacklogTest, OmitsDuplicateTasksAndBytesThatNeedNoCopy) {
  for (int count = 0; count < 2; ++count) start_job(kRootInode, kCapacity);
  write_range(files_[1400], 0, 4 * kKiB);
  ASSERT_TRUE(set_policy(files_[1401], kMirror));
  pb::ResizeRequest request;
  request.set_inode(files_[1402]);
  request.set_offset(kKiB);
  call(op::kResize, 0, request);

  EXPECT_THAT(wait_for_backlog(), testing::Pair(kFileCount - 2, (4 * kFileCount - 11) * kKiB));

  ASSERT_TRUE(set_policy(create_file(kRootInode, "new", 11 * kKiB), kArchive));
  EXPECT_EQ(get_status(0).pending_bytes(), 4 * kFileCount * kKiB);
}

TEST_F(BacklogTest, CountsFileWithMoreExtentsThanOneStepReads) {
  for (uint64_t index = 1; index <= 3000; ++index) write_range(files_[0], index * 8 * kKiB, kKiB);
  start_job(kRootInode, kCapacity);

  EXPECT_THAT(wait_for_backlog(), testing::Pair(kFileCount, (4 * kFileCount + 3000) * kKiB));
}

}  // namespace
}  // namespace exnode::meta
