#include "client/namespace/project_resolver.h"
#include "unit/meta_site/project_cluster.h"

namespace exnode::meta {
namespace {

class ProjectsTest : public testing::Test, public ProjectCluster {};

TEST_F(ProjectsTest, ChargesAnExistingTreeAndItsNewInodes) {
  const InodeId root = create_directory(kRootInode, "lab", 1);
  const InodeId child = create_directory(root, "child", 2);
  for (int index = 0; index < 300; ++index)
    edit_inode(create_file(child, std::to_string(index)),
               [](pb::Inode& inode) { inode.set_mapped_bytes(10); });
  create_file(kRootInode, "outside");
  const ProjectId project = create_project("lab", root);
  create_file(create_directory(child, "new", 3), "file");

  EXPECT_EQ(check_tree(root, project), 304);
  EXPECT_EQ(get_usage(project).inodes(), 304);
  EXPECT_EQ(get_usage(project).bytes(), 3000);
}

TEST_F(ProjectsTest, RefusesRenamesAndLinksAcrossTheBoundary) {
  const InodeId root = create_directory(kRootInode, "lab", 1);
  const InodeId child = create_directory(root, "child", 2);
  const InodeId inside = create_file(root, "inside");
  const InodeId outside = create_file(kRootInode, "outside");
  create_project("lab", root);

  EXPECT_EQ(rename(root, "inside", kRootInode, "moved"), EXDEV);
  EXPECT_EQ(rename(kRootInode, "outside", root, "moved"), EXDEV);
  EXPECT_EQ(rename(kRootInode, "outside", root, "inside", RENAME_EXCHANGE), EXDEV);
  EXPECT_EQ(link(root, "link", outside), EXDEV);
  EXPECT_EQ(link(kRootInode, "link", inside), EXDEV);
  EXPECT_EQ(link(child, "link", inside), 0);
  EXPECT_EQ(rename(root, "inside", child, "moved"), 0);
  EXPECT_EQ(rename(kRootInode, "lab", kRootInode, "renamed"), 0);
  EXPECT_THAT(find_errors(), testing::IsEmpty());
}

TEST_F(ProjectsTest, NestedProjectKeepsItsTreeUntilItIsDeleted) {
  const InodeId outer_root = create_directory(kRootInode, "outer", 1);
  const InodeId inner_root = create_directory(outer_root, "inner", 2);
  const InodeId file = create_file(inner_root, "file");
  const ProjectId inner = create_project("inner", inner_root);
  const ProjectId outer = create_project("outer", outer_root);
  EXPECT_EQ(get_inode(file).project(), inner);
  EXPECT_EQ(get_usage(outer).inodes(), 1);

  delete_project("inner", outer);
  EXPECT_EQ(check_tree(outer_root, outer), 3);
  EXPECT_EQ(get_usage(inner).inodes(), 0);
  EXPECT_EQ(get_inode(file).project(), outer);
  const ProjectId second_inner = create_project("inner", inner_root);
  EXPECT_GT(second_inner, outer);
  EXPECT_EQ(get_usage(second_inner).inodes(), 2);
}

TEST_F(ProjectsTest, FileThatADeletionMissesCanBeLinkedAndAssignedAgain) {
  const InodeId root = create_directory(kRootInode, "lab", 1);
  const InodeId other_root = create_directory(kRootInode, "other", 2);
  const InodeId first_file = create_file(root, "first");
  const InodeId second_file = create_file(root, "second");
  ASSERT_EQ(link(kRootInode, "first", first_file), 0);
  ASSERT_EQ(link(other_root, "second", second_file), 0);
  const ProjectId project = create_project("lab", root);
  ASSERT_EQ(remove(root, "first"), 0);
  ASSERT_EQ(remove(root, "second"), 0);
  delete_project("lab");

  EXPECT_EQ(link(kRootInode, "link", first_file), 0);
  const ProjectId other = create_project("other", other_root);
  EXPECT_EQ(get_inode(second_file).project(), other);
  EXPECT_EQ(get_usage(project).inodes(), 0);
}

TEST_F(ProjectsTest, LateCommandOfAnEarlierAssignmentChangesNothing) {
  const InodeId root = create_directory(kRootInode, "lab", 1);
  create_project("lab", root);
  pb::AssignInodesRequest late_request;
  *late_request.mutable_assignment() = get_state().assignment();
  late_request.add_inodes(root);
  delete_project("lab");
  ASSERT_TRUE(call(op::kAssignInodes, root, late_request));
  EXPECT_EQ(get_inode(root).project(), 0);
}

TEST_F(ProjectsTest, ResolverLetsARenameOvertakeTheScan) {
  const InodeId root = create_directory(kRootInode, "lab", 1);
  const InodeId deep = create_directory(create_directory(root, "child", 2), "deep", 3);
  create_file(root, "file");
  shards.call_filter = [](const op::Descriptor&, ShardId source, ShardId) {
    return source == kRootShard ? TestShards::Delivery::kDeliver
                                : TestShards::Delivery::kDropRequest;
  };
  const ProjectId project = start_project("lab", root);
  shards.advance_time(5s);
  ASSERT_TRUE(get_state().is_assigning());
  ASSERT_EQ(get_inode(deep).project(), 0);
  EXPECT_EQ(get_outcome(call(op::kCreateProject, kRootInode, make_request("other", deep, 0))),
            -static_cast<int>(ErrorCode::kConflict));

  // This request has no TrashOptions, like that of a mount without the resolver.
  shards.call_filter = [](const op::Descriptor& operation, ShardId, ShardId) {
    return operation.id == op::kAssignInodes.id ? TestShards::Delivery::kDropRequest
                                                : TestShards::Delivery::kDeliver;
  };
  EXPECT_EQ(rename(root, "file", deep, "file"), kBusyOutcome);

  EXPECT_FALSE(client::resolve_common_project(client, root, kRootInode, {}).value());
  EXPECT_TRUE(client::resolve_common_project(client, root, deep, {}).value());
  shards.call_filter = nullptr;
  EXPECT_EQ(rename(root, "file", deep, "file"), 0);
  wait_for_assignment();
  EXPECT_EQ(check_tree(root, project), 4);
}

/// Creates and renames inodes in and around a tree, at every step of its assignment.
class ChangingTree : public ProjectCluster {
 public:
  explicit ChangingTree(uint64_t seed) : random_(seed) {}

  void run() {
    const InodeId root = create_directory(kRootInode, "lab", draw_shard());
    directories_ = {root, create_directory(kRootInode, "outside", draw_shard())};
    for (int index = 0; index < 40; ++index) {
      start_creation();
      shards.run_until_idle();
    }
    shards.call_filter = [&](const op::Descriptor&, ShardId, ShardId) {
      return static_cast<TestShards::Delivery>(random_() % 8 < 5 ? 0 : random_() % 4);
    };
    for (int step = 0; step < 400; ++step) {
      if (step == 50)
        shards.call_async(op::kCreateProject, kRootShard, make_request("lab", root, 0), {},
                          [](const auto&) {});
      random_() % 8 == 0 ? start_creation() : start_rename();
      for (uint64_t count = random_() % 4; count > 0; --count) shards.run_one_task();
      if (random_() % 50 == 0) shards.restart_leader(draw_shard());
      if (random_() % 40 == 0) shards.advance_time(kTickInterval);
    }
    shards.call_filter = nullptr;
    ASSERT_TRUE(shards.run_until([&] { return !has_pending_transactions(); }));
    wait_for_assignment();
    shards.advance_time(10s);  // Until the inodes of abandoned mkdirs are deleted.
    const ProjectId project = get_state().last_project_id();
    ASSERT_NE(project, 0);
    EXPECT_EQ(check_tree(root, project), get_usage(project).inodes());
  }

 private:
  ShardId draw_shard() { return random_() % kShardCount; }
  InodeId draw_directory() { return directories_[random_() % directories_.size()]; }

  void start_creation() {
    const InodeId directory = draw_directory();
    const bool is_directory = random_() % 2 == 0;
    const std::string name = std::to_string(++name_count_);
    shards.call_async(op::kCreate, get_shard(directory),
                      make_create_request(directory, name, is_directory ? S_IFDIR : S_IFREG,
                                          is_directory ? draw_shard() : get_shard(directory)),
                      get_caller(directory),
                      [this, is_directory](const Result<pb::MutationReply>& reply) {
                        if (reply && is_directory) directories_.push_back(reply->inode().id());
                      });
  }

  void start_rename() {
    const InodeId source = draw_directory();
    const auto page = read_directory(source);
    if (!page || page->entries().empty()) return;
    const std::string& name =
        page->entries(static_cast<int>(random_() % page->entries_size())).name();
    shards.call_async(
        op::kRename, get_shard(source),
        make_rename_request(source, name, draw_directory(), std::to_string(++name_count_)),
        get_caller(source), [](const auto&) {});
  }

  std::mt19937_64 random_;
  std::vector<InodeId> directories_;
  int name_count_ = 0;
};

TEST(ProjectAssignmentTest, AssignsExactlyTheTreeWhileItChangesAndLeadersFail) {
  for (uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ChangingTree(seed).run();
  }
}

}  // namespace
}  // namespace exnode::meta
