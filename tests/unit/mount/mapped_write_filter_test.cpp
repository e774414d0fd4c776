#include "mount/mapped_write_filter.h"

#include <gmock/gmock.h>

namespace exnode::mount {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr InodeId kInode = 7;

/// A file of two pages and 100 bytes, with a lock from its first page to its last.
class MappedWriteFilterTest : public testing::Test {
 protected:
  MappedWriteFilterTest() { fill_pages(); }

  void fill_pages() {
    filter.record_fill(kInode, {0, 3 * page_size},
                       {Buffer::copy_from(pages.substr(0, 5)), Buffer::copy_from(pages.substr(5))});
  }
  std::vector<std::pair<uint64_t, uint64_t>> write_pages(InodeId inode = kInode) {
    std::vector<std::pair<uint64_t, uint64_t>> ranges;
    for (const auto& [begin, end] : filter.take_changed_ranges(inode, 0, pages)) {
      ranges.emplace_back(begin, end);
    }
    return ranges;
  }

  const uint64_t page_size = get_page_size();
  std::string pages = std::string(2 * page_size + 100, 'o');
  std::vector<uint64_t> boundaries{10, 2 * page_size + 20};
  MappedWriteFilter filter{[this](InodeId) { return boundaries; }};
};

TEST_F(MappedWriteFilterTest, OmitsOnlyTheUnchangedPartsOfDividedPages) {
  pages[10] = pages.back() = 'n';
  EXPECT_THAT(write_pages(),
              ElementsAre(Pair(10, 2 * page_size), Pair(boundaries[1], pages.size())));
  EXPECT_THAT(write_pages(kInode + 1), ElementsAre(Pair(0, pages.size())));
}

TEST_F(MappedWriteFilterTest, ComparesWithTheLastWrite) {
  pages.resize(page_size);
  for (const char value : {'n', 'o'}) {
    pages[3] = value;
    EXPECT_THAT(write_pages(), ElementsAre(Pair(0, 10)));
    EXPECT_THAT(write_pages(), IsEmpty());
  }
}

TEST_F(MappedWriteFilterTest, WritesAPartThatTheEndOfTheFileShortens) {
  pages.resize(15);
  EXPECT_THAT(write_pages(), ElementsAre(Pair(10, 15)));
  pages.resize(30);
  EXPECT_THAT(write_pages(), ElementsAre(Pair(15, 30)));
}

TEST_F(MappedWriteFilterTest, ForgetsPagesWithoutABoundary) {
  boundaries = {10};
  filter.remove_unlocked_pages(kInode);
  EXPECT_THAT(write_pages(), ElementsAre(Pair(page_size, pages.size())));
  boundaries = {page_size};
  fill_pages();
  EXPECT_THAT(write_pages(), ElementsAre(Pair(0, pages.size())));
}

}  // namespace
}  // namespace exnode::mount
