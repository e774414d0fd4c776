#include "common/huge_page_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace exnode {
namespace {

TEST(HugePagePoolTest, LiveBuffersAreAlignedAndDisjointThroughReuseAndTrimming) {
  HugePagePool& pool = HugePagePool::enable();
  std::mt19937_64 random(1);
  std::array<std::pair<Buffer, char>, 8> buffers;
  for (int round = 0; round < 100; ++round) {
    auto& [buffer, value] = buffers[random() % buffers.size()];
    ASSERT_EQ(buffer.get_view().find_first_not_of(value), std::string_view::npos);
    const size_t size =
        HugePagePool::kMinBufferSize + random() % (round % 4 == 0 ? 5 * kMiB : kMiB);
    buffer = Buffer::allocate(size);
    ASSERT_EQ(buffer.size(), size);
    ASSERT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % get_page_size(), 0);
    std::ranges::fill(buffer.get_span(), value = static_cast<char>(round));
    if (round % 10 == 0) pool.trim();
  }
}

TEST(HugePagePoolTest, ReusesAFreedChunk) {
  HugePagePool& pool = HugePagePool::enable();
  pool.allocate(4 * kMiB).data()[0] = 'x';
  EXPECT_EQ(pool.allocate(4 * kMiB).data()[0], 'x');
  pool.trim();
  pool.trim();
  EXPECT_EQ(pool.allocate(4 * kMiB).data()[0], 0) << "a chunk from the system is zeroed";
}

}  // namespace
}  // namespace exnode
