#pragma once

#include "common/clock.h"
#include "proto/cache_lease.pb.h"
#include "proto/cluster.pb.h"
#include "proto/meta.pb.h"
#include "proto/relay.pb.h"
#include "rpc/method.h"

// The RPC methods of a metadata node.
namespace exnode::meta_protocol {

inline constexpr uint32_t kMaxShardCount = 4096;
/// How long a node holds a heartbeat that has no update. One that renews leases is held briefly, as
/// a lease must outlast two of them.
inline constexpr Duration kRenewalHoldTime = 300ms;
/// Halves the heartbeats of a node with many sessions. It then renews when it answers, so a lease
/// must outlast only one heartbeat.
inline constexpr Duration kLongRenewalHoldTime = 2 * kRenewalHoldTime;
inline constexpr Duration kIdleHoldTime = 3s;
/// The least time between two announcements or fetches of a map, for each depot in it. A map's size
/// follows its depot count, so this bounds the bandwidth of a burst of changes.
inline constexpr Duration kMapIntervalPerDepot = 1ms;

inline constexpr rpc::Method<pb::MetaRequest, pb::MetaReply> kExecute{200, "execute",
                                                                      rpc::kAllRoles};
inline constexpr rpc::Method<pb::HeartbeatRequest, pb::HeartbeatReply> kHeartbeat{201, "heartbeat",
                                                                                  rpc::kAllRoles};
/// Returns the node's cached map.
inline constexpr rpc::Method<pb::GetMapRequest, pb::GetMapReply> kGetMap{202, "get_map",
                                                                         rpc::kAllRoles};
inline constexpr rpc::Method<pb::Empty, pb::NodeStatus> kGetNodeStatus{203, "get_node_status",
                                                                       rpc::kAllRoles};
inline constexpr rpc::Method<pb::Empty, pb::Empty> kProbe{204, "probe", rpc::kAllRoles};
/// Calls kExecute, kHeartbeat, kGetMap or kProbe on a peer of the node. The relaying node passes
/// the reply on as the unknown fields of a pb::Empty, which proto3 preserves.
template <typename Reply>
inline constexpr rpc::Method<pb::RelayRequest, Reply> kRelay{205, "relay", rpc::kAllRoles};
inline constexpr rpc::Method<pb::RelayedRequest, pb::Empty> kServeRelayed{
    206, "serve_relayed", {rpc::Role::kMeta}};

}  // namespace exnode::meta_protocol
