#include "mount/cache/page_revocations.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

namespace exnode::mount {
namespace {

constexpr InodeId kBlockedInode = 7;
constexpr std::chrono::seconds kTimeout{60};

class PageRevocationsTest : public testing::Test {
 protected:
  void TearDown() override { tasks.stop(); }

  std::future<void> start_revocation(InodeId inode, uint64_t version) {
    auto completion = std::make_shared<std::promise<void>>();
    auto completed = completion->get_future();
    pb::Inode record;
    record.set_id(inode);
    record.set_version(version);
    revocations.post_record(record, {nullptr, [completion](void*) { completion->set_value(); }});
    return completed;
  }

  std::latch first_call{1};
  std::latch page_lock{1};
  std::vector<uint64_t> versions;
  TaskPool tasks{2, "test"};
  PageRevocations revocations{tasks, [this](const pb::Inode& record) {
                                if (record.id() != kBlockedInode) return;
                                versions.push_back(record.version());
                                if (versions.size() == 1) first_call.count_down();
                                page_lock.wait();
                              }};
};

TEST_F(PageRevocationsTest, BlockedFileKeepsItsRevocationsAndOneThread) {
  std::vector<std::future<void>> completions;
  completions.push_back(start_revocation(kBlockedInode, 1));
  first_call.wait();
  for (const uint64_t version : {2, 4, 3})
    completions.push_back(start_revocation(kBlockedInode, version));
  EXPECT_EQ(start_revocation(kBlockedInode + 1, 1).wait_for(kTimeout), std::future_status::ready);
  for (const auto& completion : completions)
    EXPECT_EQ(completion.wait_for(0s), std::future_status::timeout);
  page_lock.count_down();
  for (const auto& completion : completions)
    EXPECT_EQ(completion.wait_for(kTimeout), std::future_status::ready);
  EXPECT_EQ(versions, (std::vector<uint64_t>{1, 4}));
}

}  // namespace
}  // namespace exnode::mount
