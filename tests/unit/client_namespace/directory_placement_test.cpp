#include "client/namespace/directory_placement.h"

#include <gtest/gtest.h>

#include <set>

namespace exnode::client {
namespace {

constexpr uint32_t kShardCount = 4;
constexpr ShardId kParentShard = 2;
constexpr uint32_t kDeep = DirectoryPlacement::kSpreadDepth + 1;

std::set<ShardId> place_directories(DirectoryPlacement& placement, uint32_t depth,
                                    uint32_t subdirectory_count) {
  pb::Inode parent;
  parent.set_id(make_id(kParentShard, 9));
  parent.set_link_count(2 + subdirectory_count);
  std::set<ShardId> shards;
  for (uint32_t index = 0; index < kShardCount; ++index) {
    shards.insert(placement.choose_shard(parent, depth, kShardCount));
  }
  return shards;
}

TEST(DirectoryPlacementTest, SpreadsShallowAndWideTreesOnly) {
  DirectoryPlacement placement(0);
  EXPECT_EQ(place_directories(placement, 1, 0).size(), kShardCount);
  EXPECT_EQ(place_directories(placement, kDeep, DirectoryPlacement::kWideSubdirectoryCount).size(),
            kShardCount);
  EXPECT_EQ(place_directories(placement, kDeep, 3), std::set{kParentShard});
}

TEST(DirectoryPlacementTest, MovesOneDirectoryOffABusyShard) {
  DirectoryPlacement placement(0);
  for (uint32_t count = 0; count < DirectoryPlacement::kBusyCreationCount; ++count) {
    placement.record_creation(kParentShard);
  }
  EXPECT_EQ(place_directories(placement, kDeep, 0), (std::set<ShardId>{0, kParentShard}));
}

TEST(DirectoryPlacementTest, PrefersSmallShardsWithoutExcludingLargeOnes) {
  DirectoryPlacement placement(0);
  placement.set_inode_count(0, 2'000'000);
  placement.set_inode_count(1, 1'200'000);
  placement.set_inode_count(2, 1'000'000);
  std::array<int, 3> directory_counts{};
  for (int index = 0; index < 90; ++index) ++directory_counts.at(placement.choose_shard({}, 1, 3));
  EXPECT_EQ(directory_counts, (std::array{10, 40, 40}));
}

}  // namespace
}  // namespace exnode::client
