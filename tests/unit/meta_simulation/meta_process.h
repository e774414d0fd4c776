#pragma once

#include "meta/recovery/depot_witnesses.h"
#include "meta/server/request_handler.h"
#include "unit/meta_simulation/fiber.h"
#include "unit/meta_simulation/oracle.h"
#include "unit/meta_simulation/world.h"

namespace exnode::simulation {

/// The real parts of a metadata node, wired as in meta_node.cpp, above the simulator's Raft engine.
class MetaProcess {
 public:
  /// `oracle` may be null.
  MetaProcess(World& world, Oracle* oracle, NodeId node, const pb::ClusterMap& map);
  ~MetaProcess();

  /// Starts the node's own client and timers; all metadata hosts must have a process by then.
  void start(const std::vector<std::string>& meta_addresses, uint32_t format_version);
  std::unique_ptr<raft::StateMachine> open_replica(ShardId shard);
  /// Makes the node follow the map's changes of membership. Call it once its Raft engine runs.
  void start_membership_follower();
  /// Leaves the durable state of the store, as the removal from the log may not be durable yet.
  void close_replica(ShardId shard);
  void destroy_replica(ShardId shard);
  bool is_serving(ShardId shard) const { return replicas_.find_leader(shard) != nullptr; }
  std::shared_ptr<const ClusterView> get_cluster() const { return context_.maps->get_view(); }
  void set_min_packed_file_count(size_t count) { context_.min_packed_file_count = count; }
  meta::DepotWitnesses& get_witness_provider() { return depot_witnesses_; }
  std::shared_ptr<const meta::StoreSnapshot> find_snapshot(ShardId shard) const {
    return replicas_.find_snapshot(shard);
  }
  std::filesystem::path get_store_directory(ShardId shard) const {
    return directory_ / std::to_string(shard);
  }

 private:
  World& world_;
  Oracle* oracle_;
  Process& process_;
  const std::filesystem::path directory_;
  meta::NodeContext context_;
  rpc::Runtime runtime_;
  rpc::Server server_;
  meta::ReplicaSet replicas_;
  meta::HeartbeatService heartbeats_;
  std::unique_ptr<raft::Host> host_;
  meta::RelayService relay_;
  meta::SeenPositionTable seen_positions_{*context_.maps, replicas_};
  meta::DepotWitnesses depot_witnesses_{*context_.maps, runtime_, process_.credentials};
  meta::RequestHandler request_handler_;
  std::unique_ptr<client::MetaClient> client_;
  rpc::Timer timer_;
  rpc::Timer heartbeat_timer_;
  std::optional<Fiber> follower_;
};

}  // namespace exnode::simulation
