#include "meta/server/request_handler.h"

#include "client/access.h"
#include "client/restrictions.h"
#include "common/metrics.h"
#include "common/polling.h"
#include "meta/recovery/recovery_check.h"
#include "protocol/meta_protocol.h"
#include "protocol/operations/cluster.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/security.h"
#include "raft/host/saved_replicas.h"

namespace exnode::meta {
namespace {

/// Refuses the programs before release 1fbb2f0, which send neither of these fields. Without a reply
/// to its heartbeat, a client learns of no leader and holds no lease.
Status check_client_release(const pb::HeartbeatRequest& request) {
  if ((request.leadership_version() != 0 || request.has_seen_positions()) &&
      std::ranges::all_of(request.sessions(), &pb::SessionHeartbeat::confirms_inode_revocations)) {
    return {};
  }
  // Those programs retry after any other code.
  return make_error(ErrorCode::kPermissionDenied,
                    "this program is older than release 1fbb2f0, the oldest that the cluster "
                    "accepts; upgrade it");
}

}  // namespace

RequestHandler::RequestHandler(NodeId node_id, NodeContext& node, const ReplicaSet& replicas,
                               HeartbeatService& heartbeats, const raft::Host& host,
                               rpc::Server& server, RelayService& relay,
                               SeenPositionTable& seen_positions)
    : node_id_(node_id),
      node_(node),
      replicas_(replicas),
      host_(host),
      seen_positions_(seen_positions),
      inode_id_guard_(replicas, seen_positions) {
  const auto cluster = node_.maps->get_view();
  is_map_unconfirmed_ = cluster && !cluster->get_map().depots().empty();
  for (const auto& [id, handler] : node_.registry.handlers) {
    if (handler.descriptor.callers == op::kInternal) continue;
    latency_histograms_[id] =
        &get_latency_histogram("exnode_meta_request_seconds", "Time from a request to its reply",
                               {{"operation", handler.descriptor.name}});
  }
  relay.add_handler(meta_protocol::kExecute,
                    [this](const rpc::Identity& peer, auto request, auto, auto responder) {
                      execute_request(peer, std::move(request), std::move(responder));
                    });
  relay.add_handler(meta_protocol::kHeartbeat, [this, &heartbeats, &seen_positions](
                                                   const rpc::Identity& peer, auto request, auto,
                                                   auto responder) {
    Status status = check_cluster_id(request.cluster_id());
    if (status) status = check_client_release(request);
    if (!status) return responder.respond(std::unexpected(status.error()));
    if (request.leadership_version() == 0)
      seen_positions.add_report(peer, request.seen_positions());
    if (request.has_seen_positions() && request.cluster_id() == node_.maps->get_cluster_id()) {
      seen_positions.add_map_version(request.seen_positions().map_version());
    }
    heartbeats.handle_heartbeat(std::move(request), std::move(responder));
  });
  relay.add_handler(meta_protocol::kGetMap,
                    [this](const rpc::Identity& peer, auto request, auto, auto responder) {
                      send_map(peer.role, request, std::move(responder));
                    });
  relay.add_handler(meta_protocol::kProbe, [](const auto&, auto, auto, auto responder) {
    responder.respond(pb::Empty());
  });
  server.add_handler(
      meta_protocol::kGetNodeStatus,
      [this](const auto&, auto, auto, auto responder) { responder.respond(get_node_status()); });
}

Status RequestHandler::check_cluster_id(uint64_t cluster_id) const {
  const uint64_t own_id = node_.maps->get_cluster_id();
  if (cluster_id == own_id || cluster_id == 0 || own_id == 0) return {};
  return make_error(ErrorCode::kPermissionDenied, "node {} belongs to cluster {:016x}, not {:016x}",
                    node_id_, own_id, cluster_id);
}

Result<const Registry::Handler*> RequestHandler::check_request(
    const rpc::Identity& peer, const pb::MetaRequest& request) const {
  TRY(check_cluster_id(request.cluster_id()));
  const auto handler = node_.registry.handlers.find(request.operation());
  if (handler == node_.registry.handlers.end()) {
    return make_error(ErrorCode::kUnsupportedVersion, "node {} does not know operation {}",
                      node_id_, request.operation());
  }
  const op::Descriptor& operation = handler->second.descriptor;
  const auto user = request.has_user() ? std::optional(request.user()) : std::nullopt;
  TRY(client::check_access(operation, peer, user, request.user_rights()));
  const bool is_command = operation.kind == op::Kind::kCommand;
  if (is_command != (request.sequence() != 0) || (is_command && request.session() == 0)) {
    return make_error(ErrorCode::kInvalidArgument, "{} has invalid session {:#x} or sequence {}",
                      operation.name, request.session(), request.sequence());
  }
  return &handler->second;
}

Status RequestHandler::check_registration(const pb::MetaRequest& request) const {
  if (request.operation() != op::kRegisterDepot.id) return {};
  pb::RegisterDepotRequest registration;
  const auto snapshot = replicas_.find_snapshot(kRootShard);
  if (!snapshot || !registration.ParseFromString(request.body())) return {};
  const auto cluster = node_.maps->get_view();
  if (const DepotId id = registration.stored_depot_id(); id != 0) {
    if (cluster->find_depot(id) != nullptr || get_format_version(*snapshot) >= 2) return {};
    return make_error(ErrorCode::kBusy,
                      "the cluster map has lost depot {}, and only format version 2 can restore "
                      "it; upgrade and start every metadata node",
                      id);
  }
  if (!is_map_unconfirmed_) return {};
  const bool has_witness =
      std::ranges::any_of(cluster->get_map().depots(), [&](const pb::DepotInfo& depot) {
        return depot.state() <= pb::DEPOT_STATE_DOWN && depot.name() != registration.depot().name();
      });
  if (!has_witness) return {};
  return make_error(
      ErrorCode::kBusy,
      "a new disk gets its depot ID once an existing depot has confirmed the cluster map");
}

void RequestHandler::execute_request(const rpc::Identity& peer, pb::MetaRequest request,
                                     rpc::Responder<pb::MetaReply> responder) {
  if (request.has_user() && request.user() == 0) {
    if (!peer.can_administer) request.mutable_user_rights()->set_lacks_administration(true);
    const auto cluster = node_.maps->get_view();
    if (cluster && client::get_restriction(cluster->get_map(), peer.name).squashes_root())
      request.set_user(client::kNobodyId);
  }
  if (peer.role == rpc::Role::kMount) record_application_request();
  const auto handler = check_request(peer, request);
  if (!handler) return responder.respond(make_reply(std::unexpected(handler.error())));
  const auto leader = replicas_.find_leader(request.shard());
  if (!leader) return responder.respond(make_reply(make_not_leader_error(request.shard())));
  Status status = check_registration(request);
  if (status) status = inode_id_guard_.check_request(request, *leader);
  if (!status) return responder.respond(make_reply(std::unexpected(status.error())));
  // The command itself finds only the clients that have a session.
  if (pb::RestrictClientRequest restriction;
      request.operation() == op::kRestrictClient.id &&
      restriction.ParseFromString(request.body()) &&
      seen_positions_.has_client_reported(restriction.name())) {
    restriction.set_is_offline(true);
    request.set_body(restriction.SerializeAsString());
  }
  const bool confirms_map =
      request.operation() == op::kRenewLeases.id && request.shard() == kRootShard;
  prometheus::Histogram* latency = latency_histograms_.at(request.operation());
  leader->execute_request(**handler, std::move(request), peer.name,
                          [this, confirms_map, responder = std::move(responder), latency,
                           start_time = Clock::now()](const pb::MetaReply& reply) mutable {
                            const Duration elapsed = Clock::now() - start_time;
                            if (confirms_map && !reply.has_error()) is_map_unconfirmed_ = false;
                            responder.respond(reply);
                            latency->Observe(get_seconds(elapsed));
                          });
}

void RequestHandler::send_map(rpc::Role role, const pb::GetMapRequest& request,
                              rpc::Responder<pb::GetMapReply> responder) {
  static auto& byte_count =
      get_counter("exnode_meta_map_bytes_total", "Bytes of cluster maps sent to clients");
  auto view = node_.maps->get_view();
  if (!view) {
    return responder.respond(
        make_error(ErrorCode::kUnavailable, "node {} has no cluster map", node_id_));
  }
  const bool needs_keys = role == rpc::Role::kMeta || role == rpc::Role::kDepot;
  const auto [reply, payload] = map_encoder_.encode_map(std::move(view), request, needs_keys);
  byte_count.Increment(static_cast<double>(payload.size()));
  responder.respond(reply, {payload});
}

pb::NodeStatus RequestHandler::get_node_status() const {
  pb::NodeStatus status;
  status.set_node(node_id_);
  status.set_map_version(node_.maps->get_version());
  status.set_is_map_unconfirmed(is_map_unconfirmed_);
  for (const auto& path : host_.list_saved_replicas()) {
    raft::is_deletion_marker(path) ? status.add_deleted_replicas(path.native())
                                   : status.add_saved_replicas(path.native());
  }
  for (const ShardId shard : host_.list_groups()) {
    const auto group = host_.find_group(shard);
    if (!group) continue;
    const raft::GroupStatus group_status = group->get_status();
    pb::NodeStatus::Replica& replica = *status.add_replicas();
    replica = describe_replica(node_id_, shard, group_status);
    replica.set_is_superseded(replicas_.is_fenced(shard, group_status));
    replica.set_has_inodes(replicas_.has_inodes(shard));
    replica.set_is_leader(group_status.role == raft::Role::kLeader && replicas_.find_leader(shard));
    const raft::EntryId seen = seen_positions_.find_seen_entry(shard).value_or(raft::EntryId());
    replica.set_seen_term(seen.term);
    replica.set_seen_index(seen.index);
  }
  return status;
}

}  // namespace exnode::meta
