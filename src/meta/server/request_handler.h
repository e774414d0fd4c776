#pragma once

#include <prometheus/histogram.h>

#include "meta/recovery/inode_id_guard.h"
#include "meta/recovery/seen_position_table.h"
#include "meta/server/heartbeat_service.h"
#include "meta/server/map_encoder.h"
#include "meta/server/relay_service.h"
#include "proto/cluster.pb.h"

namespace exnode::meta {

/// Serves the methods of client/meta/protocol.h.
class RequestHandler {
 public:
  RequestHandler(NodeId node_id, NodeContext& node, const ReplicaSet& replicas,
                 HeartbeatService& heartbeats, const raft::Host& host, rpc::Server& server,
                 RelayService& relay, SeenPositionTable& seen_positions);

 private:
  Status check_cluster_id(uint64_t cluster_id) const;
  Result<const Registry::Handler*> check_request(const rpc::Identity& peer,
                                                 const pb::MetaRequest& request) const;
  void execute_request(const rpc::Identity& peer, pb::MetaRequest request,
                       rpc::Responder<pb::MetaReply> responder);
  /// Fails with kBusy if `request` would give a disk a new ID while the map may have lost a depot.
  Status check_registration(const pb::MetaRequest& request) const;
  void send_map(rpc::Role role, const pb::GetMapRequest& request,
                rpc::Responder<pb::GetMapReply> responder);
  pb::NodeStatus get_node_status() const;

  NodeId node_id_;
  NodeContext& node_;
  const ReplicaSet& replicas_;
  const raft::Host& host_;
  SeenPositionTable& seen_positions_;
  InodeIdGuard inode_id_guard_;
  absl::flat_hash_map<uint32_t, prometheus::Histogram*> latency_histograms_;  // By operation.
  /// The node started with depots in its map, and none has renewed with shard 0 here since. Such a
  /// renewal would reveal a rollback.
  std::atomic<bool> is_map_unconfirmed_ = false;
  MapEncoder map_encoder_;
};

}  // namespace exnode::meta
