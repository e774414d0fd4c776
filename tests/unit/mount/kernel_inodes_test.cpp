#include "mount/kernel_inodes.h"

#include <gtest/gtest.h>

namespace exnode::mount {
namespace {

constexpr InodeId kInode = 7;

KernelAttributes make_attributes(uint64_t size) {
  KernelAttributes attributes;
  attributes.size = size;
  return attributes;
}

class KernelInodesTest : public testing::Test {
 protected:
  void SetUp() override { record_reply(100, KernelInodes::Reply::kEntry); }
  void record_reply(uint64_t size, KernelInodes::Reply reply = KernelInodes::Reply::kAttributes) {
    inodes_.record_reply(kInode, make_attributes(size), reply);
  }
  bool is_current(uint64_t size) { return inodes_.is_current(kInode, make_attributes(size), true); }

  KernelInodes inodes_;
};

TEST_F(KernelInodesTest, FirstReplyAndWritesAreCertain) {
  EXPECT_TRUE(is_current(100));
  inodes_.record_write(kInode, 200);
  inodes_.record_write(kInode, 150);
  EXPECT_TRUE(is_current(200));
  EXPECT_FALSE(is_current(100));
  EXPECT_TRUE(inodes_.is_current(kInode, make_attributes(100), /*compares_size=*/false));
}

TEST_F(KernelInodesTest, ProbesUntilTheKernelHoldsNewAttributes) {
  record_reply(50);
  EXPECT_FALSE(is_current(50));
  int probe_count = 0;
  inodes_.refresh_attributes(kInode, make_attributes(50),
                             [&] { return make_attributes(++probe_count < 3 ? 100 : 50); });
  EXPECT_EQ(probe_count, 3);
  EXPECT_TRUE(is_current(50));
}

TEST_F(KernelInodesTest, ProbeThatAnotherReplyMayOverwriteIsUncertain) {
  inodes_.refresh_attributes(kInode, make_attributes(50), [&] {
    record_reply(100);
    record_reply(50);
    return make_attributes(50);
  });
  EXPECT_FALSE(is_current(50));
}

TEST_F(KernelInodesTest, KeepsAnInodeUntilItsLastReferenceIsDropped) {
  record_reply(50, KernelInodes::Reply::kEntry);
  EXPECT_FALSE(inodes_.forget_inode(kInode, 1));
  EXPECT_FALSE(is_current(50));
  EXPECT_TRUE(inodes_.forget_inode(kInode, 1));
  EXPECT_TRUE(is_current(50));
}

}  // namespace
}  // namespace exnode::mount
