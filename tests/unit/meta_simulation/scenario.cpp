#include "unit/meta_simulation/scenario.h"

#include <spdlog/spdlog.h>

#include "meta/layout/allocation_table.h"
#include "meta/layout/segment_table.h"
#include "unit/meta_simulation/command_workload.h"
#include "unit/meta_simulation/meta_process.h"
#include "unit/meta_simulation/model_archiver.h"
#include "unit/meta_simulation/model_client.h"
#include "unit/meta_simulation/simulated_store.h"

namespace exnode::simulation {
namespace {

// The hosts of each role follow those of the metadata nodes.
constexpr NodeId kFirstDepot = get_depot_host(1);
constexpr NodeId kFirstMigrator = kFirstDepot + kDepotCount;
constexpr NodeId kFirstMount = kFirstMigrator + 2;
constexpr NodeId kLastHost = kFirstMount + 2;

/// Outlasts the timeout after which a shard evicts a silent session.
constexpr Duration kLongFaultPeriod = 30s;
constexpr Duration kCommandFaultPeriod = 15s;
constexpr Duration kRecoveryTimeout = 120s;

/// Most runs are short, which buys more distinct schedules for the same CPU time.
Duration get_fault_period(uint64_t seed) {
  return seed % 97 == 15 ? kLongFaultPeriod : seed % 11 == 1 ? 8s : 2500ms;
}

class Scenario final : public raft::SimulatedStores {
 public:
  Scenario(uint64_t seed, const ScenarioOptions& options)
      : oracle_(2 + seed % 3 / 2),
        world_(seed, make_raft_options(seed), *this),
        simulator_(world_.get_simulator()),
        environment_{world_, oracle_,
                     make_cluster_map(oracle_.get_shard_count(), options.format_version)},
        has_archiver_(options.has_archiver),
        fault_period_(options.command_workload ? kCommandFaultPeriod : get_fault_period(seed)),
        format_version_(options.format_version.value_or(seed % 7 == 3 ? 1 : op::kFormatVersion)) {
    environment_.orders_records_by_epoch = options.orders_records_by_epoch;
    if (options.swaps_segments) min_packed_file_count_ = 1;
    environment_.uses_trash = options.uses_trash;
    environment_.uses_snapshots = options.uses_snapshots;
    // Otherwise the run starts at version 1 and upgrades.
    if (options.format_version)
      environment_.initial_map.set_format_version(*options.format_version);
    if (options.command_workload) {
      commands_.emplace(environment_, *options.command_workload,
                        std::bind_front(&Scenario::crash_host, this));
    }
  }

  ~Scenario() override {
    world_.shut_down();
    clients_.clear();
    meta_processes_.clear();
    erase_stores();
  }

  RunResult run() {
    start_cluster();
    simulator_.run_until([this] { return oracle_.directories.size() > 1; }, 10s);
    schedule_fault();
    if (is_long_) simulator_.schedule(2s, [this] { crash_host(kLastHost, 1s); });  // An eviction.
    const auto has_failed = [this] { return oracle_.violation.has_value(); };
    if (!simulator_.run_until(has_failed, fault_period_)) wait_for_recovery();
    if (commands_) commands_->check_late_commands();
    return {oracle_.violation, world_.get_trace_hash(), oracle_.event_counts};
  }

  std::unique_ptr<raft::StateMachine> open_store(NodeId node, raft::GroupId group) override {
    return current_meta_processes_.at(node)->open_replica(group);
  }
  void destroy_store(NodeId, raft::GroupId) override { CHECK(!"no node loses its log"); }
  raft::WitnessProvider* get_witness_provider(NodeId node) override {
    return &current_meta_processes_.at(node)->get_witness_provider();
  }

 private:
  void start_cluster() {
    std::map<raft::GroupId, std::vector<NodeId>> groups;
    for (NodeId node = 1; node <= World::kMetaNodeCount; ++node) {
      environment_.meta_addresses.push_back(std::to_string(node));
      for (ShardId shard = 0; shard < oracle_.get_shard_count(); ++shard) {
        groups[shard].push_back(node);
      }
    }
    simulator_.format_nodes(World::kMetaNodeCount, groups);
    for (NodeId node = 1; node <= World::kMetaNodeCount; ++node) create_meta_process(node);
    for (NodeId node = 1; node <= World::kMetaNodeCount; ++node) start_meta_process(node);
    for (DepotId id = 1; id <= kDepotCount; ++id) {
      oracle_.depots[id] = (environment_.disks[id] = create_depot_disk(oracle_, id)).get();
    }
    for (NodeId host = kFirstDepot; host <= kLastHost; ++host) start_host(host);
    if (has_archiver_) clients_.push_back(start_model_archiver(environment_, kLastHost + 1));
  }

  void create_meta_process(NodeId node) {
    current_meta_processes_[node] =
        &meta_processes_.emplace_back(world_, &oracle_, node, environment_.initial_map);
  }

  void start_meta_process(NodeId node) {
    current_meta_processes_[node]->set_min_packed_file_count(min_packed_file_count_);
    current_meta_processes_[node]->start(environment_.meta_addresses, format_version_);
    simulator_.start_node(node);
  }

  void start_host(NodeId host) {
    if (host <= World::kMetaNodeCount) {
      create_meta_process(host);
      return start_meta_process(host);
    }
    if (commands_ && host >= kFirstMount) return clients_.push_back(commands_->start_mount(host));
    const auto start = host < kFirstMigrator ? start_model_depot
                       : host < kFirstMount  ? start_model_migrator
                                             : start_model_mount;
    clients_.push_back(start(environment_, host));
  }

  void schedule_fault() {
    simulator_.schedule(world_.draw_duration(std::min<Duration>(fault_period_ / 3, 1500ms)),
                        [this] {
                          if (environment_.is_settling) return;
                          inject_fault();
                          schedule_fault();
                        });
  }

  /// Prefers leaders.
  NodeId draw_host() {
    const uint64_t choice = world_.draw_number(100);
    const NodeId leader = simulator_.find_lease_holder(choice % oracle_.get_shard_count());
    if (choice < 35 && leader != 0) return leader;
    return 1 + world_.draw_number(choice < 50 ? World::kMetaNodeCount : kLastHost);
  }

  void inject_fault() {
    const uint64_t choice = world_.draw_number(100);
    const NodeId host = draw_host();
    const bool is_long = is_long_ && host >= kFirstDepot && world_.draw_percent(30);
    const Duration duration = world_.draw_duration(is_long ? kLongFaultPeriod : kLeasePeriod);
    spdlog::debug("fault {} on host {} for {} ms", choice, host, duration / 1ms);
    // A dead mount delays the deletion of inodes until its eviction.
    if (choice < 20 && (host < kFirstMount || is_long_)) return crash_host(host, duration);
    if (choice < 40) return world_.pause_process(world_.get_process(host), duration);
    if (choice < 50) return split_cluster(host, duration);
    if (choice < 64) return cut_links(host, duration);
    if (choice < 76) return change_network_conditions();
    if (choice < 90) return destroy_allocation(1 + world_.draw_number(kDepotCount));
    if (choice < 95) {
      world_.get_process(host).wall_clock_offset = world_.draw_duration(2h) - 1h;
      return;
    }
    for (NodeId node = 1; node <= World::kMetaNodeCount; ++node) crash_host(node, duration / 4);
  }

  void crash_host(NodeId host, Duration downtime) {
    Process& process = world_.get_process(host);
    if (!std::exchange(process.is_alive, false)) return;
    world_.enter_process(process);
    if (host <= World::kMetaNodeCount) simulator_.crash_node(host);
    simulator_.schedule(downtime, [this, host] { start_host(host); });
  }

  /// Cuts `host` off in one or both directions, from all hosts, the metadata nodes or a random set.
  void cut_links(NodeId host, Duration duration) {
    const uint64_t direction = world_.draw_number(4);
    const uint64_t scope = world_.draw_number(3);
    for (NodeId peer = 1; peer <= (scope == 0 ? World::kMetaNodeCount : kLastHost); ++peer) {
      if (peer == host || (scope == 1 && world_.draw_percent(50))) continue;
      if (direction != 0) cut_link({host, peer}, duration);
      if (direction != 1) cut_link({peer, host}, duration);
    }
  }

  /// Separates `host` and a third of the clients from the rest, so an old leader keeps callers.
  void split_cluster(NodeId host, Duration duration) {
    std::array<std::vector<NodeId>, 2> sides;
    for (NodeId peer = 1; peer <= kLastHost; ++peer) {
      sides[peer == host || (peer >= kFirstDepot && world_.draw_percent(33))].push_back(peer);
    }
    for (const NodeId first : sides[0]) {
      for (const NodeId second : sides[1]) {
        cut_link({first, second}, duration);
        cut_link({second, first}, duration);
      }
    }
  }

  void cut_link(std::pair<NodeId, NodeId> link, Duration duration) {
    simulator_.conditions.cut_links.insert(link);
    simulator_.schedule(duration, [this, link] { simulator_.conditions.cut_links.erase(link); });
  }

  void change_network_conditions() {
    raft::SimulatedConditions& conditions = simulator_.conditions;
    const auto draw_rate = [this](uint64_t limit) {
      return world_.draw_percent(50) ? 0 : static_cast<int>(world_.draw_number(limit));
    };
    conditions.loss_percent = draw_rate(15);
    conditions.duplicate_percent = draw_rate(20);
    conditions.straggler_percent = draw_rate(6);
    conditions.network_delay = 1ms + 1ms * draw_rate(40);
    conditions.apply_delay = 1ms + 1ms * draw_rate(30);
    conditions.additional_sync_delays[draw_host()] = 1ms * draw_rate(100);
  }

  /// Corrupts or deletes one fragment of a segment that has lost no other.
  void destroy_allocation(DepotId depot) {
    depot::MemoryDepot& disk = *environment_.disks.at(depot);
    if (disk.allocations.empty()) return;
    const auto index = static_cast<ptrdiff_t>(world_.draw_number(disk.allocations.size()));
    const AllocationId id = std::next(disk.allocations.begin(), index)->first;
    const auto record = meta::find_allocation(oracle_.get_store(get_shard(id)), depot, id);
    if (!record || !damaged_segments_.insert(record->segment()).second) return;
    // A segment swap moves fragments to a segment with another ID.
    if (min_packed_file_count_ == 1 && has_destroyed_sibling(record->segment())) return;
    oracle_.destroyed_allocations.insert(id);
    if (world_.draw_percent(50)) return disk.mark_damaged(id);
    disk.allocations.erase(id);  // As on an old disk, which the depot reads at its start.
    crash_host(get_depot_host(depot), 100ms);
  }

  bool has_destroyed_sibling(SegmentId id) const {
    const auto record = meta::find_segment(oracle_.get_store(get_shard(id)), id);
    return record && std::ranges::any_of(record->segment().fragments(), [&](const auto& fragment) {
             return oracle_.destroyed_allocations.contains(fragment.allocation());
           });
  }

  std::optional<std::string> find_unfinished_work() const {
    for (const auto& client : clients_) {
      if (client->is_alive() && !client->is_idle()) return "an operation or job is unfinished";
    }
    return oracle_.find_unfinished_work();
  }

  void wait_for_recovery() {
    environment_.is_settling = true;
    simulator_.conditions = {};
    const TimePoint deadline = simulator_.get_time() + kRecoveryTimeout;
    // A session's timeout advances only while its shard has a leader, so faults can postpone it.
    const auto has_evicted = [this] { return oracle_.event_counts.contains("evict_session"); };
    if (is_long_) simulator_.run_until(has_evicted, kLongFaultPeriod);
    while (const auto work = find_unfinished_work()) {
      oracle_.expect(simulator_.get_time() < deadline, "liveness: {}", *work);
      if (oracle_.violation) return;
      simulator_.run_for(250ms);
    }
    oracle_.check_namespace();
  }

  Oracle oracle_;
  World world_;
  raft::Simulator& simulator_;
  Environment environment_;
  const bool has_archiver_;
  const Duration fault_period_;
  const uint32_t format_version_;
  const bool is_long_ = fault_period_ == kLongFaultPeriod;
  std::optional<CommandWorkload> commands_;
  // The objects of dead processes stay until the end, as queued events refer to them.
  std::deque<MetaProcess> meta_processes_;
  std::vector<std::unique_ptr<ModelClient>> clients_;
  std::map<NodeId, MetaProcess*> current_meta_processes_;
  std::set<SegmentId> damaged_segments_;
  size_t min_packed_file_count_ = meta::kMinPackedFileCount;
};

}  // namespace

raft::Options make_raft_options(uint64_t seed) {
  raft::Options options;
  options.max_append_bytes = seed % 2 == 0 ? 256 : 8 * kKiB;
  options.max_inflight_bytes = 4 * options.max_append_bytes;
  options.entry_cache_bytes = 8 * kKiB;
  options.log_file_bytes = 64 * kKiB;
  options.retained_log_file_count = seed % 5 < 3 ? 2 : 16;
  return options;
}

pb::ClusterMap make_cluster_map(uint32_t shard_count, std::optional<uint32_t> format_version) {
  pb::ClusterMap map;
  // Otherwise the shards start at version 1, and rise at some time during the run.
  if (format_version) map.set_format_version(*format_version);
  map.set_version(1);
  map.set_cluster_id(1);
  map.set_lease_period_ms(kLeasePeriod / 1ms);
  map.set_replica_count(World::kMetaNodeCount);
  map.set_target_shard_count(shard_count);
  map.add_capability_keys()->set_secret(std::string(32, 'k'));
  for (ShardId shard = 0; shard < shard_count; ++shard) map.add_shards()->set_id(shard);
  for (NodeId id = 1; id <= World::kMetaNodeCount; ++id) {
    pb::MetaNodeInfo& node = *map.add_meta_nodes();
    node.set_id(id);
    node.set_address(std::to_string(id));
    for (pb::ShardInfo& shard : *map.mutable_shards()) shard.add_nodes(id);
  }
  for (PolicyId id = 1; id <= kPolicyCount; ++id) {
    pb::Policy& policy = *map.add_policies();
    policy.set_id(id);
    policy.set_name(fmt::format("{}+1", id));
    policy.set_data_count(id);
    policy.set_parity_count(1);
    policy.set_cell_size(16);  // Lets a small file reach every fragment.
    policy.set_tier("disk");
  }
  for (DepotId id = 1; id <= kDepotCount; ++id) {
    pb::DepotInfo& depot = *map.add_depots();
    depot.set_id(id);
    depot.set_name(std::to_string(id));
    depot.set_address(std::to_string(get_depot_host(id)));
    depot.set_host(depot.name());
    depot.set_tier("disk");
    depot.set_capacity_bytes(1024 * kGiB);
    depot.set_free_bytes(depot.capacity_bytes());
  }
  return map;
}

RunResult run_scenario(uint64_t seed, const ScenarioOptions& options) {
  spdlog::set_pattern(fmt::format("seed {} %M:%S.%e %v", seed));
  ScenarioOptions complete_options = options;
  if (options.command_workload && !options.format_version)
    complete_options.format_version = op::kFormatVersion;
  return Scenario(seed, complete_options).run();
}

}  // namespace exnode::simulation
