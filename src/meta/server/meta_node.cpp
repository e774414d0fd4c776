#include "meta/server/meta_node.h"

#include <spdlog/spdlog.h>

#include "client/meta/remote_meta_client.h"
#include "common/data_directory.h"
#include "meta/backup/outdated_marker.h"
#include "meta/cluster/meta_node_monitor.h"
#include "meta/cluster/module.h"
#include "meta/cluster/shard_placement.h"
#include "meta/recovery/depot_witnesses.h"
#include "meta/recovery/namespace_repairer.h"
#include "meta/recovery/saved_nodes.h"
#include "meta/recovery/shard_recovery.h"
#include "meta/server/file_system_modules.h"
#include "meta/server/map_file.h"
#include "meta/server/map_follower.h"
#include "meta/server/peer_filter.h"
#include "meta/server/request_handler.h"
#include "meta/server/store_scrubber.h"

namespace exnode::meta {
namespace {

constexpr Duration kNodeTickInterval = 50ms;
/// Adds to the wait for a silent mount's cache leases.
constexpr Duration kReplicaTickInterval = 10ms;
constexpr size_t kRaftThreadCount = 2;
constexpr size_t kDepotThreadCount = 2;

/// A burst of requests from many clients makes a node slow too. A handover would move that load to
/// a peer and add to it, as each client must then lease its cache again.
Duration compute_handover_delay(size_t session_count) {
  constexpr int64_t kUncountedSessionCount = 32;
  constexpr Duration kDelayPerSession = 200ms;
  constexpr Duration kMaxDelay = 30s;
  const int64_t counted = static_cast<int64_t>(session_count) - kUncountedSessionCount;
  return std::clamp<Duration>(counted * kDelayPerSession, 0s, kMaxDelay);
}

size_t get_thread_count() { return std::clamp(std::thread::hardware_concurrency() / 2, 2U, 8U); }

Result<std::optional<pb::ClusterMap>> load_own_map(const MetaConfig& config) {
  return load_map_file(config.data_dir / kMapFileName, config.node_id);
}

std::vector<ShardId> list_assigned_shards(const pb::ClusterMap& map, NodeId node) {
  std::vector<ShardId> shards;
  for (const pb::ShardInfo& shard : map.shards()) {
    if (is_assigned(shard, node)) shards.push_back(shard.id());
  }
  return shards;
}

class MetaNode final : public Daemon {
 public:
  MetaNode(const MetaConfig& config, rpc::Credentials credentials, Registry registry,
           FileDescriptor directory_lock)
      : config_(config),
        credentials_(std::move(credentials)),
        directory_lock_(std::move(directory_lock)),
        context_{std::move(registry), WorkerPool(get_thread_count())},
        witness_(std::make_shared<SettingsWitness>(config.credentials_dir, config.node_id)),
        runtime_(get_thread_count(), "meta-io"),
        raft_runtime_(kRaftThreadCount, "raft-io"),
        depot_runtime_(kDepotThreadCount, "depot-io"),
        reply_runtime_(1, "heartbeats"),
        server_(runtime_, credentials_,
                {.is_revoked =
                     [maps = context_.maps, witness = witness_](const rpc::Identity& peer) {
                       const auto cluster = maps->get_view();
                       return cluster && witness->is_revoked(cluster->get_map(), peer);
                     },
                 .control_runtime = &raft_runtime_,
                 .depot_runtime = &depot_runtime_}),
        replicas_(context_, config.data_dir / kShardsDirectory, config.cache_bytes),
        scrubber_(std::in_place, replicas_),
        address_changes_(config),
        peer_filter_(config.node_id, credentials_.get_identity().name, *context_.maps,
                     address_changes_),
        seen_position_table_(*context_.maps, replicas_),
        heartbeats_(*context_.maps, replicas_, reply_runtime_),
        relay_(*context_.maps, server_, runtime_, credentials_) {
    if (config.min_packed_file_count != 0)
      context_.min_packed_file_count = config.min_packed_file_count;
    register_sessions(context_.registry);
    register_cluster(context_.registry);
    context_.announce_leadership = [this](ShardId shard, uint64_t term) {
      heartbeats_.announce_leadership(shard, term);
    };
    context_.find_depot_report_time =
        std::bind_front(&SeenPositionTable::find_report_time, &seen_position_table_);
    context_.record_outdated_backup = [this](ShardId shard, uint64_t index, const Reader& store) {
      return save_outdated_marker(config_, context_.maps->get_cluster_id(), shard, index, store);
    };
  }

  ~MetaNode() override {
    repairer_.reset();
    map_follower_.reset();
    if (host_) host_->stop();  // Transfers leadership, so the server must still run.
    server_.stop();
    timer_.cancel();
    replica_timer_.cancel();
    reply_runtime_.stop();
    heartbeat_timer_.cancel();
    scrubber_.reset();
    context_.workers.join();
    context_.monitor_workers.join();
    client_.reset();
    host_.reset();
    raft_runtime_.stop();
    depot_runtime_.stop();
    runtime_.stop();
    replicas_.close_replicas();
  }

  Status start(std::vector<ShardId> recovered_shards) {
    runtime_.enable_polling();
    raft_runtime_.enable_polling();
    TRY(load_state(std::move(recovered_shards)));
    client_ =
        client::create_meta_client(list_seed_addresses(), runtime_, credentials_, context_.maps);
    context_.client = client_.get();
    context_.runtime = &runtime_;
    const std::string& advertised_address =
        config_.advertised_address.empty() ? config_.listen_address : config_.advertised_address;
    raft::HostOptions options{
        .node_id = config_.node_id,
        .advertised_address = advertised_address,
        .directory = config_.data_dir / kRaftDirectory,
        .pacing_state_file = config_.pacing_state_file,
        .prepare_envelope = std::bind_front(&PeerFilter::prepare_envelope, &peer_filter_),
        .admit_envelope = std::bind_front(&PeerFilter::admit_envelope, &peer_filter_),
        .find_seen_entry =
            std::bind_front(&SeenPositionTable::find_seen_entry, &seen_position_table_),
        .get_handover_delay =
            [this] { return compute_handover_delay(heartbeats_.get_session_count()); },
        .witness_provider = &depot_witnesses_};
    options.channel_options.is_control_channel = true;
    host_ =
        TRY(raft::Host::open(std::move(options), replicas_, server_, raft_runtime_, credentials_));
    request_handler_.emplace(config_.node_id, context_, replicas_, heartbeats_, *host_, server_,
                             relay_, seen_position_table_);
    timer_ = depot_runtime_.start_periodic_timer(kNodeTickInterval,
                                                 [this] { context_.active_clock.get_time(); });
    replica_timer_ =
        runtime_.start_periodic_timer(kReplicaTickInterval, [this] { replicas_.tick(); });
    reply_timer_ =
        reply_runtime_.start_periodic_timer(kReplicaTickInterval, [this] { heartbeats_.tick(); });
    TRY(server_.listen(config_.listen_address));
    heartbeat_timer_ = runtime_.start_periodic_timer(MetaNodeMonitor::kHeartbeatInterval, [this] {
      replicas_.publish_memory_usage();
      pb::MetaNodeHeartbeatRequest request;
      request.set_node(config_.node_id);
      request.set_format_version(op::kFormatVersion);
      const std::vector<ShardId> corrupt_shards = scrubber_->list_corrupt_shards();
      for (const ShardId shard : host_->list_groups()) {
        const auto group = host_->find_group(shard);
        if (!group) continue;
        const raft::GroupStatus status = group->get_status();
        if (replicas_.is_fenced(shard, status)) request.add_fenced_shards(shard);
        if (status.has_corrupt_store || std::ranges::count(corrupt_shards, shard) != 0)
          request.add_corrupt_shards(shard);
        if (status.is_node_slow) request.set_is_slow(true);
        depot_witnesses_.log_wait(shard, status);
      }
      client_->call_async(op::kMetaNodeHeartbeat, kRootShard, request,
                          {.timeout = MetaNodeMonitor::kHeartbeatInterval}, [](auto) {});
    });
    map_follower_.emplace(config_.node_id, config_.data_dir, context_, *host_, replicas_, *witness_,
                          seen_position_table_, address_changes_, credentials_);
    repairer_.emplace(*client_, replicas_);
    spdlog::info("metadata node {} listens on {}", config_.node_id, server_.get_address());
    return {};
  }

 private:
  std::vector<std::string> list_seed_addresses() const {
    std::vector<std::string> addresses = config_.meta_addresses;
    const auto view = context_.maps->get_view();
    if (!view) return addresses;
    for (const pb::MetaNodeInfo& node : view->get_map().meta_nodes()) {
      std::string address = address_changes_.get_address(node);
      if (address != node.address()) addresses.push_back(std::move(address));
    }
    return addresses;
  }

  Status load_state(std::vector<ShardId> recovered_shards) {
    TRY(address_changes_.load_file());
    std::optional<pb::ClusterMap> map = TRY(load_own_map(config_));
    depot_witnesses_.set_start_state(
        load_saved_nodes(config_.credentials_dir, config_.node_id, map.value_or(pb::ClusterMap())),
        std::move(recovered_shards));
    std::vector<ShardId> shards;
    if (map) {
      shards = list_assigned_shards(*map, config_.node_id);
      context_.maps->offer_map(std::move(*map));
    }
    return replicas_.preload_stores(shards);
  }

  const MetaConfig config_;
  const rpc::Credentials credentials_;
  const FileDescriptor directory_lock_;
  NodeContext context_;
  const std::shared_ptr<SettingsWitness> witness_;
  rpc::Runtime runtime_;
  // Clients' traffic cannot occupy these, so an overload causes no election and no down depot.
  rpc::Runtime raft_runtime_;
  rpc::Runtime depot_runtime_;
  rpc::Runtime reply_runtime_;  ///< Answers held heartbeats, so that no request waits for them.
  rpc::Server server_;
  ReplicaSet replicas_;
  std::optional<StoreScrubber> scrubber_;
  AddressChanges address_changes_;
  PeerFilter peer_filter_;
  SeenPositionTable seen_position_table_;
  DepotWitnesses depot_witnesses_{*context_.maps, raft_runtime_, credentials_};
  HeartbeatService heartbeats_;
  RelayService relay_;
  std::unique_ptr<client::MetaClient> client_;
  std::unique_ptr<raft::Host> host_;
  std::optional<RequestHandler> request_handler_;
  rpc::Timer timer_;
  rpc::Timer replica_timer_;
  rpc::Timer reply_timer_;
  rpc::Timer heartbeat_timer_;
  std::optional<MapFollower> map_follower_;
  std::optional<NamespaceRepairer> repairer_;
};

}  // namespace

Status format_meta_node(const MetaConfig& config, const pb::ClusterMap& initial_map) {
  const pb::ClusterMap map = TRY(complete_initial_map(initial_map));
  raft::AddressBook peers;
  for (const pb::MetaNodeInfo& node : map.meta_nodes()) peers[node.id()] = node.address();
  if (!peers.contains(config.node_id)) {
    return make_error(ErrorCode::kInvalidArgument, "node_id {} is not among the founding nodes",
                      config.node_id);
  }
  std::map<raft::GroupId, std::vector<NodeId>> groups;
  for (const pb::ShardInfo& shard : map.shards()) {
    if (is_assigned(shard, config.node_id)) groups[shard.id()] = list_target_nodes(shard);
  }
  const FileDescriptor directory_lock = TRY(lock_data_directory(config.data_dir));
  TRY(raft::Host::bootstrap(config.data_dir / kRaftDirectory, config.node_id, peers, groups));
  return save_map_file(config.data_dir / kMapFileName, config.node_id, map);
}

Result<std::unique_ptr<Daemon>> start_meta_node(const MetaConfig& config) {
  return start_meta_node(config, make_file_system_modules());
}

Result<std::unique_ptr<Daemon>> start_meta_node(const MetaConfig& config, Registry registry) {
  rpc::Credentials credentials = TRY(rpc::Credentials::load(config.credentials_dir));
  if (credentials.get_identity().role != rpc::Role::kMeta) {
    return make_error(ErrorCode::kInvalidArgument, "the certificate in {} has role {}, not meta",
                      config.credentials_dir.string(),
                      rpc::get_role_name(credentials.get_identity().role));
  }
  FileDescriptor directory_lock = TRY(lock_data_directory(config.data_dir));
  std::vector<ShardId> recovered_shards = TRY(complete_forced_recovery(config, credentials));
  auto node = std::make_unique<MetaNode>(config, std::move(credentials), std::move(registry),
                                         std::move(directory_lock));
  TRY(node->start(std::move(recovered_shards)));
  return node;
}

}  // namespace exnode::meta
