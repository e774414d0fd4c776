#include "mount/cache/directory_nodes.h"

#include <gtest/gtest.h>

namespace exnode::mount {
namespace {

constexpr InodeId kDirectory = 7;
constexpr NodeId kFirstParent = 2;
constexpr NodeId kSecondParent = 3;

using Lookup = DirectoryNodes::Lookup;

class DirectoryNodesTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(look_up(kFirstParent, Lookup::kFinal), kDirectory); }
  NodeId look_up(NodeId parent, Lookup lookup, pid_t thread = 1) {
    return nodes_.acquire_node(kDirectory, {parent, "name"}, lookup, thread).node;
  }

  DirectoryNodes nodes_;
};

TEST_F(DirectoryNodesTest, FinalLookupUnderAnotherParentGetsANewCurrentNode) {
  const NodeId node = look_up(kSecondParent, Lookup::kFinal);
  EXPECT_NE(node, kDirectory);
  EXPECT_EQ(nodes_.get_inode(node), kDirectory);
  EXPECT_TRUE(nodes_.is_current(node));
  EXPECT_FALSE(nodes_.is_current(kDirectory));
  EXPECT_EQ(look_up(kFirstParent, Lookup::kFinal), kDirectory);
  EXPECT_FALSE(nodes_.is_current(node));
  nodes_.forget_node(kDirectory, 1);
  EXPECT_EQ(nodes_.list_nodes(kDirectory).size(), 2);
  nodes_.forget_node(kDirectory, 1);
  EXPECT_EQ(nodes_.list_nodes(kDirectory).front(), node);
  EXPECT_TRUE(nodes_.is_current(node));
}

TEST_F(DirectoryNodesTest, FurtherNodeIdentifiesItsInodeAfterARestart) {
  const NodeId node = look_up(kSecondParent, Lookup::kFinal);
  EXPECT_EQ(DirectoryNodes().get_inode(node), kDirectory);
}

TEST_F(DirectoryNodesTest, GivesADirectoryMoreNodesThanThereAreNodeNumbers) {
  for (NodeId parent = 100; parent < 140; ++parent)
    EXPECT_EQ(nodes_.get_inode(look_up(parent, Lookup::kFinal)), kDirectory);
  EXPECT_EQ(nodes_.list_nodes(kDirectory).size(), 41);
}

TEST_F(DirectoryNodesTest, NextLookupConnectsTheNodeOfAFileHandle) {
  const NodeId node = look_up(kSecondParent, Lookup::kFinal);
  nodes_.forget_node(node, 1);
  nodes_.acquire_handle_node(node);
  EXPECT_EQ(nodes_.acquire_parent_node(kDirectory), kDirectory);
  EXPECT_EQ(look_up(kFirstParent, Lookup::kFinal), node);
  EXPECT_TRUE(nodes_.is_current(node));
  EXPECT_FALSE(nodes_.is_in_parent(kDirectory, kSecondParent));
}

TEST_F(DirectoryNodesTest, MoveCountsOnlyAfterASuccessfulProbe) {
  EXPECT_EQ(look_up(kSecondParent, Lookup::kRepeatable), kDirectory);
  EXPECT_FALSE(nodes_.is_in_parent(kDirectory, kFirstParent));
  EXPECT_FALSE(nodes_.is_in_parent(kDirectory, kSecondParent));
  EXPECT_EQ(look_up(kSecondParent, Lookup::kProbe), kDirectory);
  const uint64_t first_number = nodes_.find_move(kDirectory).value_or(0);
  nodes_.finish_move(kDirectory, first_number, true);
  EXPECT_EQ(look_up(kSecondParent, Lookup::kFinal), kDirectory);

  EXPECT_EQ(look_up(kFirstParent, Lookup::kProbe), kDirectory);
  nodes_.finish_move(kDirectory, first_number, true);
  nodes_.finish_move(kDirectory, nodes_.find_move(kDirectory).value_or(0), false);
  EXPECT_NE(look_up(kFirstParent, Lookup::kRepeatable), kDirectory);
}

TEST_F(DirectoryNodesTest, OnlyAReplyToAnotherThreadDelaysAMove) {
  const TimePoint start_time = Clock::now();
  EXPECT_LT(nodes_.get_earliest_move_time(kDirectory, 1), start_time);
  EXPECT_EQ(look_up(kFirstParent, Lookup::kFinal, 2), kDirectory);
  EXPECT_EQ(look_up(kFirstParent, Lookup::kFinal, 1), kDirectory);
  EXPECT_GT(nodes_.get_earliest_move_time(kDirectory, 1), start_time);
}

TEST_F(DirectoryNodesTest, NodeThatTheKernelMayHaveMarkedDeadIsNotUsedAgain) {
  nodes_.record_removal({kFirstParent, "name"}, Clock::now());
  const NodeId node = look_up(kFirstParent, Lookup::kRepeatable);
  EXPECT_NE(node, kDirectory);

  const NodeEntry renamed{kFirstParent, "renamed"};
  EXPECT_EQ(nodes_.acquire_node(kDirectory, renamed, Lookup::kFinal, 1).node, node);
  nodes_.record_removal({kFirstParent, "name"}, Clock::now());
  EXPECT_NE(nodes_.acquire_node(kDirectory, renamed, Lookup::kFinal, 1).node, node);
}

TEST_F(DirectoryNodesTest, RenameMovesOnlyTheNodeThatTheShardMoved) {
  nodes_.record_rename({kFirstParent, "name"}, {kSecondParent, "name"}, kDirectory, std::nullopt);
  EXPECT_TRUE(nodes_.is_in_parent(kDirectory, kSecondParent));
  nodes_.record_rename({kFirstParent, "file"}, {kSecondParent, "name"}, 8, kDirectory);
  EXPECT_TRUE(nodes_.is_in_parent(kDirectory, kFirstParent));
  nodes_.record_rename({kFirstParent, "file"}, {kSecondParent, "name"}, 8, std::nullopt);
  EXPECT_FALSE(nodes_.is_in_parent(kDirectory, kFirstParent));
  EXPECT_FALSE(nodes_.is_in_parent(kDirectory, kSecondParent));
}

}  // namespace
}  // namespace exnode::mount
