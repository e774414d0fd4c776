#include "mount/cache/page_digest.h"

#include <gtest/gtest.h>

#include "common/buffer.h"

namespace exnode::mount {
namespace {

class PageDigestTest : public testing::Test {
 protected:
  std::string change_bytes(std::initializer_list<size_t> indexes, char value) const {
    std::string page = base;
    for (const size_t index : indexes) page[index] = value;
    return page;
  }

  const std::string base = std::string(get_page_size(), 'o');
  const uint64_t digest = compute_page_digest(base);
};

TEST_F(PageDigestTest, FindsTheBaseOfAdjacentAndNestedChanges) {
  const std::string inner = change_bytes({10, 20}, '\xff');
  for (const std::string& other :
       {base, change_bytes({0, 9}, 'a'), change_bytes({9, base.size() - 1}, 0)}) {
    EXPECT_EQ(find_common_base(inner, other, digest), base);
    EXPECT_EQ(find_common_base(other, inner, digest), base);
  }
}

TEST_F(PageDigestTest, FindsNoBaseOfInterleavedOrOverlappingChanges) {
  EXPECT_FALSE(find_common_base(change_bytes({1, 3}, 'a'), change_bytes({2, 4}, 'b'), digest));
  EXPECT_FALSE(find_common_base(change_bytes({1}, 'a'), change_bytes({1}, 'b'), digest));
}

}  // namespace
}  // namespace exnode::mount
