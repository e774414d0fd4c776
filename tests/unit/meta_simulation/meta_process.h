#pragma once

#include "meta/server/request_handler.h"
#include "unit/meta_simulation/oracle.h"
#include "unit/meta_simulation/world.h"

namespace exnode::simulation {

/// The real parts of a metadata node, wired as in meta_node.cpp, above the simulator's Raft engine.
class MetaProcess {
 public:
  MetaProcess(World& world, Oracle& oracle, NodeId node, const pb::ClusterMap& map);
  ~MetaProcess();

  /// Starts the node's own client and timers; all metadata hosts must have a process by then.
  void start(const std::vector<std::string>& meta_addresses, uint32_t format_version);
  std::unique_ptr<raft::StateMachine> open_replica(ShardId shard);

 private:
  World& world_;
  Oracle& oracle_;
  Process& process_;
  const std::filesystem::path directory_;
  meta::NodeContext context_;
  rpc::Runtime runtime_;
  rpc::Server server_;
  meta::ReplicaSet replicas_;
  meta::HeartbeatService heartbeats_;
  std::unique_ptr<raft::Host> host_;
  meta::RelayService relay_;
  meta::WitnessTable witnesses_{*context_.maps, replicas_};
  meta::RequestHandler request_handler_;
  std::unique_ptr<client::MetaClient> client_;
  rpc::Timer timer_;
  rpc::Timer heartbeat_timer_;
};

}  // namespace exnode::simulation
