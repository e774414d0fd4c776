#include "client/file/read_around.h"

#include <gtest/gtest.h>

#include <random>

namespace exnode::client {
namespace {

constexpr Duration kSeekTime = 8ms;

TEST(ReadAroundPolicyTest, FetchesASmallFileOnceItsSeeksHaveCostAsMuch) {
  constexpr uint64_t kFileSize = 6 * kMiB;
  ReadAroundPolicy policy;
  for (uint64_t index = 0; index < 6; ++index)
    ASSERT_FALSE(policy.record_miss(index * kMiB, kFileSize, kSeekTime));
  const auto region = policy.record_miss(0, kFileSize, kSeekTime);
  ASSERT_TRUE(region);
  EXPECT_EQ(std::pair(region->begin, region->end), std::pair(uint64_t{0}, kFileSize));
}

TEST(ReadAroundPolicyTest, FetchesNothingForSparseReadsOfALargeFile) {
  constexpr uint64_t kFileSize = 512 * kMiB;
  ReadAroundPolicy policy;
  std::mt19937_64 random(1);
  for (int count = 0; count < 100'000; ++count)
    ASSERT_FALSE(policy.record_miss(random() % kFileSize, kFileSize, kSeekTime));
}

TEST(ReadAroundPolicyTest, CountsAWaitInAQueueAsOneSeek) {
  ReadAroundPolicy policy;
  for (int count = 0; count < 4; ++count) EXPECT_FALSE(policy.record_miss(0, 8 * kMiB, 5s));
}

}  // namespace
}  // namespace exnode::client
