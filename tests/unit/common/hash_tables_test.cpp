#include "common/hash_tables.h"

#include <absl/container/flat_hash_map.h>
#include <gtest/gtest.h>

namespace exnode {
namespace {

TEST(HashTablesTest, CapacityFollowsErasuresWithFewRehashes) {
  constexpr int kKeyCount = 100000;
  absl::flat_hash_map<int, int> table;
  for (int key = 0; key < kKeyCount; ++key) table[key] = -key;
  int rehash_count = 0;
  for (int key = 0; key < kKeyCount; ++key) {
    ASSERT_EQ(table.extract(key).mapped(), -key);
    const size_t old_capacity = table.capacity();
    shrink_sparse_table(table);
    if (table.capacity() != old_capacity) ++rehash_count;
  }
  EXPECT_LE(table.capacity(), 128);
  EXPECT_LE(rehash_count, 5);
}

}  // namespace
}  // namespace exnode
