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

}  // namespace
}  // namespace exnode::meta
