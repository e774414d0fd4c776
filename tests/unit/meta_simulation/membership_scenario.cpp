#include "unit/meta_simulation/membership_scenario.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "meta/cluster/shard_placement.h"
#include "meta/namespace/directory_table.h"
#include "protocol/operations/cluster.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/namespace.h"
#include "unit/meta_simulation/client_process.h"
#include "unit/meta_simulation/meta_process.h"
#include "unit/meta_simulation/model_client.h"
#include "unit/meta_simulation/simulated_store.h"

namespace exnode::simulation {
namespace {

constexpr NodeId kMountHost = get_depot_host(kDepotCount) + 1;
constexpr std::array<NodeId, 5> kNodes{1, 2, 3, kMountHost + 1, kMountHost + 2};
constexpr NodeId kRestoredNode = 1;  ///< Always the same, so that old disks stay a minority.
constexpr ShardId kMaxShardCount = 4;
constexpr int kStepCount = 10;
constexpr Duration kMaxDowntime = 6s;
constexpr Duration kRecoveryTimeout = 120s;

pb::MetaNodeInfo make_node(NodeId id) {
  pb::MetaNodeInfo node;
  node.set_id(id);
  node.set_name(fmt::format("meta{}", id));
  node.set_address(fmt::format("{}:1", id));
  return node;
}

class MembershipScenario final : public raft::SimulatedStores {
 public:
  MembershipScenario(uint64_t seed, MembershipBug bug)
      : world_(seed, make_raft_options(seed), *this),
        simulator_(world_.get_simulator()),
        bug_(bug),
        first_node_count_(seed % 3 == 0 ? 1 : 3),
        map_(make_cluster_map(1, bug == MembershipBug::kUntrackedGroups ? 4 : op::kFormatVersion)) {
    map_.clear_meta_nodes();
    map_.mutable_shards(0)->mutable_nodes()->Truncate(static_cast<int>(first_node_count_));
    for (const NodeId node : map_.shards(0).nodes()) *map_.add_meta_nodes() = make_node(node);
  }

  ~MembershipScenario() override {
    world_.shut_down();
    clients_.clear();
    meta_processes_.clear();
    erase_stores();
  }

  RunResult run() {
    simulator_.format_nodes(first_node_count_, {{kRootShard, list_target_nodes(kRootShard)}});
    simulator_.observe_node = [this](NodeId node) { check_node(node); };
    for (const NodeId node : kNodes) {
      simulator_.get_nodes().try_emplace(node);
      world_.start_process(node, rpc::Role::kMeta).is_alive = false;
      stored_maps_[node] = map_;
    }
    for (NodeId host = 1; host <= kNodes.back(); ++host) start_host(host);
    simulator_.run_for(3s);
    back_up_disk();
    for (NodeId node = first_node_count_ + 1; node <= 3; ++node) add_node(node);
    wait_for_placement();
    for (int count = 0; count < kStepCount && !result_.violation; ++count) {
      take_random_step();
      simulator_.run_for(world_.draw_duration(world_.draw_percent(50) ? 300ms : 3s));
    }
    simulator_.conditions = {};
    wait_for_placement();
    check_recovery();
    result_.trace_hash = world_.get_trace_hash();
    return result_;
  }

  std::unique_ptr<raft::StateMachine> open_store(NodeId node, raft::GroupId group) override {
    return nodes_.at(node)->open_replica(group);
  }
  void destroy_store(NodeId node, raft::GroupId group) override {
    nodes_.at(node)->destroy_replica(group);
  }
  bool may_mismatch_log() const override { return true; }
  raft::WitnessProvider* get_witness_provider(NodeId node) override {
    return &nodes_.at(node)->get_witness_provider();
  }

 private:
  struct Backup {
    raft::MemoryLogDevice disk;
    pb::ClusterMap map;
  };

  bool is_alive(NodeId host) const { return world_.get_process(host).is_alive; }
  NodeId draw_node() { return kNodes.at(world_.draw_number(kNodes.size())); }
  std::vector<NodeId> list_target_nodes(ShardId shard) const {
    return meta::list_target_nodes(*meta::find_shard(map_, shard));
  }
  bool is_listed(NodeId node) const {
    return std::ranges::count(map_.meta_nodes(), node, &pb::MetaNodeInfo::id) != 0;
  }
  void report_violation(std::string description) {
    if (!result_.violation) result_.violation = std::move(description);
  }
  void wait_until(const std::function<bool()>& condition, Duration timeout, const char* subject) {
    if (!simulator_.run_until([&] { return result_.violation || condition(); }, timeout))
      report_violation(fmt::format("liveness: {}; map: {}", subject, map_.ShortDebugString()));
  }

  void start_host(NodeId host) {
    if (simulator_.get_nodes().contains(host)) return start_node(host);
    const bool is_mount = host == kMountHost;
    ClientProcess& client =
        clients_.emplace_back(world_, host, is_mount ? rpc::Role::kMount : rpc::Role::kDepot, map_);
    if (is_mount) {
      mount_ = &client;
      client.timer =
          client.runtime.start_periodic_timer(100ms, [this, &client] { create_file(client); });
      return;
    }
    serve_witness_records(client.server, witness_records_[host]);
    pb::DepotHeartbeatRequest heartbeat;
    heartbeat.set_depot(host - get_depot_host(0));
    pb::RenewLeasesRequest renewal;  // Shard 0 needs one before any replica is deleted.
    renewal.set_depot(heartbeat.depot());
    renewal.set_cluster_id(map_.cluster_id());
    client.timer = client.runtime.start_periodic_timer(1s, [&client, heartbeat, renewal] {
      const client::CallOptions options{.timeout = 1s};
      client.meta->call_async(op::kDepotHeartbeat, kRootShard, heartbeat, options, [](auto) {});
      client.meta->call_async(op::kRenewLeases, kRootShard, renewal, options, [](auto) {});
    });
  }

  void start_node(NodeId node) {
    MetaProcess& process = meta_processes_.emplace_back(world_, nullptr, node, stored_maps_[node]);
    nodes_[node] = &process;
    world_.get_process(node).name = make_node(node).name();
    if (bug_ != MembershipBug::kForgottenNodes) {
      const auto& saved_nodes = saved_maps_[node].meta_nodes();
      process.get_witness_provider().set_start_state({saved_nodes.begin(), saved_nodes.end()}, {});
    }
    std::vector<std::string> addresses;
    for (const pb::MetaNodeInfo& peer : map_.meta_nodes()) addresses.push_back(peer.address());
    process.start(addresses, map_.format_version());
    simulator_.start_node(node);
    process.start_membership_follower();
  }

  void crash_node(NodeId node, Duration downtime) {
    Process& process = world_.get_process(node);
    if (!std::exchange(process.is_alive, false)) return;
    world_.enter_process(process);
    stored_maps_[node] = nodes_.at(node)->get_cluster()->get_map();
    if (stored_maps_[node].version() > saved_maps_[node].version())
      saved_maps_[node] = stored_maps_[node];
    simulator_.crash_node(node);
    simulator_.schedule(downtime, [this, node] { start_node(node); });
  }

  void disable_node(NodeId node) {
    const Duration duration = world_.draw_duration(kMaxDowntime);
    if (world_.draw_percent(40)) return crash_node(node, duration);
    if (is_alive(node)) world_.pause_process(world_.get_process(node), duration);
  }

  /// Creates a shard's directory if it has none, and otherwise a file in it.
  void create_file(ClientProcess& mount) {
    const ShardId shard = world_.draw_number(mount.meta->get_cluster()->get_shard_count());
    if (mount.open_call_count >= 4) return;
    ++mount.open_call_count;
    const bool is_directory = !directories_.contains(shard);
    pb::CreateRequest request;
    request.set_directory(is_directory ? kRootInode : directories_.at(shard));
    request.set_name(std::to_string(++name_count_));
    request.set_mode((is_directory ? S_IFDIR : S_IFREG) | 0755);
    request.set_target_shard(shard);
    mount.meta->call_async(op::kCreate, get_shard(request.directory()), request, {.timeout = 10s},
                           [this, &mount, request](const Result<pb::MutationReply>& reply) {
                             --mount.open_call_count;
                             if (reply) return record_file(request, reply->inode());
                             // The mount has seen a change that was lost before its confirmation.
                             if (reply.error().code == ErrorCode::kCorrupt) restart_mount(mount);
                           });
  }

  void record_file(const pb::CreateRequest& request, const pb::Inode& inode) {
    confirmed_files_[get_shard(request.directory())].emplace_back(request.directory(),
                                                                  request.name());
    if (S_ISDIR(inode.mode())) directories_.try_emplace(get_shard(inode.id()), inode.id());
  }

  void restart_mount(ClientProcess& mount) {
    may_keep_replicas_ = true;
    simulator_.schedule({}, [this, &mount] {
      if (std::exchange(mount.process.is_alive, false)) start_host(kMountHost);
    });
  }

  template <typename Request>
  void send_command(const op::Operation<Request, pb::Empty>& operation, const Request& request) {
    spdlog::debug("{} {}", operation.name, request.ShortDebugString());
    world_.enter_process(mount_->process);
    mount_->meta->call_async(operation, kRootShard, request, {.timeout = 10s, .user = 0},
                             [this, name = operation.name](const Result<pb::Empty>& reply) {
                               if (reply) ++result_.event_counts[name];
                             });
    last_command_deadline_ = simulator_.get_time() + 10s;
  }

  void add_node(NodeId node) {
    pb::AddMetaNodeRequest request;
    *request.mutable_node() = make_node(node);
    send_command(op::kAddMetaNode, request);
  }

  void remove_node(NodeId node) {
    pb::RemoveMetaNodeRequest request;
    request.set_node(node);
    send_command(op::kRemoveMetaNode, request);
  }

  /// Adds a node, and often removes it again as soon as it votes.
  void add_and_remove_node(NodeId node) {
    add_node(node);
    const auto has_vote = [&] {
      const raft::ReplicaDriver* driver = simulator_.find_driver(node, kRootShard);
      return driver != nullptr && driver->get_replica().is_own_voter();
    };
    if (simulator_.run_until(has_vote, 2s) && world_.draw_percent(40)) remove_node(node);
  }

  /// Adds a shard, and often disables and removes its founder.
  void add_shard() {
    const ShardId shard = map_.target_shard_count();
    if (shard == kMaxShardCount) return;
    pb::SetShardCountRequest request;
    request.set_shard_count(shard + 1);
    send_command(op::kSetShardCount, request);
    const auto is_founded = [&] { return map_.is_new_shard_bootstrapped(); };
    if (!simulator_.run_until(is_founded, 3s) || world_.draw_percent(25)) return;
    const NodeId founder = map_.new_shard().nodes(0);
    if (founder == kRestoredNode) back_up_disk();
    disable_node(founder);
    remove_node(founder);
  }

  std::filesystem::path get_backup_directory(size_t index, ShardId shard) const {
    return fmt::format("backup{}/{}", index, shard);
  }

  void back_up_disk() {
    const MetaProcess& node = *nodes_.at(kRestoredNode);
    for (ShardId shard = 0; shard < kMaxShardCount; ++shard)
      copy_store(node.get_store_directory(shard), get_backup_directory(backups_.size(), shard));
    backups_.push_back(
        {simulator_.get_nodes().at(kRestoredNode).disk, node.get_cluster()->get_map()});
  }

  /// All nodes lose power, and the restored one starts first. The groups have all their voters by
  /// then, as the loss of one of two would need an operator.
  void restore_disk(size_t index) {
    wait_for_placement();
    for (const NodeId node : kNodes)
      crash_node(node, node == kRestoredNode ? 1ms : world_.draw_duration(2 * kMaxDowntime));
    for (ShardId shard = 0; shard < kMaxShardCount; ++shard) {
      copy_store(get_backup_directory(index, shard),
                 nodes_.at(kRestoredNode)->get_store_directory(shard));
    }
    simulator_.get_nodes().at(kRestoredNode).disk = backups_[index].disk;
    stored_maps_[kRestoredNode] = backups_[index].map;
    ++result_.event_counts["restored disks"];
    wait_for_placement();
  }

  void take_random_step() {
    const uint64_t choice = world_.draw_number(100);
    const NodeId node = draw_node();
    spdlog::debug("step {} with node {}", choice, node);
    if (choice < 30) return add_and_remove_node(node);
    if (choice < 45) return remove_node(node);
    if (choice < 65) return add_shard();
    if (choice < 80) return disable_node(node);
    if (choice < 85) return back_up_disk();
    if (choice < 93) return restore_disk(world_.draw_number(backups_.size()));
    simulator_.conditions.loss_percent = static_cast<int>(world_.draw_number(3));
    simulator_.conditions.duplicate_percent = static_cast<int>(world_.draw_number(10));
    simulator_.conditions.network_delay = world_.draw_duration(20ms);
  }

  /// Returns null unless `node` may answer reads of `shard`.
  const raft::Replica* find_serving_replica(NodeId node, ShardId shard) {
    const raft::ReplicaDriver* driver = simulator_.find_driver(node, shard);
    const bool is_serving = driver != nullptr && nodes_.at(node)->is_serving(shard) &&
                            driver->get_lease_expiry() > simulator_.get_node_time(node);
    return is_serving ? &driver->get_replica() : nullptr;
  }

  void check_node(NodeId node) {
    if (const auto cluster = nodes_.at(node)->get_cluster();
        cluster->get_map().version() > map_.version()) {
      const pb::ClusterMap previous = std::exchange(map_, cluster->get_map());
      for (const pb::MetaNodeInfo& listed : previous.meta_nodes()) {
        if (!is_listed(listed.id())) check_departed_node(listed.id());
      }
    }
    for (ShardId shard = 0; shard < kMaxShardCount; ++shard) {
      if (const raft::Replica* replica = find_serving_replica(node, shard))
        check_leader(node, shard, *replica);
    }
  }

  void check_departed_node(NodeId departed) {
    ++result_.event_counts["departed nodes"];
    for (const NodeId node : kNodes) {
      for (ShardId shard = 0; shard < kMaxShardCount; ++shard) {
        const raft::Replica* replica = find_serving_replica(node, shard);
        const pb::RaftMember* member =
            replica ? raft::find_member(replica->get_log().get_configuration(), departed) : nullptr;
        if (member != nullptr && raft::is_voter(*member))
          report_violation(fmt::format("CN4: the map lacks voter {} of shard {}", departed, shard));
      }
    }
  }

  void check_leader(NodeId node, ShardId shard, const raft::Replica& replica) {
    const uint64_t bootstrap_id = replica.get_log().get_configuration().bootstrap_id();
    if (bootstrap_ids_.try_emplace(shard, bootstrap_id).first->second != bootstrap_id)
      return report_violation(fmt::format("CN1: two groups have served shard {}", shard));
    const auto store = nodes_.at(node)->find_snapshot(shard);
    for (size_t& index = checked_file_counts_[{node, shard, replica.get_term()}];
         index < confirmed_files_[shard].size(); ++index) {
      const auto& [directory, name] = confirmed_files_[shard][index];
      const meta::EntryBucket bucket(*store, directory,
                                     meta::EntryBucket::hash_name(directory, name));
      if (bucket.find_entry(name) != nullptr) continue;
      report_violation(fmt::format("P1: node {} serves shard {} without the confirmed file {}",
                                   node, shard, name));
    }
  }

  /// Returns whether the nodes that the map names, and no others, have replicas and vote.
  bool is_in_place(const pb::ShardInfo& shard) {
    if (shard.joining_node() != 0 || !shard.cancelled_nodes().empty() || shard.nodes_size() != 3)
      return false;
    return std::ranges::all_of(kNodes, [&](NodeId node) {
      const raft::ReplicaDriver* driver = simulator_.find_driver(node, shard.id());
      if (!meta::is_assigned(shard, node)) return driver == nullptr || may_keep_replicas_;
      return driver != nullptr && driver->get_replica().is_own_voter() &&
             driver->get_replica().get_leader() != 0 &&
             std::ranges::count_if(driver->get_replica().get_log().get_configuration().members(),
                                   raft::is_voter) == 3;
    });
  }

  void wait_for_placement() {
    const auto has_ended = [&] {
      return simulator_.get_time() >= last_command_deadline_ && !map_.has_new_shard() &&
             std::ranges::all_of(kNodes,
                                 [&](NodeId node) { return simulator_.is_responsive(node); }) &&
             std::ranges::none_of(map_.meta_nodes(), &pb::MetaNodeInfo::is_draining) &&
             std::ranges::all_of(map_.shards(),
                                 [&](const auto& shard) { return is_in_place(shard); });
    };
    wait_until(has_ended, kRecoveryTimeout, "the replicas do not reach their nodes");
  }

  void check_recovery() {
    auto earlier_files = confirmed_files_;
    const auto has_new_files = [&](const pb::ShardInfo& shard) {
      return confirmed_files_[shard.id()].size() > earlier_files[shard.id()].size();
    };
    wait_until([&] { return std::ranges::all_of(map_.shards(), has_new_files); }, kRecoveryTimeout,
               "a shard confirms no change after the faults");
    mount_->timer.cancel();
    for (ShardId shard = 0; shard < directories_.size(); ++shard) compare_replicas(shard);
  }

  void compare_replicas(ShardId shard) {
    const auto count_values = [&](const auto& get_value) {
      std::set<uint64_t> values;
      for (const NodeId node : list_target_nodes(shard)) values.insert(get_value(*nodes_.at(node)));
      return values.size();
    };
    const auto get_index = [&](const MetaProcess& node) {
      const auto snapshot = node.find_snapshot(shard);
      return snapshot ? snapshot->get_index() : 0;
    };
    const auto get_digest = [&](const MetaProcess& node) {
      return get_store_digest(node.get_store_directory(shard));
    };
    wait_until([&] { return count_values(get_index) == 1; }, kRecoveryTimeout,
               "the replicas reach no common index");
    if (!result_.violation && count_values(get_digest) != 1)
      report_violation(fmt::format("the replicas of shard {} differ at one index", shard));
  }

  RunResult result_;
  World world_;
  raft::Simulator& simulator_;
  const MembershipBug bug_;
  const NodeId first_node_count_;
  pb::ClusterMap map_;                            ///< The newest that any node has had.
  std::map<NodeId, pb::ClusterMap> stored_maps_;  ///< In the nodes' data_dir.
  std::map<NodeId, pb::ClusterMap> saved_maps_;   ///< Outside it; see meta::save_nodes().
  // The objects of dead processes stay until the end, as queued events refer to them.
  std::deque<MetaProcess> meta_processes_;
  std::deque<ClientProcess> clients_;
  std::map<NodeId, MetaProcess*> nodes_;
  ClientProcess* mount_ = nullptr;
  TimePoint last_command_deadline_;
  /// A mount has marked a shard as rolled back, which stops the deletion of replicas.
  bool may_keep_replicas_ = false;
  std::map<NodeId, WitnessRecords> witness_records_;  ///< By host.
  std::vector<Backup> backups_;
  uint64_t name_count_ = 0;
  std::map<ShardId, InodeId> directories_;
  std::map<ShardId, std::vector<std::pair<InodeId, std::string>>> confirmed_files_;
  std::map<ShardId, uint64_t> bootstrap_ids_;
  std::map<std::tuple<NodeId, ShardId, raft::Term>, size_t> checked_file_counts_;
};

}  // namespace

RunResult run_membership_scenario(uint64_t seed, MembershipBug bug) {
  spdlog::set_pattern(fmt::format("seed {} %M:%S.%e %v", seed));
  return MembershipScenario(seed, bug).run();
}

}  // namespace exnode::simulation
