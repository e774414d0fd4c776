#include "meta/namespace/inode_ids.h"

#include <set>

#include "namespace_fixture.h"

namespace exnode::meta {
namespace {

constexpr uint64_t kLowBitsPeriod = uint64_t{1} << 32;

class InodeIdsTest : public NamespaceFixture {
 protected:
  /// Creates `count` inodes in commands from `first_index` on.
  std::vector<InodeId> create_inodes(ShardId shard, uint64_t first_index, uint64_t count) {
    std::vector<InodeId> ids;
    shards.run_command(shard, [&](CommandContext& context) {
      for (context.index = first_index; ids.size() < count; ++context.index) {
        pb::Inode inode;
        inode.set_id(make_inode_id(context));
        EXPECT_GE(inode.id(), get_min_new_inode_id(context));
        insert_inode(context, inode);
        EXPECT_LT(inode.id(), get_min_new_inode_id(context));
        EXPECT_EQ(inode.id(),
                  get_max_inode_id(shard, get_inode_high_water_mark(context.store, shard)));
        ids.push_back(inode.id());
      }
    });
    return ids;
  }
};

TEST_F(InodeIdsTest, LowBitsDifferWhereSequencesMeet) {
  std::set<uint32_t> low_bits;
  for (uint64_t period = 1; period <= 3; ++period) {
    for (ShardId shard = 0; shard < 3; ++shard) {
      const uint64_t index = period * kLowBitsPeriod - get_max_inode_id(shard, 0) % kLowBitsPeriod;
      for (const InodeId id : create_inodes(shard, index, 1000)) low_bits.insert(id);
    }
  }
  EXPECT_EQ(low_bits.size(), 9000);
}

TEST_F(InodeIdsTest, DeletionFreesLowBits) {
  const pb::Inode inode = get_inode(create_inodes(1, 100, 1).front());
  shards.run_command(1, [&](CommandContext& context) { erase_inode(context, inode); });
  EXPECT_EQ(create_inodes(1, 100 + kLowBitsPeriod, 1).front(), inode.id() + kLowBitsPeriod);
}

}  // namespace
}  // namespace exnode::meta
