#include <cstdio>

#include "namespace_fixture.h"

namespace exnode::meta {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

class CrossShardTest : public NamespaceFixture {
 protected:
  /// Queues `request`, and stores its outcome in `outcomes` when it ends.
  template <typename Request>
  void start(const op::Operation<Request, pb::MutationReply>& operation, InodeId directory,
             const Request& request) {
    shards.call_async(operation, get_shard(directory), request, get_caller(directory),
                      [this](auto reply) { outcomes.push_back(get_outcome(reply)); });
  }

  void isolate_shard(ShardId isolated) {
    shards.call_filter = [isolated](const op::Descriptor&, ShardId, ShardId target) {
      return target == isolated ? TestShards::Delivery::kDropRequest
                                : TestShards::Delivery::kDeliver;
    };
  }

  void abandon_mkdir(InodeId parent) {
    start(op::kCreate, parent, make_create_request(parent, "name", S_IFDIR, 1));
    ASSERT_TRUE(shards.run_until([&] { return !outcomes.empty(); }));
    EXPECT_THAT(std::exchange(outcomes, {}), UnorderedElementsAre(kAbandonedOutcome));
  }

  void finish_all() {
    shards.call_filter = nullptr;
    ASSERT_TRUE(shards.run_until([&] { return !has_pending_transactions(); }));
  }

  std::vector<int> outcomes;
};

/// Renames a directory over another, with the two parents, the two inodes and the rename lock on
/// five shards, and restarts every leader after `step_count` tasks. Returns false if the rename
/// needed fewer.
bool run_interrupted_rename(int step_count) {
  TestNamespace cluster;
  const InodeId source = cluster.create_directory(kRootInode, "source", 1);
  const InodeId target = cluster.create_directory(kRootInode, "target", 2);
  const InodeId moved = cluster.create_directory(source, "old", 3);
  const InodeId replaced = cluster.create_directory(target, "new", 4);
  std::optional<int> outcome;
  cluster.shards.call_async(op::kRename, 1, make_rename_request(source, "old", target, "new"),
                            cluster.get_caller(source),
                            [&](auto reply) { outcome = get_outcome(reply); });
  bool was_interrupted = false;
  bool has_seen_new_state = false;
  for (int step = 0; cluster.shards.run_one_task(); ++step) {
    // Once either name shows the rename, neither may show the old state again.
    const auto old_name = cluster.look_up(source, "old");
    const auto new_name = cluster.look_up(target, "new");
    has_seen_new_state |= old_name == 0 || new_name == moved;
    EXPECT_FALSE(has_seen_new_state && (old_name == moved || new_name == replaced));
    EXPECT_EQ(cluster.read_directory(source).has_value(), old_name.has_value());
    if (step != step_count || outcome) continue;
    was_interrupted = true;
    for (ShardId shard = 0; shard < TestNamespace::kShardCount; ++shard) {
      cluster.shards.restart_leader(shard);
    }
  }
  EXPECT_EQ(outcome, 0);
  EXPECT_EQ(cluster.look_up(source, "old"), 0);
  EXPECT_EQ(cluster.look_up(target, "new"), moved);
  EXPECT_EQ(cluster.get_inode(moved).parent(), target);
  EXPECT_EQ(cluster.get_inode(replaced).link_count(), 0);
  EXPECT_THAT(cluster.find_errors(), IsEmpty());
  EXPECT_EQ(cluster.rename(target, "new", source, "old"), 0);  // Every lock is free.
  return was_interrupted;
}

TEST(CrossShardRecoveryTest, ExactlyOneNameExistsAfterLeaderDiesAtEachStep) {
  int step_count = 0;
  for (;; ++step_count) {
    SCOPED_TRACE(step_count);
    if (!run_interrupted_rename(step_count)) break;
  }
  EXPECT_GT(step_count, 12);
}

TEST_F(CrossShardTest, MkdirAndFileRenameVisitOneOtherShardOnce) {
  int call_count = 0;
  shards.call_filter = [&](const op::Descriptor&, ShardId, ShardId) {
    ++call_count;
    return TestShards::Delivery::kDeliver;
  };
  const InodeId directory = create_directory(kRootInode, "directory", 1);
  EXPECT_EQ(call_count, 1);
  create_file(kRootInode, "file");
  EXPECT_EQ(rename(kRootInode, "file", directory, "file"), 0);
  EXPECT_EQ(call_count, 2);
}

TEST_F(CrossShardTest, MkdirIsAbandonedIfItsShardDoesNotAnswer) {
  using enum TestShards::Delivery;
  for (const auto delivery : {kDropRequest, kDropReply}) {
    for (const bool restarts_leader : {false, true}) {
      const InodeId parent = create_directory(kRootInode, "parent", 0);
      shards.call_filter = [=](auto&&...) { return delivery; };
      abandon_mkdir(parent);
      const InodeId directory = create_directory(parent, "name", 0);
      if (restarts_leader) shards.restart_leader(0);
      finish_all();
      EXPECT_EQ(look_up(parent, "name"), directory);
      EXPECT_THAT(find_errors(), IsEmpty());
      EXPECT_EQ(remove(parent, "name", true), 0);
      ASSERT_EQ(remove(kRootInode, "parent", true), 0);
    }
  }
}

TEST_F(CrossShardTest, AbandonedMkdirOutlastsItsParent) {
  const InodeId parent = create_directory(kRootInode, "parent", 0);
  isolate_shard(1);
  abandon_mkdir(parent);
  ASSERT_EQ(remove(kRootInode, "parent", true), 0);
  finish_all();
  EXPECT_THAT(find_errors(), IsEmpty());
}

TEST_F(CrossShardTest, LateRequestCannotReviveRefusedRmdir) {
  const InodeId directory = create_directory(kRootInode, "directory", 1);
  create_file(directory, "file");
  start(op::kRemove, kRootInode, make_remove_request(kRootInode, "directory", true));
  ASSERT_TRUE(shards.run_one_task());
  pb::AdvanceTransactionRequest late_request;
  *late_request.mutable_transaction() = list_transactions(shards.get_store(0)).at(0);
  finish_all();
  EXPECT_THAT(outcomes, UnorderedElementsAre(ENOTEMPTY));

  ASSERT_EQ(remove(directory, "file"), 0);
  EXPECT_TRUE(shards.call(op::kAdvanceTransaction, 1, late_request).value().has_error());
  create_directory(kRootInode, "reuses_the_slot", 1);
  EXPECT_FALSE(shards.call(op::kAdvanceTransaction, 1, late_request));
  EXPECT_EQ(get_inode(directory).link_count(), 2);
}

TEST_F(CrossShardTest, RemovedDirectoryRefusesNewEntriesBeforeRmdirEnds) {
  const InodeId directory = create_directory(kRootInode, "directory", 1);
  shards.call_filter = [](auto&&...) { return TestShards::Delivery::kDropReply; };
  start(op::kRemove, kRootInode, make_remove_request(kRootInode, "directory", true));
  EXPECT_EQ(get_outcome(look_up(directory, "file")), 0);
  shards.run_until_idle();
  EXPECT_EQ(get_outcome(create(make_create_request(directory, "file", S_IFREG))), ENOENT);
  EXPECT_EQ(get_outcome(look_up(kRootInode, "directory")), kBusyOutcome);
  finish_all();
  EXPECT_THAT(outcomes, UnorderedElementsAre(0));
}

TEST_F(CrossShardTest, NameStaysLockedUntilRemoteLinkCountDrops) {
  const InodeId directory = create_directory(kRootInode, "directory", 1);
  const InodeId file = create_file(directory, "file");
  ASSERT_EQ(rename(directory, "file", kRootInode, "file"), 0);
  isolate_shard(1);
  start(op::kRemove, kRootInode, make_remove_request(kRootInode, "file", false));
  shards.run_until_idle();
  shards.call_filter = nullptr;
  // Success would fit neither order: link fails with EEXIST before the unlink and ENOENT after it.
  EXPECT_EQ(link(kRootInode, "file", file), kBusyOutcome);
  finish_all();
  EXPECT_EQ(link(kRootInode, "file", file), ENOENT);
}

TEST_F(CrossShardTest, PendingMkdirBlocksRmdirButNotReaders) {
  const InodeId directory = create_directory(kRootInode, "directory", 1);
  isolate_shard(2);
  start(op::kCreate, directory, make_create_request(directory, "child", S_IFDIR, 2));
  EXPECT_EQ(remove(kRootInode, "directory", true), kBusyOutcome);
  EXPECT_EQ(look_up(directory, "child"), 0);
  EXPECT_THAT(read_directory(directory).value().entries(), IsEmpty());
  finish_all();
  EXPECT_EQ(remove(kRootInode, "directory", true), ENOTEMPTY);
}

TEST_F(CrossShardTest, OlderOfTwoOpposingRenamesWins) {
  const InodeId left = create_directory(kRootInode, "left", 1);
  const InodeId right = create_directory(kRootInode, "right", 2);
  const InodeId file = create_file(left, "x");
  create_file(right, "y");
  start(op::kRename, left, make_rename_request(left, "x", right, "y"));
  start(op::kRename, right, make_rename_request(right, "y", left, "x"));
  finish_all();
  EXPECT_THAT(outcomes, UnorderedElementsAre(0, kBusyOutcome));
  EXPECT_EQ(look_up(right, "y"), file);
}

TEST_F(CrossShardTest, ConcurrentDirectoryRenamesCannotFormCycle) {
  const InodeId left = create_directory(kRootInode, "left", 1);
  const InodeId right = create_directory(kRootInode, "right", 2);
  const InodeId a = create_directory(left, "a", 3);
  const InodeId b = create_directory(right, "b", 4);
  start(op::kRename, left, make_rename_request(left, "a", b, "a"));
  start(op::kRename, right, make_rename_request(right, "b", a, "b"));
  finish_all();
  EXPECT_THAT(outcomes, UnorderedElementsAre(0, EINVAL));
  EXPECT_THAT(find_errors(), IsEmpty());
}

TEST_F(CrossShardTest, ChecksCyclesThrough900Levels) {
  const InodeId top = create_directory(kRootInode, "top", 1);
  InodeId bottom = top;
  for (int depth = 0; depth < 900; ++depth) {
    bottom = create_directory(bottom, "d", depth < 500 ? depth % kShardCount : 2);
  }
  const InodeId other = create_directory(kRootInode, "other", 3);
  EXPECT_EQ(rename(kRootInode, "top", bottom, "top"), EINVAL);
  EXPECT_EQ(rename(kRootInode, "other", bottom, "other"), 0);
  EXPECT_EQ(rename(bottom, "other", kRootInode, "top", RENAME_EXCHANGE), EINVAL);
  EXPECT_EQ(get_inode(other).parent(), bottom);
}

}  // namespace
}  // namespace exnode::meta
