#include "protocol/operations/quota.h"
#include "work_fixture.h"

namespace exnode::meta {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class DisplacedBytesTest : public WorkTest {
 protected:
  /// Returns the bytes of `user` by "actual tier>policy tier".
  std::map<std::string, uint64_t> count_bytes(uint32_t user, const Caller& caller = {}) {
    std::map<std::string, uint64_t> byte_counts;
    pb::GetDisplacedBytesRequest request;
    request.set_subject(make_user_subject(user));
    while (true) {
      const auto page = shards_.call(op::kGetDisplacedBytes, 0, request, caller).value();
      for (const auto& entry : page.entries()) {
        byte_counts[entry.actual_tier() + ">" + entry.policy_tier()] += entry.bytes();
      }
      if (!page.has_next_inode()) return byte_counts;
      request.set_start_inode(page.next_inode());
      request.set_start_offset(page.next_offset());
    }
  }
};

TEST_F(DisplacedBytesTest, CountsEachByteOnceOverPagesAndQueues) {
  const InodeId large_file = create_file(kRootInode, "large", 0, /*user=*/7);
  for (uint64_t index = 0; index < 1500; ++index) write_range(large_file, index * 20, 10);
  for (int index = 0; index < 700; ++index) create_file(kRootInode, std::to_string(index), 1, 7);
  ASSERT_TRUE(set_policy(large_file, kArchive));
  const uint64_t job = start_job(kRootInode, kArchive);
  shards_.advance_time(1s);

  EXPECT_THAT(count_bytes(7), ElementsAre(Pair("ssd>archive", 15700)));
  EXPECT_THAT(count_bytes(8), IsEmpty());
  EXPECT_THAT(count_bytes(7, {.user = 8}), IsEmpty());
  run_job(job);
  EXPECT_THAT(count_bytes(7), IsEmpty());
}

TEST_F(DisplacedBytesTest, CountsFilesOfCancelledJobUntilMigrationOrDeletion) {
  const InodeId migrated_file = create_file(kRootInode, "migrated", 100);
  create_file(kRootInode, "deleted", 20);
  set_job_state(start_job(kRootInode, kCapacity), pb::Job::STATE_CANCELLED);
  shards_.advance_time(2s);
  ASSERT_EQ(count_records(0, WorkTable::kTasks) + count_records(0, WorkTable::kTaskPages), 0);
  EXPECT_THAT(count_bytes(0), ElementsAre(Pair("ssd>capacity", 120)));

  ASSERT_TRUE(set_policy(migrated_file, kCapacity));
  run_migrator_for(1s);
  EXPECT_THAT(count_bytes(0), ElementsAre(Pair("ssd>capacity", 20)));
  remove_file(kRootInode, "deleted");
  run_migrator_for(5s);
  EXPECT_EQ(count_records(0, WorkTable::kAbandonedFiles), 0);
}

}  // namespace
}  // namespace exnode::meta
