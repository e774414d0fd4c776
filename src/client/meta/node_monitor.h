#pragma once

#include "client/meta/node_link.h"

namespace exnode::client {

struct Route {
  std::shared_ptr<NodeLink> node;  ///< Null if no leader is known.
  uint64_t term = 0;
  std::shared_ptr<rpc::Channel> relay;
  uint32_t incarnation = 0;  ///< See meta_protocol::get_incarnation.

  bool operator==(const Route&) const = default;
};

/// Keeps a heartbeat open with every metadata node, from which it learns new leaders and maps. A
/// new leader announces itself, so no timeout on its predecessor is needed. A node that
/// answers only through a peer is reached through that peer. Guarded by the context's mutex.
class NodeMonitor {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_route_change() = 0;
    virtual void add_sessions(const NodeLink& node, pb::HeartbeatRequest& request) = 0;
    virtual void handle_session_update(const pb::SessionUpdate& update, TimePoint send_time) = 0;
  };

  /// `seed_addresses` are used until there is a map, and again if its nodes do not lead shard 0.
  NodeMonitor(ClientContext& context, Observer& observer,
              const std::vector<std::string>& seed_addresses);

  /// Follows the map's nodes and revocations, reopens failed heartbeats and probes silent nodes.
  void tick();
  /// Returns the node that announced the highest term, unless a forced recovery has replaced its
  /// group.
  Route find_route(ShardId shard) const;
  /// Replaces the node's open heartbeat with one that has the current session state.
  void send_heartbeat(const std::shared_ptr<NodeLink>& node);
  /// Fetches the map without delay from the leader of shard 0, which has `version`.
  void request_map(uint64_t version);
  const Error& get_last_error() const { return last_error_; }
  std::vector<std::shared_ptr<NodeLink>> list_nodes() const;

  /// Returns true if no node answers and one refuses this client, as after a revocation.
  bool is_refused() const;

 private:
  void add_addresses(const std::vector<std::string>& addresses);
  void set_addresses(const std::vector<std::string>& addresses);
  void handle_heartbeat_reply(const std::shared_ptr<NodeLink>& node, uint64_t heartbeat_number,
                              TimePoint send_time, const Result<pb::HeartbeatReply>& reply);
  void record_recovery_ranks(const NodeLink& node);
  uint64_t get_recovery_rank(ShardId shard) const;
  void fetch_newer_map();
  /// Saves the map's revoked serials. Drops others only once a majority of the nodes has no newer
  /// map.
  void update_revocations();
  void probe_paths(const std::shared_ptr<NodeLink>& node, TimePoint now);
  void send_probe(const std::shared_ptr<NodeLink>& node, const std::shared_ptr<rpc::Channel>& via);

  ClientContext& context_;
  Observer& observer_;
  std::map<std::string, std::shared_ptr<NodeLink>> nodes_;  // By address.
  std::map<ShardId, uint64_t>
      recovery_ranks_;  // The highest that a leader has announced, if not 0.
  const std::vector<std::string> seed_addresses_;
  TimePoint root_route_time_ = Clock::now();  // When shard 0 last had a route.
  uint64_t followed_map_version_ = 0;
  bool are_revocations_current_ = false;
  bool is_fetching_map_ = false;
  TimePoint next_fetch_time_;
  int fetch_timeout_count_ = 0;  // Since the last fetch with another result.
  // The last fetched map, and its GetMapReply.depot_digest.
  std::shared_ptr<const ClusterView> fetched_view_;
  uint64_t depot_digest_ = 0;
  Error last_error_{ErrorCode::kUnavailable, "no answer"};
};

}  // namespace exnode::client
