#include "mount/cache/page_spill_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "mount/cache/page_digest.h"

namespace exnode::mount {
namespace {

constexpr uint64_t kMaxPageCount = 256;

class PageSpillFileTest : public testing::Test {
 protected:
  std::string make_page(InodeId inode, uint64_t index) const {
    return fmt::format("{:{}}", fmt::format("{}/{}", inode, index), page_size);
  }
  void add_pages(InodeId inode, uint64_t page_count) {
    for (uint64_t index = 0; index < page_count; ++index) {
      spill_file.add_page(inode, index * page_size, make_page(inode, index));
    }
  }
  bool has_page(InodeId inode, uint64_t index) {
    const std::string expected = make_page(inode, index);
    const Buffer page =
        spill_file.find_page(inode, index * page_size, compute_page_digest(expected));
    EXPECT_TRUE(page.empty() || page.get_view() == expected);
    return !page.empty();
  }
  uint64_t get_allocated_bytes() const {
    struct stat status{};
    EXPECT_EQ(fstat(descriptor, &status), 0);
    return status.st_blocks * S_BLKSIZE;
  }

  const uint64_t page_size = get_page_size();
  const int descriptor = open("/dev/shm", O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
  PageSpillFile spill_file{FileDescriptor(descriptor), kMaxPageCount};
};

TEST_F(PageSpillFileTest, RemovesTheOldestPagesAtItsCapacity) {
  add_pages(1, 128);
  add_pages(2, 128);
  add_pages(3, 128);
  EXPECT_FALSE(has_page(1, 127));
  EXPECT_TRUE(has_page(2, 0));
  EXPECT_TRUE(has_page(3, 127));
  EXPECT_LE(get_allocated_bytes(), kMaxPageCount * page_size);
}

TEST_F(PageSpillFileTest, FreesTheSpaceOfOneInode) {
  add_pages(1, 100);
  add_pages(2, 3);
  spill_file.remove_pages(1);
  EXPECT_FALSE(has_page(1, 0));
  EXPECT_TRUE(has_page(2, 2));
  EXPECT_EQ(get_allocated_bytes(), 3 * page_size);
}

TEST_F(PageSpillFileTest, ReturnsNoCorruptPage) {
  add_pages(1, 1);
  ASSERT_TRUE(write_at(descriptor, "corrupt", 100));
  EXPECT_FALSE(has_page(1, 0));
}

TEST_F(PageSpillFileTest, PageOfZerosNeedsNoSpace) {
  const std::string zeros(page_size, '\0');
  spill_file.add_page(1, 0, zeros);
  EXPECT_EQ(spill_file.find_page(1, 0, compute_page_digest(zeros)).get_view(), zeros);
  EXPECT_EQ(get_allocated_bytes(), 0);
}

}  // namespace
}  // namespace exnode::mount
