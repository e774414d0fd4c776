#include "client/file/segment_cache.h"

#include <gtest/gtest.h>

#include "common/buffer.h"

namespace exnode::client {
namespace {

constexpr size_t kEntryBytes = 100 + SegmentCache::kOverheadBytes;

uint64_t find_end(SegmentCache& cache, SegmentId segment, uint64_t offset) {
  return cache.find_transfer(segment, offset).value_or(SegmentCache::CachedTransfer()).end;
}

TEST(SegmentCacheTest, FindsEveryCachedByteAmongOverlappingTransfers) {
  SegmentCache cache(kMiB);
  cache.add_transfer(1, {20, 30});
  cache.add_transfer(1, {10, 50});
  cache.add_transfer(1, {30, 40});
  cache.add_transfer(1, {45, 60});
  cache.add_transfer(2, {0, 100});
  for (uint64_t offset = 0; offset < 70; ++offset) {
    const uint64_t expected_end = offset < 10 || offset >= 60 ? 0 : offset < 50 ? 50 : 60;
    EXPECT_EQ(find_end(cache, 1, offset), expected_end) << offset;
  }
}

TEST(SegmentCacheTest, EvictsTheLeastRecentlyUsedAndIdleTransfers) {
  SegmentCache cache(2 * kEntryBytes);
  cache.add_transfer(1, {0, 100});
  cache.add_transfer(2, {0, 100});
  EXPECT_EQ(find_end(cache, 1, 0), 100);
  cache.add_transfer(3, {0, 100});
  EXPECT_EQ(find_end(cache, 2, 0), 0);
  EXPECT_EQ(find_end(cache, 1, 0), 100);
  cache.evict_idle_transfers(Clock::now() + 2 * SegmentCache::kMaxIdleTime);
  EXPECT_EQ(find_end(cache, 1, 0) + find_end(cache, 3, 0), 0);
}

TEST(SegmentCacheTest, ScanFillsOnlyHalfOfTheCache) {
  SegmentCache cache(8 * kMiB);
  cache.add_transfer(1, {0, 100});
  for (uint64_t offset = 0; offset < 20 * kMiB; offset += kMiB) {
    cache.add_transfer(2, {offset, offset + kMiB});
  }
  EXPECT_EQ(find_end(cache, 1, 0), 100);
  EXPECT_EQ(find_end(cache, 2, 3 * kMiB), 4 * kMiB);
  EXPECT_EQ(find_end(cache, 2, 4 * kMiB), 0);
}

}  // namespace
}  // namespace exnode::client
