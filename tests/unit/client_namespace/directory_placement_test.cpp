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

void create_files(DirectoryPlacement& placement, ShardId shard, Duration latency, TimePoint now) {
  for (uint32_t count = 0; count < DirectoryPlacement::kMinLatencySampleCount; ++count) {
    placement.record_creation(shard);
    placement.record_latency(shard, count % 100 == 0 ? 1s : latency, now);
  }
}

TEST(DirectoryPlacementTest, MovesDeepDirectoriesOffAShardThatIsSlowerThanAnother) {
  DirectoryPlacement placement(0);
  create_files(placement, 1, 1ms, Clock::now());
  create_files(placement, kParentShard, 10ms, Clock::now());
  EXPECT_EQ(place_directories(placement, kDeep, 0), (std::set<ShardId>{0, kParentShard}));
  std::array<int, kShardCount> directory_counts{};
  for (int index = 0; index < 130; ++index)
    ++directory_counts.at(placement.choose_shard({}, 1, kShardCount));
  EXPECT_EQ(directory_counts, (std::array{40, 40, 10, 40}));
}

TEST(DirectoryPlacementTest, KeepsDeepDirectoriesUnlessAnotherShardIsKnownToBeFaster) {
  for (const auto& [latency, age] : {std::pair(8ms, 0min), std::pair(1ms, 2min)}) {
    DirectoryPlacement placement(0);
    create_files(placement, 1, latency, Clock::now() - age);
    create_files(placement, kParentShard, 10ms, Clock::now());
    EXPECT_EQ(place_directories(placement, kDeep, 0), std::set{kParentShard});
  }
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
