#include "exnode/rules.h"

#include "meta/rules/migration_admission.h"
#include "protocol/operations/rules.h"
#include "work_fixture.h"

namespace exnode::meta {
namespace {

class RulesTest : public WorkTest {
 protected:
  static pb::Rule make_rule(PolicyId policy, const std::string& directory = "") {
    pb::Rule rule;
    rule.set_policy(policy);
    if (!directory.empty()) rule.add_directories(directory);
    return rule;
  }

  void apply_rules(const std::vector<pb::Rule>& list, uint32_t scan_rate = 1'000'000,
                   Duration min_residence = {}) {
    pb::ClusterMap map = shards_.get_cluster().get_map();
    map.set_version(map.version() + 1);
    pb::RuleSet& rules = *map.mutable_rule_set() = {};
    rules.set_version(map.version());
    rules.mutable_rules()->Add(list.begin(), list.end());
    rules.set_scan_interval_ns(Duration(1s).count());
    rules.set_min_residence_ns(min_residence.count());
    rules.set_scan_rate(scan_rate);
    shards_.set_cluster(std::move(map));
  }

  pb::RuleStatus get_rule_status() { return call(op::kGetRuleStatus, kRootShard, pb::Empty()); }

  /// Adds empty files without names, far faster than create does.
  void insert_files(uint64_t count) {
    shards_.run_command(kRootShard, [&](CommandContext& context) {
      for (uint64_t index = 0; index < count; ++index) {
        pb::Inode inode;
        inode.set_id(kFirstInsertedInode + index);
        inode.set_mode(S_IFREG);
        inode.set_link_count(1);
        inode.set_policy(kMirror);
        insert_inode(context, inode);
      }
    });
  }

  /// Overwrites the task count of the root shard's queue for kCapacity.
  void set_backlog(uint64_t task_count) {
    shards_.run_command(kRootShard, [&](CommandContext& context) {
      const QueueId id = make_queue_id(QueueKind::kPolicy, kCapacity);
      pb::WorkQueue queue = find_queue(context.store, id).value_or(pb::WorkQueue());
      queue.set_id(id);
      queue.set_task_count(task_count);
      context.store.store(make_work_key(WorkTable::kQueues, {id}), queue);
    });
  }

  static constexpr InodeId kFirstInsertedInode = 1'000'000;
};

TEST_F(RulesTest, DirectoryRuleFollowsRenamesAcrossShards) {
  const InodeId cold = create_directory(kRootInode, "cold", 1);
  const InodeId outer = create_directory(kRootInode, "outer", 2);
  const InodeId file = create_file(create_directory(outer, "inner", 0), "file", 100);
  apply_rules({make_rule(kCapacity, "/cold")});
  run_migrator_for(3s);
  EXPECT_TRUE(is_migrated(file, kMirror));

  pb::RenameRequest rename;
  rename.set_source_directory(kRootInode);
  rename.set_source_name("outer");
  rename.set_target_directory(cold);
  rename.set_target_name("moved");
  call(op::kRename, kRootShard, rename);
  run_migrator_for(3s);
  EXPECT_TRUE(is_migrated(file, kCapacity));
}

TEST_F(RulesTest, ExplicitChoiceWinsOverAMoveThatIsAlreadyProposed) {
  const InodeId file = create_file(kRootInode, "file", 100);
  pb::ApplyMovesRequest request;
  pb::ApplyMovesRequest::Move& move = *request.add_moves();
  move.set_inode(file);
  move.set_policy(kCapacity);
  ASSERT_TRUE(set_policy(file, kArchive));
  move.set_policy_epoch(get_inode(file).policy_epoch());
  call(op::kApplyMoves, kRootShard, request);
  EXPECT_EQ(get_inode(file).policy(), kArchive);
}

TEST_F(RulesTest, OnlyTheOwnerUnsetsAnExplicitChoice) {
  const InodeId file = create_file(kRootInode, "file", 100, /*user=*/7);
  ASSERT_TRUE(set_policy(file, kArchive));
  apply_rules({make_rule(kCapacity)});
  pb::UnsetPolicyRequest request;
  request.add_inodes(file);
  EXPECT_EQ(shards_.call(op::kUnsetPolicy, kRootShard, request, {.user = 8})->inodes_size(), 1);
  run_migrator_for(3s);
  EXPECT_TRUE(is_migrated(file, kArchive));
  EXPECT_EQ(shards_.call(op::kUnsetPolicy, kRootShard, request, {.user = 7})->inodes_size(), 0);
  run_migrator_for(3s);
  EXPECT_TRUE(is_migrated(file, kCapacity));
}

TEST_F(RulesTest, HoldDefersTheMovesOfFilesThatTheScanHasNotReached) {
  constexpr uint32_t kUser = 7;
  const InodeId home = create_directory(kRootInode, "home", kRootShard, kUser);
  InodeId file = 0;
  for (int index = 0; index < 11000; ++index)
    file = create_file(home, std::to_string(index), kKiB, kUser);
  const InodeId other_file = create_file(kRootInode, "other", kKiB, kUser + 1);
  pb::StartJobRequest start = make_job_request(home, kCapacity);
  start.set_bandwidth_limit(5000);  // Slows the scan.
  const uint64_t job = shards_.call(op::kStartJob, kRootShard, start, {.user = kUser})->id();
  set_job_state(job, pb::Job::STATE_PAUSED);

  pb::ApplyMovesRequest request;  // Proposed before the hold.
  pb::ApplyMovesRequest::Move& move = *request.add_moves();
  move.set_inode(file);
  move.set_policy(kArchive);
  move.set_policy_epoch(get_inode(file).policy_epoch());
  call(op::kApplyMoves, kRootShard, request);
  apply_rules({make_rule(kArchive)});
  shards_.advance_time(3s);
  EXPECT_EQ(get_inode(file).policy(), kMirror);
  EXPECT_EQ(get_inode(other_file).policy(), kArchive);
  EXPECT_THAT(get_rule_status().last_pass().delay_reason(), testing::HasSubstr("administrator"));

  set_job_state(job, pb::Job::STATE_CANCELLED);
  shards_.advance_time(3s);
  EXPECT_EQ(get_inode(file).policy(), kArchive);
}

TEST_F(RulesTest, MinResidenceLimitsContradictoryRules) {
  create_file(kRootInode, "file", 100);
  std::vector rules{make_rule(kCapacity), make_rule(kMirror)};
  rules[0].add_from_policies(kMirror);
  apply_rules(rules, 1000, /*min_residence=*/10s);
  run_migrator_for(25s);
  EXPECT_EQ(get_rule_status().moved(0).files(), 2);
  EXPECT_EQ(get_rule_status().moved(1).files(), 1);
}

TEST_F(RulesTest, NewLeaderResumesAtTheStoredCursorAndKeepsTheScanRate) {
  insert_files(2000);
  apply_rules({make_rule(kCapacity, "/none")}, /*scan_rate=*/100);
  shards_.advance_time(17s);
  EXPECT_EQ(get_rule_status().pass_count(), 0);
  shards_.restart_leader(kRootShard);
  shards_.advance_time(7s);
  EXPECT_EQ(get_rule_status().pass_count(), 1);
  EXPECT_LT(get_rule_status().last_pass().file_count(), 700);
}

TEST_F(RulesTest, PassThatNeverPausesSeesItsBacklogShrink) {
  constexpr int kFileCount = 4 * RulePass::kMaxStepInodeCount;
  const InodeId work = create_directory(create_directory(kRootInode, "cold", 1), "work", 0);
  for (int index = 0; index < kFileCount; ++index) create_file(work, std::to_string(index), 100);
  // Each step reads the path from shard 1. That takes long, and migrators keep up meanwhile.
  int delay_count = 0;
  bool is_delaying = false;
  shards_.call_filter = [&](const op::Descriptor& operation, ShardId, ShardId target) {
    if (operation.id == op::kGetDirectoryNames.id && target == 1 && !is_delaying) {
      is_delaying = true;
      ++delay_count;
      shards_.advance_time(MigrationAdmission::kStallTimeout);
      set_backlog(MigrationAdmission::kMaxBacklogFiles - kFileCount / 2);
      is_delaying = false;
    }
    return TestShards::Delivery::kDeliver;
  };
  apply_rules({make_rule(kCapacity, "/cold")});
  ASSERT_TRUE(shards_.run_until([&] { return get_rule_status().pass_count() > 0; }));
  EXPECT_GE(delay_count, 4);
  EXPECT_EQ(get_rule_status().last_pass().delay_reason(), "");
  EXPECT_EQ(get_rule_status().last_pass().selected(0).files(), kFileCount);
}

TEST_F(RulesTest, FullBacklogDefersOnePolicyButNotAnother) {
  set_backlog(MigrationAdmission::kMaxBacklogFiles);
  insert_files(10'000);
  const InodeId other = create_file(kRootInode, "other", 100);
  std::vector rules{make_rule(kArchive), make_rule(kCapacity)};
  rules[0].add_patterns("oth*");
  apply_rules(rules);
  shards_.advance_time(MigrationAdmission::kStallTimeout + 3s);
  const pb::RuleStatus status = get_rule_status();
  EXPECT_LE(status.moved(1).files(), RulePass::kMaxStepInodeCount);
  EXPECT_EQ(status.moved(1).files() + status.last_pass().deferred(1).files(), 10'000);
  EXPECT_EQ(status.last_pass().delay_reason(), "the backlog of policy 'capacity' is full");
  EXPECT_EQ(get_inode(other).policy(), kArchive);
}

TEST_F(RulesTest, TierWithoutWatermarkIsFilledOnlyToMaxFill) {
  const InodeId file = create_file(kRootInode, "file", 100);
  const auto set_fill_percent = [&](uint64_t percent) {
    const pb::ClusterMap map = shards_.get_cluster().get_map();
    for (const pb::DepotInfo& depot : map.depots()) {
      edit_depot(depot.id(), [&](pb::DepotInfo& info) {
        info.set_used_bytes(info.capacity_bytes() / 100 * percent);
        info.set_free_bytes(info.capacity_bytes() - info.used_bytes());
      });
    }
  };
  set_fill_percent(91);
  apply_rules({make_rule(kCapacity)});
  shards_.advance_time(3s);
  EXPECT_EQ(get_inode(file).policy(), kMirror);
  EXPECT_THAT(get_rule_status().last_pass().delay_reason(), testing::EndsWith("below max_fill"));
  set_fill_percent(89);
  shards_.advance_time(3s);
  EXPECT_EQ(get_inode(file).policy(), kCapacity);
}

TEST_F(RulesTest, ShardsRefuseAnUnknownPolicy) {
  const InodeId file = create_file(kRootInode, "file", 100);
  EXPECT_EQ(set_policy(file, 4).error().code, ErrorCode::kBusy);
  EXPECT_EQ(set_policy(file, 999).error().code, ErrorCode::kInvalidArgument);
  EXPECT_FALSE(shards_.call(op::kStartJob, kRootShard, make_job_request(file, 999)));
  EXPECT_EQ(get_inode(file).policy(), kMirror);
}

pb::TierHistogram make_histogram(const std::vector<int64_t>& times_ns) {
  pb::TierHistogram histogram;
  histogram.set_stored_bytes(100 * times_ns.size());
  for (const int64_t time_ns : times_ns) {
    pb::TierHistogram::Bucket& bucket = *histogram.add_buckets();
    bucket.set_newest_ns(time_ns);
    bucket.set_stored_bytes(100);
  }
  return histogram;
}

TEST(EvictionPlanTest, TakesTheColdestBytesOfAllShards) {
  const std::vector histograms{make_histogram({50, 30, 10}), make_histogram({60, 20})};
  const EvictionPlan first = plan_eviction(histograms, 0, 260);
  EXPECT_EQ(std::tuple(first.cutoff_ns, first.partial_cutoff_ns, first.partial_bytes),
            std::tuple(10, 30, 40));
  const EvictionPlan second = plan_eviction(histograms, 1, 260);
  EXPECT_EQ(std::pair(second.cutoff_ns, second.partial_bytes), std::pair(20L, 0UL));
  EXPECT_EQ(plan_eviction(histograms, 0, 500).cutoff_ns, INT64_MIN);
}

}  // namespace
}  // namespace exnode::meta
