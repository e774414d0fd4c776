// The later explicit choice of a policy wins, whatever the order of the scans.

#include "protocol/operations/rules.h"
#include "work_fixture.h"

namespace exnode::meta {
namespace {

class PolicyOrderTest : public WorkTest {
 protected:
  /// Sets kArchive as a mount does that has learned of job 1 before the inode's shard.
  void set_policy_after_first_job(InodeId inode) {
    pb::SetPolicyRequest request;
    request.set_inode(inode);
    request.set_policy(kArchive);
    request.set_last_job(1);
    call(op::kSetPolicy, get_shard(inode), request);
  }
  pb::Job::State run_tree_job() {
    const uint64_t job = start_job(tree_, kCapacity);
    EXPECT_EQ(call(op::kGetLastJob, 0, pb::Empty()).job(), job);
    shards_.advance_time(5s);
    return get_job(job).state();
  }

  const InodeId tree_ = create_directory(kRootInode, "tree", 1);
};

TEST_F(PolicyOrderTest, OnlyLaterJobReplacesPolicy) {
  const InodeId file = create_file(tree_, "file", 0);
  set_policy_after_first_job(file);

  EXPECT_EQ(run_tree_job(), pb::Job::STATE_FAILED);
  EXPECT_EQ(get_inode(file).policy(), kArchive);
  EXPECT_EQ(run_tree_job(), pb::Job::STATE_SUCCEEDED);
  EXPECT_EQ(get_inode(file).policy(), kCapacity);
}

TEST_F(PolicyOrderTest, NewFileInheritsOrderOfDirectoryPolicy) {
  set_policy_after_first_job(tree_);
  const InodeId file = create_file(tree_, "file", 0);

  const uint64_t job = start_job(file, kCapacity);
  shards_.advance_time(5s);

  EXPECT_EQ(get_job(job).state(), pb::Job::STATE_FAILED);
  EXPECT_EQ(get_inode(file).policy(), kArchive);
}

TEST_F(PolicyOrderTest, UnsetDoesNotLetOlderJobReplacePolicy) {
  const InodeId file = create_file(tree_, "file", 0);
  set_policy_after_first_job(file);
  pb::UnsetPolicyRequest request;
  request.add_inodes(file);
  call(op::kUnsetPolicy, get_shard(file), request);

  EXPECT_EQ(run_tree_job(), pb::Job::STATE_FAILED);
  EXPECT_EQ(get_inode(file).policy(), kArchive);
  EXPECT_EQ(run_tree_job(), pb::Job::STATE_SUCCEEDED);
  EXPECT_EQ(get_inode(file).policy(), kCapacity);
}

}  // namespace
}  // namespace exnode::meta
