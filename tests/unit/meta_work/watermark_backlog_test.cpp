#include "meta/rules/migration_admission.h"
#include "protocol/operations/rules.h"
#include "work_fixture.h"

namespace exnode::meta {
namespace {

/// The backlog of `archive` is full, which holds up a pass that adds to it (R72).
class WatermarkBacklogTest : public WorkTest {
 protected:
  static constexpr uint64_t kFileSize = 60 * kMiB;

  WatermarkBacklogTest() {
    rules_.set_scan_interval_ns(Duration(1s).count());
    rules_.set_scan_rate(1'000'000);
    add_watermark("ssd", kCapacity);
  }

  void fill_backlog() {
    shards_.run_command(kRootShard, [](CommandContext& context) {
      pb::WorkQueue queue;
      queue.set_id(make_queue_id(QueueKind::kPolicy, kArchive));
      queue.set_task_count(MigrationAdmission::kMaxBacklogFiles);
      context.store.store(make_work_key(WorkTable::kQueues, {queue.id()}), queue);
      // These empty files follow the others, so that a pass takes further steps.
      for (int index = 0; index < 2 * RulePass::kMaxStepInodeCount; ++index) {
        pb::Inode inode;
        inode.set_id(InodeId{1} << 40 | index);
        inode.set_mode(S_IFREG);
        inode.set_link_count(1);
        inode.set_policy(kMirror);
        insert_inode(context, inode);
      }
    });
  }
  void add_watermark(const std::string& tier, PolicyId policy) {
    pb::Watermark& watermark = *rules_.add_watermarks();
    watermark.set_tier(tier);
    watermark.set_high(0.5);
    watermark.set_low(0.3);
    watermark.set_policy(policy);
  }
  void add_rule(const std::string& pattern, PolicyId policy) {
    pb::Rule& rule = *rules_.add_rules();
    rule.add_patterns(pattern);
    rule.set_policy(policy);
  }
  void apply_rules() {
    pb::ClusterMap map = shards_.get_cluster().get_map();
    map.set_version(map.version() + 1);
    rules_.set_version(map.version());
    *map.mutable_rule_set() = rules_;
    shards_.set_cluster(std::move(map));
  }
  /// Resizes the depots of `tier` so that `used_bytes` fill 60% of it.
  void fill_tier(std::string_view tier, uint64_t used_bytes) {
    const auto depots = shards_.get_cluster().get_map().depots();
    const auto depot_count = std::ranges::count(depots, tier, &pb::DepotInfo::tier);
    for (const pb::DepotInfo& depot : depots) {
      if (depot.tier() != tier) continue;
      edit_depot(depot.id(), [&](pb::DepotInfo& info) {
        info.set_used_bytes(used_bytes / depot_count);
        info.set_capacity_bytes(info.used_bytes() * 100 / 60);
        info.set_free_bytes(info.capacity_bytes() - info.used_bytes());
      });
    }
  }
  /// Requires that `moved_file` has joined the backlog, and so holds up the pass.
  void expect_eviction_from_ssd(InodeId moved_file) {
    ASSERT_EQ(get_inode(moved_file).policy(), kArchive);
    const uint64_t pass_count = get_pass_count();
    shards_.advance_time(1200ms);
    ASSERT_EQ(get_pass_count(), pass_count);

    fill_tier("ssd", 3 * kFileSize);
    shards_.advance_time(2s);  // The stall timeout has not passed yet.
    EXPECT_EQ(get_inode(hot_file_).policy(), kCapacity);
  }
  uint64_t get_pass_count() {
    return call(op::kGetRuleStatus, kRootShard, pb::Empty()).pass_count();
  }

  pb::RuleSet rules_;
  const InodeId hot_file_ = create_file(kRootInode, "hot", kFileSize);
};

TEST_F(WatermarkBacklogTest, BacklogOfARuleDoesNotDelayAnEviction) {
  const InodeId file = create_file(kRootInode, "old", 100);
  add_rule("old", kArchive);
  fill_backlog();
  apply_rules();
  shards_.advance_time(500ms);
  expect_eviction_from_ssd(file);
}

TEST_F(WatermarkBacklogTest, BacklogOfAnotherWatermarkDoesNotDelayAnEviction) {
  const InodeId file = create_file(kRootInode, "old", 10 * kFileSize);
  add_rule("old", kCapacity);
  apply_rules();
  run_migrator_for(2s);
  ASSERT_TRUE(is_migrated(file, kCapacity));

  rules_.clear_rules();
  fill_backlog();
  add_watermark("capacity", kArchive);
  fill_tier("capacity", 15 * kFileSize);
  apply_rules();
  shards_.advance_time(1500ms);
  expect_eviction_from_ssd(file);
}

}  // namespace
}  // namespace exnode::meta
