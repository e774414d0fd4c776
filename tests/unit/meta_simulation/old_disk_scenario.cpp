#include "unit/meta_simulation/old_disk_scenario.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "meta/namespace/directory_table.h"
#include "protocol/operations/cluster.h"
#include "protocol/operations/namespace.h"
#include "unit/meta_simulation/client_process.h"
#include "unit/meta_simulation/meta_process.h"
#include "unit/meta_simulation/model_client.h"
#include "unit/meta_simulation/simulated_store.h"

namespace exnode::simulation {
namespace {

constexpr NodeId kNodeCount = World::kMetaNodeCount;
constexpr NodeId kMountHost = get_depot_host(kDepotCount) + 1;
constexpr int kFaultCount = 12;
constexpr Duration kMaxDowntime = 8s;
constexpr Duration kRecoveryTimeout = 60s;

/// Passes requests on, but turns the failures that `bug` ignores into empty answers.
class FaultyWitnesses final : public raft::WitnessProvider {
 public:
  FaultyWitnesses(raft::WitnessProvider& provider, WitnessBug bug)
      : provider_(provider), bug_(bug) {}

  std::vector<DepotId> select_witnesses(ShardId shard, const std::vector<DepotId>& current,
                                        const std::set<DepotId>& excluded) override {
    return provider_.select_witnesses(shard, current, excluded);
  }

  bool is_upgrade_pending() const override { return provider_.is_upgrade_pending(); }
  std::vector<NodeId> list_known_nodes() const override { return provider_.list_known_nodes(); }
  bool is_just_recovered(ShardId shard) const override {
    return provider_.is_just_recovered(shard);
  }

  void send_request(const pb::WitnessRequest& request, Callback callback) override {
    const bool ignores_failure =
        request.record().entry_index() == 0
            ? bug_ == WitnessBug::kIgnoresSilentWitnesses && Clock::now() >= start_time_ + 3s
            : bug_ == WitnessBug::kIgnoresFailedWrites && !request.creates_record();
    provider_.send_request(request, [ignores_failure, callback = std::move(callback)](
                                        const Result<pb::WitnessRecord>& reply) mutable {
      callback(reply || !ignores_failure ? reply : pb::WitnessRecord());
    });
  }

 private:
  raft::WitnessProvider& provider_;
  const WitnessBug bug_;
  const TimePoint start_time_ = Clock::now();
};

class OldDiskScenario final : public raft::SimulatedStores {
 public:
  OldDiskScenario(uint64_t seed, WitnessBug bug)
      : world_(seed, make_raft_options(seed), *this),
        simulator_(world_.get_simulator()),
        // Some runs rise from the last version without witnesses.
        map_(make_cluster_map(1, seed % 4 == 0 ? 3 : op::kFormatVersion)),
        bug_(bug),
        restored_node_(1 + seed % kNodeCount) {}

  ~OldDiskScenario() override {
    world_.shut_down();
    clients_.clear();
    meta_processes_.clear();
    erase_stores();
  }

  RunResult run() {
    simulator_.format_nodes(kNodeCount, {{kRootShard, {1, 2, 3}}});
    simulator_.observe_node = [this](NodeId node) { check_leader(node); };
    for (NodeId node = 1; node <= kNodeCount; ++node)
      world_.start_process(node, rpc::Role::kMeta).is_alive = false;
    for (NodeId host = 1; host <= kMountHost; ++host) start_host(host);
    simulator_.run_until([this] { return !confirmed_names_.empty(); }, kRecoveryTimeout);
    back_up_disk();
    // The rule holds from the rise on, also for a backup from before it.
    simulator_.run_until([this] { return has_every_node_upgraded(); }, kRecoveryTimeout);
    map_.set_format_version(op::kFormatVersion);  // As in the nodes' files `cluster_map`.
    for (int count = 0; count < kFaultCount && !result_.violation; ++count) {
      inject_fault();
      run_for_up_to(world_.draw_percent(50) ? 100ms : 4s);
    }
    if (!result_.violation) check_recovery();
    result_.trace_hash = world_.get_trace_hash();
    return result_;
  }

  std::unique_ptr<raft::StateMachine> open_store(NodeId node, raft::GroupId group) override {
    return nodes_.at(node)->open_replica(group);
  }
  void destroy_store(NodeId node, raft::GroupId group) override {
    nodes_.at(node)->destroy_replica(group);
  }
  raft::WitnessProvider* get_witness_provider(NodeId node) override {
    return &providers_.emplace_back(nodes_.at(node)->get_witness_provider(), bug_);
  }

 private:
  void run_for_up_to(Duration limit) { simulator_.run_for(world_.draw_duration(limit)); }
  bool is_alive(NodeId host) const { return world_.get_process(host).is_alive; }
  void count_event(const std::string& name) { ++result_.event_counts[name]; }

  bool has_every_node_upgraded() const {
    return std::ranges::none_of(nodes_, [](const auto& item) {
      return item.second->get_witness_provider().is_upgrade_pending();
    });
  }

  void start_host(NodeId host) {
    if (host <= kNodeCount) {
      nodes_[host] = &meta_processes_.emplace_back(world_, nullptr, host, map_);
      nodes_[host]->start({}, op::kFormatVersion);
      return simulator_.start_node(host);
    }
    const bool is_mount = host == kMountHost;
    ClientProcess& client =
        clients_.emplace_back(world_, host, is_mount ? rpc::Role::kMount : rpc::Role::kDepot, map_);
    if (is_mount) {
      mount_ = &client;
      client.timer =
          client.runtime.start_periodic_timer(60ms, [this, &client] { create_file(client); });
      return;
    }
    serve_witness_records(client.server, witness_records_[host]);
    pb::DepotHeartbeatRequest heartbeat;
    heartbeat.set_depot(host - get_depot_host(0));
    client.timer =
        client.runtime.start_periodic_timer(op::kDepotHeartbeatInterval, [&client, heartbeat] {
          client.meta->call_async(op::kDepotHeartbeat, kRootShard, heartbeat, {.timeout = 1s},
                                  [](auto) {});
        });
  }

  void create_file(ClientProcess& mount) {
    if (mount.open_call_count >= 2) return;
    ++mount.open_call_count;
    pb::CreateRequest request;
    request.set_directory(kRootInode);
    request.set_name(std::to_string(++name_count_));
    request.set_mode(S_IFREG | 0644);
    mount.meta->call_async(
        op::kCreate, kRootShard, request, {.timeout = 10s},
        [this, &mount, name = request.name()](const Result<pb::MutationReply>& reply) {
          if (!mount.process.is_alive) return;
          --mount.open_call_count;
          spdlog::debug("file {} at [{}]: {}", name,
                        mount.meta->get_seen_position(kRootShard).ShortDebugString(),
                        reply ? "confirmed" : reply.error().message);
          if (reply) {
            confirmed_names_.push_back(name);
            if (!is_alive(1) || !is_alive(2) || !is_alive(3))
              count_event("changes confirmed without a node");
          } else if (reply.error().code == ErrorCode::kCorrupt) {
            // The mount has seen a change that was lost before its confirmation.
            simulator_.schedule({}, [this] { crash_host(kMountHost, {}); });
          }
        });
  }

  /// A node that may answer reads must have every confirmed file.
  void check_leader(NodeId node) {
    if (simulator_.find_driver(node, kRootShard) == nullptr) return;
    const raft::ReplicaDriver& driver = *simulator_.find_driver(node, kRootShard);
    if (result_.violation || driver.get_lease_expiry() <= simulator_.get_node_time(node)) return;
    const raft::Replica& replica = driver.get_replica();
    if (witness_set_ids_.insert(replica.get_log().get_configuration().witnesses().id()).second)
      count_event("witness sets");
    const auto store = nodes_.at(node)->find_snapshot(kRootShard);
    for (size_t& index = checked_name_counts_[{node, replica.get_term()}];
         index < confirmed_names_.size(); ++index) {
      const std::string& name = confirmed_names_[index];
      const meta::EntryBucket bucket(*store, kRootInode,
                                     meta::EntryBucket::hash_name(kRootInode, name));
      if (bucket.find_entry(name) != nullptr) continue;
      result_.violation = fmt::format("P1: node {} serves term {} without the confirmed file {}",
                                      node, replica.get_term(), name);
      return;
    }
  }

  void crash_host(NodeId host, Duration downtime) {
    Process& process = world_.get_process(host);
    if (!std::exchange(process.is_alive, false)) return;
    world_.enter_process(process);
    if (host <= kNodeCount) simulator_.crash_node(host);
    simulator_.schedule(downtime, [this, host, &process] {
      if (&world_.get_process(host) == &process) start_host(host);
    });
  }

  void back_up_disk() {
    copy_store(nodes_.at(restored_node_)->get_store_directory(kRootShard),
               fmt::format("backup{}", backups_.size()));
    backups_.push_back(simulator_.get_nodes().at(restored_node_).disk);
  }

  void restore_disk(size_t backup_index) {
    crash_host(restored_node_, world_.draw_duration(500ms));
    copy_store(fmt::format("backup{}", backup_index),
               nodes_.at(restored_node_)->get_store_directory(kRootShard));
    simulator_.get_nodes().at(restored_node_).disk = backups_[backup_index];
    count_event("restored disks");
  }

  void crash_some_depots() {
    const uint64_t percent = world_.draw_number(4) * 30;
    for (DepotId depot = 1; depot <= kDepotCount; ++depot) {
      if (world_.draw_percent(percent))
        crash_host(get_depot_host(depot), world_.draw_duration(2 * kMaxDowntime));
    }
  }

  /// Makes `host` silent for `duration`, or only unreachable for the metadata nodes.
  void disable_host(NodeId host, Duration duration) {
    const uint64_t choice = world_.draw_number(4);
    if (choice < 2) return crash_host(host, duration);
    if (choice == 2) return world_.pause_process(world_.get_process(host), duration);
    auto& links = simulator_.conditions.cut_links;
    for (NodeId node = 1; node <= kNodeCount; ++node) {
      for (const auto& link : {std::pair(host, node), std::pair(node, host)}) {
        links.insert(link);
        simulator_.schedule(duration, [&links, link] { links.erase(link); });
      }
    }
  }

  /// One node lags. Of the two that have the later changes, one fails and the other is restored.
  void create_old_majority() {
    const NodeId lagging_node = 1 + (restored_node_ + world_.draw_number(2)) % kNodeCount;
    const Duration lag = world_.draw_duration(kMaxDowntime);
    disable_host(lagging_node, lag);
    const Duration backup_delay = world_.draw_duration(lag);
    simulator_.run_for(backup_delay);
    back_up_disk();
    if (world_.draw_percent(50)) crash_some_depots();
    simulator_.run_for((lag - backup_delay) * 99 / 100);
    disable_host(1 + 2 + 3 - lagging_node - restored_node_, world_.draw_duration(2 * kMaxDowntime));
    crash_some_depots();
    restore_disk(backups_.size() - 1);
    run_for_up_to(2 * kMaxDowntime);
  }

  void set_draining(DepotId depot) {
    if (!is_alive(kMountHost)) return;
    pb::SetDepotDrainingRequest request;
    request.set_depot(depot);
    request.set_is_draining(world_.draw_percent(70));
    world_.enter_process(mount_->process);
    mount_->meta->call_async(op::kSetDepotDraining, kRootShard, request,
                             {.timeout = 10s, .user = 0}, [this](const Result<pb::Empty>& reply) {
                               if (reply) count_event("drains");
                             });
  }

  void inject_fault() {
    const uint64_t choice = world_.draw_number(100);
    const NodeId node = 1 + world_.draw_number(kNodeCount);
    const DepotId depot = 1 + world_.draw_number(kDepotCount);
    const Duration duration = world_.draw_duration(kMaxDowntime);
    spdlog::debug("fault {} with node {}, depot {} and {} ms", choice, node, depot, duration / 1ms);
    if (choice < 20) return create_old_majority();
    if (choice < 35) return disable_host(node, duration);
    if (choice < 50) return disable_host(get_depot_host(depot), 2 * duration);
    if (choice < 55) return crash_some_depots();
    if (choice < 65) return set_draining(depot);
    if (choice < 72) return back_up_disk();
    if (choice < 80) return restore_disk(world_.draw_number(backups_.size()));
    if (choice < 83) {
      count_event("lost witness records");
      return witness_records_[get_depot_host(depot)].clear();
    }
    if (choice < 90) {
      for (NodeId host = 1; host <= kMountHost; ++host)
        crash_host(host, world_.draw_duration(duration));
      return;
    }
    raft::SimulatedConditions& conditions = simulator_.conditions;
    conditions.loss_percent = static_cast<int>(world_.draw_number(5));
    conditions.duplicate_percent = static_cast<int>(world_.draw_number(10));
    conditions.straggler_percent = static_cast<int>(world_.draw_number(4));
    conditions.network_delay = world_.draw_duration(30ms);
    conditions.additional_sync_delays[node] = world_.draw_duration(300ms);
  }

  /// Returns whether no answers of the witnesses of `configuration` can allow an election.
  bool lacks_witness_record(const raft::Configuration& configuration) {
    const auto lacks_record = [&](const pb::WitnessSet& set) {
      return std::ranges::any_of(set.members(), [&](DepotId depot) {
        return !witness_records_[get_depot_host(depot)].contains(set.id());
      });
    };
    return !configuration.has_witnesses() || lacks_record(configuration.witnesses()) ||
           lacks_record(configuration.next_witnesses());
  }

  /// Returns whether the runbook calls for an operator. That takes a restored node without its
  /// vote, and a second fault of another node: it reports witnesses that really lack a record, or a
  /// crash during the replacement of its unconfirmed entries has dropped its replica.
  bool needs_operator() {
    const raft::ReplicaDriver* restored = simulator_.find_driver(restored_node_, kRootShard);
    bool has_second_fault = false;
    bool has_lost_vote = restored == nullptr;
    for (NodeId node = 1; node <= kNodeCount; ++node) {
      const raft::ReplicaDriver* driver = simulator_.find_driver(node, kRootShard);
      if (driver == nullptr) {
        has_second_fault |= node != restored_node_;
        continue;
      }
      const raft::Replica& replica = driver->get_replica();
      const raft::Configuration& configuration = replica.get_log().get_configuration();
      has_second_fault |= node != restored_node_ && replica.get_status().witnesses.lacks_quorum() &&
                          lacks_witness_record(configuration);
      has_lost_vote |=
          restored != nullptr && !raft::has_voter(configuration, restored_node_,
                                                  restored->get_replica().get_incarnation());
    }
    return has_second_fault && has_lost_vote;
  }

  void check_recovery() {
    simulator_.conditions = {};
    const size_t earlier_count = confirmed_names_.size();
    const auto has_recovered = [&] {
      return result_.violation || (confirmed_names_.size() > earlier_count + 2 && is_alive(1) &&
                                   is_alive(2) && is_alive(3));
    };
    if (simulator_.run_until(has_recovered, kRecoveryTimeout)) return count_event("recovered runs");
    if (!needs_operator()) result_.violation = "liveness: no change is confirmed after the faults";
  }

  RunResult result_;
  World world_;
  raft::Simulator& simulator_;
  pb::ClusterMap map_;
  const WitnessBug bug_;
  const NodeId restored_node_;  ///< Always the same, so that old disks stay a minority.
  // The objects of dead processes stay until the end, as queued events refer to them.
  std::deque<MetaProcess> meta_processes_;
  std::deque<FaultyWitnesses> providers_;
  std::deque<ClientProcess> clients_;
  std::map<NodeId, MetaProcess*> nodes_;
  ClientProcess* mount_ = nullptr;
  std::map<NodeId, WitnessRecords> witness_records_;  ///< By host.
  std::vector<raft::MemoryLogDevice> backups_;
  uint64_t name_count_ = 0;
  std::vector<std::string> confirmed_names_;
  std::map<std::pair<NodeId, raft::Term>, size_t> checked_name_counts_;
  std::set<uint64_t> witness_set_ids_{0};
};

}  // namespace

RunResult run_old_disk_scenario(uint64_t seed, WitnessBug bug) {
  spdlog::set_pattern(fmt::format("seed {} %M:%S.%e %v", seed));
  return OldDiskScenario(seed, bug).run();
}

}  // namespace exnode::simulation
