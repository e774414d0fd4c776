// Seeds are EXNODE_SIMULATION_FIRST_SEED (default 1) and the EXNODE_SIMULATION_SEED_COUNT (default
// 100) after it. EXNODE_SIMULATION_LOG=1 prints the nodes' logs and the faults.
#include <spdlog/spdlog.h>

#include <numeric>

#include "checked_cluster.h"

namespace exnode::raft {
namespace {

uint64_t get_environment_number(const char* name, uint64_t default_value) {
  const char* value = std::getenv(name);
  return value == nullptr ? default_value : std::stoull(value);
}

/// Tiny limits, so that every run recycles files, evicts entries and sends snapshots.
Options make_options(uint64_t seed) {
  Options options;
  options.max_append_bytes = seed % 2 == 0 ? 64 : 2 * kKiB;
  options.max_inflight_bytes = 4 * options.max_append_bytes;
  options.max_unapplied_bytes = 8 * kKiB;
  options.entry_cache_bytes = 2 * kKiB;
  options.entry_cache_age = 1s;
  options.log_file_bytes = 32 * kKiB;
  options.retained_log_file_count = seed % 3 == 0 ? 2 : 12;
  return options;
}

/// One seed's workload and faults.
class FaultRun {
 public:
  explicit FaultRun(uint64_t seed)
      : cluster_(seed, make_options(seed)),
        simulator_(cluster_.simulator),
        node_count_(3 + simulator_.draw_number(3)),
        group_count_(1 + simulator_.draw_number(2)),
        request_interval_(simulator_.draw_percent(50) ? 20ms : 300ms),
        destroys_disks_(simulator_.draw_percent(60)) {
    spdlog::set_level(get_environment_number("EXNODE_SIMULATION_LOG", 0) != 0 ? spdlog::level::info
                                                                              : spdlog::level::off);
    std::vector<NodeId> voters(simulator_.draw_percent(50) ? 3 : node_count_);
    std::iota(voters.begin(), voters.end(), 1);
    std::map<GroupId, std::vector<NodeId>> groups;
    for (GroupId group = 0; group < group_count_; ++group) groups[group] = voters;
    simulator_.bootstrap(node_count_, groups);
    schedule_request();
  }

  void run() {
    for (int step = 0; step < 100 && !testing::Test::HasFailure(); ++step) {
      simulator_.run_for(simulator_.draw_duration(simulator_.draw_percent(50) ? 20ms : 1200ms));
      inject_fault(draw_node());
    }
    if (!testing::Test::HasFailure()) check_liveness();
  }

  const CheckedCluster& get_cluster() const { return cluster_; }
  int get_wipe_count() const { return wipe_count_; }
  int get_rollback_count() const { return rollback_count_; }

 private:
  struct Backup {
    MemoryLogDevice disk;
    CheckedCluster::Stores stores;
    uint64_t sync_count;
  };

  GroupId draw_group() { return simulator_.draw_number(group_count_); }
  NodeId draw_any_node() { return 1 + simulator_.draw_number(node_count_); }
  NodeId draw_node() {
    const auto& leaders = cluster_.histories[draw_group()].leaders;
    return !leaders.empty() && simulator_.draw_percent(40) ? leaders.rbegin()->second
                                                           : draw_any_node();
  }
  Simulator::Node& get_node(NodeId node) { return simulator_.get_nodes().at(node); }

  bool is_leading(NodeId node, GroupId group) {
    const ReplicaDriver* driver = simulator_.find_driver(node, group);
    return driver != nullptr && simulator_.is_responsive(node) && driver->get_replica().is_leader();
  }

  /// Addresses every node that believes it leads, deposed ones included.
  void schedule_request() {
    simulator_.schedule(simulator_.draw_duration(request_interval_), [this] {
      if (!is_workload_running_) return;
      const GroupId group = simulator_.draw_percent(80) ? 0 : draw_group();
      for (NodeId node = 1; node <= node_count_; ++node) {
        if (!is_leading(node, group)) continue;
        cluster_.read_state(node, group, simulator_.draw_percent(50));
        for (uint64_t count = simulator_.draw_number(3); count > 0; --count) {
          cluster_.propose_command(node, group, simulator_.draw_percent(5) ? 6000 : 0);
        }
      }
      schedule_request();
    });
  }

  void inject_fault(NodeId node) {
    const uint64_t kind = simulator_.draw_number(16);
    spdlog::info("at {:.3f}: fault {} on node {}",
                 get_seconds(simulator_.get_time().time_since_epoch() - 1h), kind, node);
    switch (kind) {
      case 0:
      case 1:
        return crash_node(node, simulator_.draw_percent(50) ? 10ms : 3s);
      case 2:
        for (NodeId other = 1; other <= node_count_; ++other) {
          if (simulator_.draw_percent(70)) crash_node(other, 200ms);
        }
        return;
      case 3:
      case 4:
        return isolate_node(node);
      case 5:
        return cut_random_links();
      case 6:
        return degrade_conditions(node);
      case 7:
        return simulator_.pause_node(node, simulator_.draw_duration(2s));
      case 8:
        return transfer_leadership(node, draw_group());
      case 9:
      case 10:
        return change_membership(draw_group());
      case 11:
        return back_up_disk(node);
      case 12:
        return destroy_disk(node);
      case 13:
        return simulator_.conditions.cut_links.clear();
      default:
        simulator_.conditions = {};
    }
  }

  void crash_node(NodeId node, Duration downtime_limit) {
    simulator_.crash_node(node);
    simulator_.schedule(simulator_.draw_duration(downtime_limit), [this, node] {
      if (!get_node(node).engine) simulator_.start_node(node);
    });
  }

  void isolate_node(NodeId node) {
    simulator_.conditions.cut_links.clear();
    const NodeId companion = simulator_.draw_percent(30) ? draw_any_node() : node;
    for (NodeId other = 1; other <= node_count_; ++other) {
      if (other == node || other == companion) continue;
      simulator_.conditions.cut_links.insert(
          {{node, other}, {other, node}, {companion, other}, {other, companion}});
    }
  }

  void cut_random_links() {
    for (int count = 0; count < 3; ++count) {
      const NodeId sender = draw_node();
      simulator_.conditions.cut_links.insert({sender, draw_any_node()});
    }
  }

  void degrade_conditions(NodeId node) {
    SimulatedConditions& conditions = simulator_.conditions;
    conditions.network_delay = simulator_.draw_duration(60ms);
    conditions.apply_delay = simulator_.draw_duration(100ms);
    conditions.snapshot_delay = simulator_.draw_duration(2s);
    conditions.loss_percent = static_cast<int>(simulator_.draw_number(25));
    conditions.duplicate_percent = static_cast<int>(simulator_.draw_number(10));
    conditions.straggler_percent = static_cast<int>(simulator_.draw_number(10));
    conditions.additional_sync_delays[node] = simulator_.draw_duration(2s);
  }

  void transfer_leadership(NodeId node, GroupId group) {
    if (!is_leading(node, group)) return;
    Completion done = [](const Status&) {};
    simulator_.call_engine(node, [&](Engine& engine) {
      std::ignore = engine.transfer_leadership(group, draw_any_node(), done);
    });
  }

  void change_membership(GroupId group) {
    const auto change =
        static_cast<MembershipChange>(simulator_.draw_percent(50) ? 1 : simulator_.draw_number(3));
    // Removing a voter while another has lost its disk can take the majority for good.
    if (change == MembershipChange::kRemove && has_destroyed_disk_ && !is_healthy(1)) return;
    for (NodeId node = 1; node <= node_count_; ++node) {
      if (!is_leading(node, group)) continue;
      Completion done = [](const Status&) {};
      simulator_.call_engine(node, [&](Engine& engine) {
        std::ignore = engine.change_membership(group, change, draw_any_node(), done);
      });
    }
  }

  void back_up_disk(NodeId node) {
    if (!get_node(node).engine) return;
    backups_.insert_or_assign(node,
                              Backup{get_node(node).disk, cluster_.durable_stores[node],
                                     get_node(node).engine->get_peer_table().get_durable_count()});
  }

  /// Empties or rolls back a disk, if the cluster is meant to survive that now.
  void destroy_disk(NodeId node) {
    if (!destroys_disks_ || !is_healthy(3)) return;
    has_destroyed_disk_ = true;
    auto backup = backups_.find(node);
    const bool rolls_back =
        backup != backups_.end() && has_observer(node, backup->second.sync_count);
    spdlog::info("the disk of node {} is {}", node, rolls_back ? "rolled back" : "emptied");
    crash_node(node, 2s);
    get_node(node).disk = rolls_back ? backup->second.disk : MemoryLogDevice();
    cluster_.durable_stores[node] = rolls_back ? backup->second.stores : CheckedCluster::Stores();
    ++(rolls_back ? rollback_count_ : wipe_count_);
    if (!rolls_back) return;
    // A rollback whose observers are all unreachable counts as two faults.
    simulator_.conditions = {};
    simulator_.start_node(node);
    simulator_.run_for(300ms);
  }

  bool has_observer(NodeId node, uint64_t sync_count) {
    return std::ranges::any_of(simulator_.get_nodes(), [&](const auto& item) {
      const auto& peers = item.second.engine->get_peer_table().get_peers();
      return peers.contains(node) && peers.at(node).observed_count > sync_count;
    });
  }

  /// Returns whether all nodes run on verified disks and every group has a committed configuration
  /// of at least `voter_count` voters, all intact.
  bool is_healthy(int voter_count) {
    for (auto& [id, node] : simulator_.get_nodes()) {
      if (!simulator_.is_responsive(id)) return false;
      const PeerTable& peers = node.engine->get_peer_table();
      if (peers.count_answers() + 1 < node_count_) return false;
    }
    for (GroupId group = 0; group < group_count_; ++group) {
      if (count_intact_voters(group) < voter_count) return false;
    }
    return true;
  }

  /// Returns 0 unless the configuration is committed and all of its voters are intact.
  int count_intact_voters(GroupId group) {
    const NodeId leader = simulator_.find_lease_holder(group);
    if (leader == 0) return 0;
    const Replica& replica = simulator_.find_driver(leader, group)->get_replica();
    if (replica.get_log().get_configuration_index() > replica.get_commit_index()) return 0;
    int count = 0;
    for (const pb::RaftMember& member : replica.get_log().get_configuration().members()) {
      if (!is_voter(member)) continue;
      const ReplicaDriver* driver = simulator_.find_driver(member.node(), group);
      if (!driver || driver->get_replica().get_incarnation() != member.incarnation()) return 0;
      ++count;
    }
    return count;
  }

  bool has_converged(GroupId group) {
    if (count_intact_voters(group) == 0) return false;
    const NodeId leader = simulator_.find_lease_holder(group);
    const GroupStatus status = get_node(leader).engine->get_status(group);
    return std::ranges::all_of(status.members, [&](const MemberStatus& member) {
      return !member.awaits_promotion && simulator_.find_driver(member.node, group) != nullptr &&
             cluster_.get_state(member.node, group).index == status.last_index;
    });
  }

  std::string describe_group(GroupId group) {
    std::string text;
    for (auto& [id, node] : simulator_.get_nodes()) {
      const ReplicaDriver* driver = simulator_.find_driver(id, group);
      if (driver == nullptr) continue;
      const GroupStatus status = node.engine->get_status(group);
      text += fmt::format(
          "node {} incarnation {} role {} term {} log {}-{} commit {} applied {} {}\n", id,
          driver->get_replica().get_incarnation(), std::to_underlying(status.role), status.term,
          status.first_index, status.last_index, status.commit_index, status.applied_index,
          driver->get_replica().get_log().get_configuration().ShortDebugString());
    }
    return text;
  }

  /// Once the faults end, every group commits and all members catch up.
  void check_liveness() {
    simulator_.conditions = {};
    simulator_.run_for(4s);
    is_workload_running_ = false;
    for (GroupId group = 0; group < group_count_; ++group) {
      const Index old_index = cluster_.histories[group].acknowledged_index;
      const auto has_committed = [&] {
        if (const NodeId leader = simulator_.find_lease_holder(group)) {
          cluster_.propose_command(leader, group);
        }
        return cluster_.histories[group].acknowledged_index > old_index;
      };
      ASSERT_TRUE(simulator_.run_until(has_committed, 10s)) << describe_group(group);
      ASSERT_TRUE(simulator_.run_until([&] { return has_converged(group); }, 10s))
          << describe_group(group);
    }
  }

  CheckedCluster cluster_;
  Simulator& simulator_;
  const NodeId node_count_;
  const GroupId group_count_;
  const Duration request_interval_;
  const bool destroys_disks_;
  bool is_workload_running_ = true;
  bool has_destroyed_disk_ = false;
  std::map<NodeId, Backup> backups_;
  int wipe_count_ = 0;
  int rollback_count_ = 0;
};

class RandomFaultsTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomFaultsTest, StaysSafeAndRecovers) { FaultRun(GetParam()).run(); }

const uint64_t kFirstSeed = get_environment_number("EXNODE_SIMULATION_FIRST_SEED", 1);
const uint64_t kSeedCount = get_environment_number("EXNODE_SIMULATION_SEED_COUNT", 100);
INSTANTIATE_TEST_SUITE_P(Seed, RandomFaultsTest,
                         testing::Range(kFirstSeed, kFirstSeed + kSeedCount),
                         testing::PrintToStringParamName());

TEST(SimulatorTest, SeedDeterminesTheRun) {
  FaultRun first(7);
  FaultRun second(7);
  first.run();
  second.run();
  EXPECT_EQ(first.get_cluster().envelope_count, second.get_cluster().envelope_count);
  EXPECT_EQ(first.get_cluster().histories.at(0).hashes,
            second.get_cluster().histories.at(0).hashes);
}

TEST(SimulatorTest, RunsReachEveryKindOfEvent) {
  std::map<std::string, uint64_t> counts;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    FaultRun run(seed);
    run.run();
    const CheckedCluster& cluster = run.get_cluster();
    counts["leaders"] += cluster.histories.at(0).leaders.size();
    counts["entries"] += cluster.histories.at(0).hashes.size();
    counts["reads"] += cluster.read_count;
    counts["snapshots"] += cluster.install_count;
    counts["emptied_disks"] += run.get_wipe_count();
    counts["rolled_back_disks"] += run.get_rollback_count();
  }
  for (const auto& [name, count] : counts) {
    RecordProperty(name, std::to_string(count));
    EXPECT_GT(count, 3U) << name;
  }
}

}  // namespace
}  // namespace exnode::raft
