#include "mount/cache/mapped_write_filter.h"

#include <gmock/gmock.h>

#include <future>

#include "common/clock.h"

namespace exnode::mount {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr InodeId kInode = 7;

/// A file of one page and 100 bytes, in a filter with room for four pages.
class MappedWriteFilterTest : public testing::Test {
 protected:
  MappedWriteFilterTest() { fill_pages(); }

  void fill_pages(InodeId inode = kInode) {
    filter.record_fill(inode, {0, 2 * page_size},
                       {Buffer::copy_from(pages.substr(0, 5)), Buffer::copy_from(pages.substr(5))});
  }
  /// Returns the bytes and `is_current` of each page's copy.
  std::vector<std::pair<std::string, bool>> write_pages(const Status& result = {}) {
    std::vector<std::pair<std::string, bool>> values;
    const Status status = filter.write_pages(kInode, 0, pages, [&](auto copies) {
      for (const auto& copy : copies) values.emplace_back(copy.bytes.get_view(), copy.is_current);
      return result;
    });
    EXPECT_EQ(status.has_value(), result.has_value());
    return values;
  }
  std::string make_page(size_t length, char value) const {
    return std::string(length, value) + std::string(page_size - length, '\0');
  }

  const uint64_t page_size = get_page_size();
  std::string pages = std::string(page_size + 100, 'o');
  const std::string first_page = make_page(page_size, 'o');
  const std::string last_page = make_page(100, 'o');
  MappedWriteFilter filter{4 * page_size};
};

TEST_F(MappedWriteFilterTest, ComparesWithTheLastSuccessfulWrite) {
  pages.assign(pages.size(), 'n');
  write_pages(make_posix_error(EIO));
  EXPECT_THAT(write_pages(), ElementsAre(Pair(first_page, true), Pair(last_page, true)));
  EXPECT_THAT(write_pages(),
              ElementsAre(Pair(make_page(page_size, 'n'), true), Pair(make_page(100, 'n'), true)));
}

TEST_F(MappedWriteFilterTest, PageIsCurrentOnlyIfItWasFilledAfterAChange) {
  auto change = filter.start_change(kInode, {10, 11});
  EXPECT_THAT(write_pages(), ElementsAre(Pair(first_page, false), Pair(last_page, true)));
  fill_pages();
  change.reset();
  EXPECT_THAT(write_pages(), ElementsAre(Pair(first_page, false), Pair(last_page, true)));
  fill_pages();
  EXPECT_THAT(write_pages(), ElementsAre(Pair(first_page, true), Pair(last_page, true)));
}

TEST_F(MappedWriteFilterTest, ChangeWaitsForTheWriteOfACurrentPage) {
  std::future<MappedWriteFilter::Hold> change;
  ASSERT_TRUE(filter.write_pages(kInode, 0, pages, [&](auto) {
    change = std::async(std::launch::async, [&] { return filter.start_change(kInode, {10, 11}); });
    EXPECT_EQ(change.wait_for(20ms), std::future_status::timeout);
    return Status();
  }));
  change.wait();
}

TEST_F(MappedWriteFilterTest, ForgetsTheOldestCopies) {
  fill_pages(kInode + 1);
  fill_pages(kInode + 2);
  EXPECT_THAT(write_pages(), ElementsAre(Pair("", true), Pair("", true)));
}

TEST_F(MappedWriteFilterTest, FollowsTheKernelInZeroingATail) {
  filter.clear_tail(kInode, page_size + 40);
  EXPECT_THAT(write_pages(), ElementsAre(Pair(first_page, true), Pair(make_page(40, 'o'), true)));
}

TEST_F(MappedWriteFilterTest, SpilledCopyIsCurrentUntilAChange) {
  MappedWriteFilter spilling_filter(4 * page_size, PageSpillFile::create_file());
  for (InodeId inode = kInode; inode < kInode + 4; ++inode) {
    spilling_filter.record_fill(inode, {0, 2 * page_size}, {Buffer::copy_from(pages)});
  }
  spilling_filter.start_change(kInode, {10, 11}).reset();
  std::vector<std::pair<std::string, bool>> values;
  ASSERT_TRUE(spilling_filter.write_pages(kInode, 0, pages, [&](auto copies) {
    for (const auto& copy : copies) values.emplace_back(copy.bytes.get_view(), copy.is_current);
    return Status();
  }));
  EXPECT_THAT(values, ElementsAre(Pair(first_page, false), Pair(last_page, true)));
}

}  // namespace
}  // namespace exnode::mount
