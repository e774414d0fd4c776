#include "protocol/operations/quota_grants.h"
#include "unit/meta_site/project_cluster.h"

namespace exnode::meta {
namespace {

/// A project with a directory on each shard.
class QuotaCluster : public ProjectCluster {
 public:
  static constexpr uint64_t kDirectoryCount = 1 + kShardCount;

  QuotaCluster() {
    const InodeId root = create_directory(kRootInode, "lab", 1);
    for (ShardId shard = 0; shard < kShardCount; ++shard)
      directories.push_back(create_directory(root, std::to_string(shard), shard));
    project = create_project("lab", root);
  }

  /// Does what `exnode quota set` does.
  void set_limits(const pb::QuotaLimits& limits) {
    pb::Quota quota;
    quota.set_subject(make_project_subject(project));
    *quota.mutable_limits() = limits;
    ASSERT_TRUE(call(op::kSetQuota, kRootInode, quota));
    ASSERT_TRUE(call(op::kRefreshQuotas, kRootInode, pb::Empty()));
  }
  void set_inode_limit(uint64_t inode_count) {
    pb::QuotaLimits limits;
    limits.set_inodes(inode_count);
    set_limits(limits);
  }

  /// Repeats `run_command` while it returns kBusyOutcome, as a client does, for up to 10 s.
  int retry_while_busy(const std::function<int()>& run_command) {
    int outcome = run_command();
    for (int attempt = 0; attempt < 100 && outcome == kBusyOutcome; ++attempt) {
      attempt < 3 ? shards.run_until_idle() : shards.advance_time(kTickInterval);
      outcome = run_command();
    }
    return outcome;
  }

  pb::CreateRequest make_file_request(ShardId shard) {
    return make_create_request(directories[shard], std::to_string(++name_count_), S_IFREG);
  }
  int create_on_shard(ShardId shard) {
    return retry_while_busy([&] { return get_outcome(create(make_file_request(shard))); });
  }
  /// Creates files on the shards in turn until each has refused one, and returns their number.
  uint64_t fill_quota() {
    uint64_t file_count = 0;
    for (ShardId shard = 0, refusal_count = 0; refusal_count < kShardCount;
         shard = (shard + 1) % kShardCount) {
      const int outcome = create_on_shard(shard);
      EXPECT_THAT(outcome, testing::AnyOf(0, EDQUOT));
      refusal_count = outcome == 0 ? 0 : refusal_count + 1;
      file_count += outcome == 0;
    }
    return file_count;
  }

  /// Reads the stores, without running any queued task.
  uint64_t count_inodes() const {
    uint64_t inode_count = 0;
    for (ShardId shard = 0; shard < kShardCount; ++shard)
      inode_count +=
          sum_usage(load_usage(shards.get_store(shard), make_project_subject(project))).inodes();
    return inode_count;
  }

  std::vector<InodeId> directories;
  ProjectId project = 0;

 private:
  int name_count_ = 0;
};

class ProjectQuotasTest : public testing::Test, public QuotaCluster {};

TEST_F(ProjectQuotasTest, AllShardsTogetherGetExactlyTheQuota) {
  set_inode_limit(640);
  EXPECT_EQ(fill_quota(), 640 - kDirectoryCount);
  EXPECT_EQ(count_inodes(), 640);
}

TEST_F(ProjectQuotasTest, OneShardGetsWhatTheOthersHaveNotUsed) {
  set_inode_limit(300);
  for (ShardId shard = 0; shard < kShardCount; ++shard) ASSERT_EQ(create_on_shard(shard), 0);
  while (count_inodes() < 300) ASSERT_EQ(create_on_shard(3), 0);
  EXPECT_EQ(fill_quota(), 0);
}

TEST_F(ProjectQuotasTest, LowerQuotaVoidsEarlierGrants) {
  set_inode_limit(1'000'000);
  for (ShardId shard = 0; shard < kShardCount; ++shard) ASSERT_EQ(create_on_shard(shard), 0);
  set_inode_limit(count_inodes() + 2);
  EXPECT_EQ(fill_quota(), 2);
}

TEST_F(ProjectQuotasTest, ShardUsesItsGrantWhileShardZeroIsUnavailable) {
  set_inode_limit(1000);
  ASSERT_EQ(create_on_shard(2), 0);
  shards.call_filter = [](const op::Descriptor&, ShardId source, ShardId target) {
    return source != target && (source == kRootShard || target == kRootShard)
               ? TestShards::Delivery::kDropRequest
               : TestShards::Delivery::kDeliver;
  };
  for (int index = 0; index < 100; ++index) ASSERT_EQ(create_on_shard(2), 0);
  EXPECT_EQ(create_on_shard(3), kBusyOutcome);
  shards.call_filter = nullptr;
  EXPECT_EQ(create_on_shard(3), 0);
}

TEST_F(ProjectQuotasTest, GrantOfAnUnavailableShardStaysReserved) {
  set_inode_limit(200);
  ASSERT_EQ(create_on_shard(2), 0);
  shards.call_filter = [](const op::Descriptor&, ShardId source, ShardId target) {
    return source != target && (source == 2 || target == 2) ? TestShards::Delivery::kDropRequest
                                                            : TestShards::Delivery::kDeliver;
  };
  for (const ShardId shard : {3, 2}) {
    int outcome = 0;
    while (outcome == 0) outcome = create_on_shard(shard);
    EXPECT_EQ(outcome, kBusyOutcome);
  }
  EXPECT_EQ(count_inodes(), 200);
}

TEST_F(ProjectQuotasTest, ShardWithoutTheLimitTakesNoDirectory) {
  shards.call_filter = [](const op::Descriptor& operation, ShardId, ShardId target) {
    return operation.id == op::kSetShardQuotaLimits.id && target == 3
               ? TestShards::Delivery::kDropRequest
               : TestShards::Delivery::kDeliver;
  };
  set_inode_limit(kDirectoryCount);
  const auto request = make_create_request(directories[1], "child", S_IFDIR, 3);
  EXPECT_EQ(get_outcome(create(request)), kAbandonedOutcome);
  shards.call_filter = nullptr;
  shards.advance_time(1s);
  EXPECT_EQ(get_outcome(create(request)), EDQUOT);
}

TEST_F(ProjectQuotasTest, LateGrantHasNoEffect) {
  set_inode_limit(100);
  ASSERT_EQ(create_on_shard(2), 0);
  pb::SetGrantRequest request;
  request.set_subject(make_project_subject(project));
  *request.mutable_grant() = load_usage(shards.get_store(2), request.subject()).grant();
  while (count_inodes() < 100) ASSERT_EQ(create_on_shard(3), 0);
  const uint64_t version = load_usage(shards.get_store(2), request.subject()).grant().version();
  ASSERT_GT(version, request.grant().version());
  ASSERT_TRUE(shards.call(op::kSetGrant, 2, request));
  EXPECT_EQ(load_usage(shards.get_store(2), request.subject()).grant().version(), version);
}

TEST_F(ProjectQuotasTest, TierQuotaCountsOnlyThePoliciesOfItsTier) {
  pb::Inode inode = get_inode(create_file(directories[1], "file"));
  edit_inode(create_file(directories[2], "file"),
             [](pb::Inode& remote_inode) { remote_inode.set_mapped_bytes(900); });
  pb::QuotaLimits limits;
  pb::TierLimit& limit = *limits.add_tiers();
  limit.set_tier("ssd");
  limit.set_bytes(1000);
  set_limits(limits);

  const auto run_check = [&](const std::function<Status(CommandContext&)>& check) {
    return retry_while_busy([&] {
      Status status;
      shards.run_command(1, [&](CommandContext& context) { status = check(context); });
      return get_outcome(status);
    });
  };
  const auto check_growth = [&](uint64_t byte_count) {
    return run_check(
        [&](CommandContext& context) { return check_quota(context, inode, byte_count); });
  };
  EXPECT_EQ(check_growth(100), 0);
  EXPECT_EQ(check_growth(101), EDQUOT);
  inode.set_policy(2);
  EXPECT_EQ(check_growth(5000), 0);
  inode.set_mapped_bytes(60);
  PolicyUsageEditor editor;
  const auto check_move = [&](CommandContext& context) {
    return editor.check_tier_quotas(context, inode, 1);
  };
  EXPECT_EQ(run_check(check_move), 0);
  pb::Inode first_inode = inode;
  shards.run_command(1,
                     [&](CommandContext& context) { editor.set_policy(context, first_inode, 1); });
  EXPECT_EQ(run_check(check_move), EDQUOT);
}

/// A file of 600 bytes under policy 1, in a project with a quota of 1,000 bytes on that tier.
class RetainedChargeTest : public ProjectQuotasTest {
 protected:
  RetainedChargeTest() {
    set_size(600);
    pb::QuotaLimits limits;
    pb::TierLimit& limit = *limits.add_tiers();
    limit.set_tier("ssd");
    limit.set_bytes(1000);
    set_limits(limits);
  }

  void set_size(uint64_t byte_count) {
    edit_inode(file_, [&](pb::Inode& inode) { inode.set_mapped_bytes(byte_count); });
  }
  /// Returns the generation of the file's task.
  uint64_t set_policy(PolicyId policy) {
    uint64_t generation = 0;
    shards.run_command(1, [&](CommandContext& context) {
      pb::Inode inode = load_inode(context.store, file_).value();
      PolicyUsageEditor editor;
      editor.set_policy(context, inode, policy);
      inode.set_policy_epoch(inode.policy_epoch() + 1);
      store_inode_policy(context, inode);
      editor.flush(context.store);
      generation = context.index;
    });
    return generation;
  }
  void complete_task(uint64_t generation) {
    shards.run_command(1, [&](CommandContext& context) {
      RetainedChargeEditor editor;
      editor.release_charge(context.store, file_, generation);
      editor.flush(context.store);
    });
  }
  uint64_t get_charged_bytes(QuotaSubject subject) const {
    return sum_policy_bytes(load_usage(shards.get_store(1), subject),
                            [](PolicyId policy) { return policy == 1; });
  }
  uint64_t get_charged_bytes() const { return get_charged_bytes(make_project_subject(project)); }

  const InodeId file_ = create_file(directories[1], "file");
};

TEST_F(RetainedChargeTest, OnlyATaskOfTheLastPolicyChangeEndsIt) {
  const uint64_t first_generation = set_policy(2);
  EXPECT_EQ(get_charged_bytes(), 600);
  set_policy(3);
  const uint64_t last_generation = set_policy(2);
  complete_task(first_generation);
  EXPECT_EQ(get_charged_bytes(), 600);
  complete_task(last_generation);
  EXPECT_EQ(get_charged_bytes(), 0);
}

TEST_F(RetainedChargeTest, ReturningFileCountsOnce) {
  for (const PolicyId policy : {2, 1, 3, 1}) {
    set_policy(policy);
    EXPECT_EQ(get_charged_bytes(), 600) << policy;
  }
}

TEST_F(RetainedChargeTest, FallsWithATruncationAndDoesNotRiseWithAWrite) {
  set_policy(2);
  for (const auto& [size, expected_bytes] :
       {std::pair(900, 600), {700, 600}, {100, 100}, {900, 100}, {0, 0}}) {
    set_size(size);
    EXPECT_EQ(get_charged_bytes(), expected_bytes) << size;
  }
}

TEST_F(RetainedChargeTest, FollowsTheGroupAndTheProject) {
  set_policy(2);
  const QuotaSubject old_group = make_group_subject(get_inode(file_).gid());
  edit_inode(file_, [](pb::Inode& inode) { inode.set_gid(77); });
  EXPECT_EQ(get_charged_bytes(old_group), 0);
  EXPECT_EQ(get_charged_bytes(make_group_subject(77)), 600);
  const ProjectId inner_project = create_project("inner", directories[1]);
  EXPECT_EQ(get_charged_bytes(), 0);
  EXPECT_EQ(get_charged_bytes(make_project_subject(inner_project)), 600);
}

TEST_F(RetainedChargeTest, EndsWithTheDeletionOfTheFile) {
  set_policy(2);
  ASSERT_EQ(remove(directories[1], "file"), 0);
  shards.close_session(sessions[1]);
  shards.advance_time(1s);
  ASSERT_FALSE(has_inode(file_));
  EXPECT_EQ(get_charged_bytes(), 0);
}

TEST(ProjectQuotasProperty, HoldsThroughLostMessagesAndLeaderChanges) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937_64 random(seed);
    QuotaCluster cluster;
    TestShards& shards = cluster.shards;
    const uint64_t limit = 10 + random() % 100;
    cluster.set_inode_limit(limit);
    shards.call_filter = [&](const op::Descriptor&, ShardId, ShardId) {
      return static_cast<TestShards::Delivery>(random() % 8 < 6 ? 0 : random() % 4);
    };
    for (int step = 0; step < 1500; ++step) {
      const pb::CreateRequest request =
          cluster.make_file_request(random() % QuotaCluster::kShardCount);
      shards.call_async(op::kCreate, get_shard(request.directory()), request,
                        cluster.get_caller(request.directory()), [](const auto&) {});
      for (uint64_t count = random() % 12; count > 0; --count) {
        shards.run_one_task();
        ASSERT_LE(cluster.count_inodes(), limit);
      }
      if (random() % 30 == 0) shards.restart_leader(random() % 2 == 0 ? 0 : step % 5);
      if (random() % 60 == 0) shards.advance_time(kTickInterval);
    }
    shards.call_filter = nullptr;
    shards.advance_time(2s);
    cluster.fill_quota();
    ASSERT_EQ(cluster.count_inodes(), limit);
  }
}

}  // namespace
}  // namespace exnode::meta
