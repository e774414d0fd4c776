#include "meta/namespace/link_moves.h"

#include <gtest/gtest.h>

#include "meta/namespace/keys.h"
#include "meta/store/memory_store.h"

namespace exnode::meta {
namespace {

constexpr InodeId kFile = 7;
constexpr uint64_t kLinkId = 9;

/// The clock goes back with each `step`.
pb::LinkMove make_move(int step, InodeId target_directory) {
  pb::LinkMove move;
  move.set_inode(kFile);
  move.set_start_time_ns(100 - step);
  move.set_target_directory(target_directory);
  move.mutable_link()->set_id(kLinkId);
  move.mutable_link()->set_rename_count((uint64_t{1} << 40) + step);
  move.mutable_link()->set_has_move_record(true);
  return move;
}

TEST(LinkMovesTest, RemovalSupersedesRenamesInAnyOrderOfArrival) {
  const std::array moves{make_move(0, make_id(1, 5)), make_move(1, 5), make_move(2, 0)};
  const Key key = make_key(NamespaceTable::kLinkMoves, kFile, kLinkId);
  std::array order{0, 1, 2};
  do {
    const MemoryStore base;
    Overlay store(base);
    pb::Inode inode;
    inode.set_id(kFile);
    for (const int index : order) store_latest_link_move(store, inode, moves[index]);
    EXPECT_EQ(store.load<pb::LinkMove>(key).value().target_directory(), 0);
    erase_removed_links(store, inode);
    EXPECT_FALSE(store.get(key));
  } while (std::ranges::next_permutation(order).found);
}

TEST(LinkMovesTest, OrdersTheMovesOfEachCoordinatorWithoutAClock) {
  const auto make_transaction = [](int step, ShardId coordinator) {
    pb::LinkMove move = make_move(step, 5);
    move.set_transaction(make_id(coordinator, step));
    return move;
  };
  const MemoryStore base;
  Overlay store(base);
  pb::Inode inode;
  inode.set_id(kFile);
  inode.set_link_count(1);
  for (const int step : {3, 1}) store_latest_link_move(store, inode, make_transaction(step, 1));
  EXPECT_FALSE(follows_applied_moves(make_transaction(3, 1), inode));
  EXPECT_TRUE(follows_applied_moves(make_transaction(4, 1), inode));
  EXPECT_TRUE(follows_applied_moves(make_transaction(2, 2), inode));
}

}  // namespace
}  // namespace exnode::meta
