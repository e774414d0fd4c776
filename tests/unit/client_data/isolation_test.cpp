#include <future>
#include <thread>

#include "client/file/write_back_scheduler.h"
#include "file_fixture.h"

namespace exnode::client {
namespace {

/// Writers whose bytes are never released, and the writes that must complete beside them.
class IsolationTest : public FileTest {
 protected:
  static constexpr uint64_t kDirtyLimit = 32 * kMiB;

  IsolationTest() { client = create_client(/*write_timeout=*/1h, kDirtyLimit); }
  ~IsolationTest() override {
    writers.clear();
    for (const InodeId inode : stalled_files) cluster.set_policy(inode, kMirrorPolicy);
    cluster.release_commit_replies();
  }

  /// Returns once the writers hold all the memory that they can get.
  void start_writers(PolicyId policy, uint32_t owner_count, uint32_t writer_count) {
    for (uint32_t index = 0; index < writer_count; ++index) {
      const pb::Inode inode = cluster.create_file(policy, 1 + index % owner_count);
      stalled_files.push_back(inode.id());
      writers.emplace_back([this, inode](const std::stop_token& stop_token) {
        const auto handle = client->open(inode).value();
        const std::string bytes(64 * kKiB, 'x');
        while (handle->append(bytes, stop_token)) accepted_bytes += bytes.size();
      });
    }
    ASSERT_TRUE(wait_until([&] {
      const uint64_t earlier_bytes = accepted_bytes;
      std::this_thread::sleep_for(200ms);
      return earlier_bytes > kDirtyLimit / 3 && accepted_bytes == earlier_bytes;
    }));
    EXPECT_LT(accepted_bytes, kDirtyLimit);
  }

  /// Returns whether `operation` succeeds before it is cancelled at the timeout of wait_until.
  static bool run_with_timeout(const std::function<Status(const std::stop_token&)>& operation) {
    std::atomic<bool> has_succeeded = false;
    const std::jthread thread([&](const std::stop_token& stop_token) {
      has_succeeded = operation(stop_token).has_value();
    });
    return wait_until([&] { return has_succeeded.load(); });
  }

  static bool append_mebibytes(FileHandle& handle, int count) {
    return run_with_timeout([&](const std::stop_token& stop_token) -> Status {
      for (int index = 0; index < count; ++index) {
        TRY(handle.append(std::string(kMiB, 'y'), stop_token));
      }
      return {};
    });
  }

  std::atomic<uint64_t> accepted_bytes = 0;
  std::vector<InodeId> stalled_files;
  std::vector<std::jthread> writers;
};

TEST_F(IsolationTest, UnplaceablePolicyOfManyOwnersDoesNotStallAnother) {
  start_writers(kUnplaceablePolicy, /*owner_count=*/20, /*writer_count=*/60);
  const pb::Inode inode = cluster.create_file(kMirrorPolicy, /*owner=*/1);
  EXPECT_TRUE(append_mebibytes(*client->open(inode).value(), 40));
  EXPECT_TRUE(wait_until([&] { return cluster.get_record(inode.id()).size() == 40 * kMiB; }));
}

TEST_F(IsolationTest, OneOwnerLeavesMemoryToAnotherOfTheSamePolicy) {
  cluster.access_state([](auto& state) { state.are_commit_replies_held = true; });
  start_writers(kMirrorPolicy, /*owner_count=*/1, /*writer_count=*/40);
  EXPECT_TRUE(append_mebibytes(*client->open(cluster.create_file(kMirrorPolicy, 2)).value(), 3));
}

TEST_F(IsolationTest, WriterStopsWaitingUnderAPolicyThatItsFileHasLeft) {
  start_writers(kUnplaceablePolicy, /*owner_count=*/1, /*writer_count=*/40);
  const pb::Inode inode = cluster.create_file(kUnplaceablePolicy, /*owner=*/1);
  const auto handle = client->open(inode).value();
  cluster.set_policy(inode.id(), kMirrorPolicy);
  EXPECT_TRUE(append_mebibytes(*handle, 20));
}

TEST(WriteBackSchedulerTest, BlockedTasksLeaveThreadsToOtherOwnersAndPolicies) {
  std::atomic<int> finished_count = 0;
  WriteBackScheduler scheduler;
  std::promise<void> release;
  const auto released = release.get_future().share();
  const auto block_account = [&](Account account) {
    for (int index = 0; index < 100; ++index) {
      scheduler.post_task(account, [&finished_count, released] {
        released.wait();
        ++finished_count;
      });
    }
  };
  block_account({1, 1});
  scheduler.post_task({1, 2}, [&] { ++finished_count; });
  EXPECT_TRUE(wait_until([&] { return finished_count == 1; }));

  for (uint32_t index = 1; index < 50; ++index) block_account({1 + index / 5, 1 + index % 5});
  scheduler.post_task({99, 1}, [&] { ++finished_count; });
  EXPECT_TRUE(wait_until([&] { return finished_count == 2; }));

  release.set_value();
  EXPECT_TRUE(wait_until([&] { return finished_count == 2 + 50 * 100; }));
}

}  // namespace
}  // namespace exnode::client
