#include "mount/page_revocations.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

namespace exnode::mount {
namespace {

using Ranges = std::vector<std::pair<uint64_t, uint64_t>>;
constexpr InodeId kInode = 7;
constexpr std::chrono::seconds kTimeout{60};

class PageRevocationsTest : public testing::Test {
 protected:
  void TearDown() override { tasks.stop(); }

  /// Starts a revocation whose own drop is blocked until `page_lock` is released.
  std::future<void> start_blocked_revocation() {
    auto completion = std::make_shared<std::promise<void>>();
    auto completed = completion->get_future();
    revocations.post_task(kInode, {nullptr, [completion](void*) { completion->set_value(); }},
                          [this] { page_lock.wait(); });
    return completed;
  }

  std::latch page_lock{1};
  Ranges dropped_ranges;
  std::vector<InodeId> finished_inodes;
  TaskPool tasks{8, "test"};
  PageRevocations revocations{tasks,
                              [this](InodeId, uint64_t offset, uint64_t length) {
                                dropped_ranges.emplace_back(offset, length);
                              },
                              [this](InodeId inode) { finished_inodes.push_back(inode); }};
};

TEST_F(PageRevocationsTest, SkipsThePagesOfReadsThatAlreadyWait) {
  const auto high_read = revocations.mark_waiting_read(kInode, 16384, 4096);
  const auto low_read = revocations.mark_waiting_read(kInode, 0, 8192);
  EXPECT_EQ(start_blocked_revocation().wait_for(kTimeout), std::future_status::ready);
  EXPECT_EQ(dropped_ranges, (Ranges{{8192, 8192}, {20480, 0}}));
  EXPECT_EQ(finished_inodes, std::vector{kInode});
  page_lock.count_down();
}

TEST_F(PageRevocationsTest, CompletesWhenTheBlockingReadStartsToWait) {
  const auto completed = start_blocked_revocation();
  const auto read = revocations.mark_waiting_read(kInode, 4096, 4096);
  EXPECT_EQ(completed.wait_for(kTimeout), std::future_status::ready);
  EXPECT_EQ(dropped_ranges, (Ranges{{0, 4096}, {8192, 0}}));
  page_lock.count_down();
}

TEST_F(PageRevocationsTest, WaitsForItsOwnDropIfNoReadOfTheFileWaits) {
  revocations.mark_waiting_read(kInode, 0, 4096).reset();
  const auto other_read = revocations.mark_waiting_read(kInode + 1, 0, 4096);
  const auto completed = start_blocked_revocation();
  EXPECT_EQ(completed.wait_for(std::chrono::milliseconds(20)), std::future_status::timeout);
  page_lock.count_down();
  EXPECT_EQ(completed.wait_for(kTimeout), std::future_status::ready);
  EXPECT_TRUE(dropped_ranges.empty());
}

}  // namespace
}  // namespace exnode::mount
