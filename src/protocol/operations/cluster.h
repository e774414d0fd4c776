#pragma once

#include "common/clock.h"
#include "proto/cluster.pb.h"
#include "proto/meta.pb.h"
#include "proto/reachability.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

inline constexpr Duration kDepotHeartbeatInterval = 500ms;

inline constexpr Operation<pb::RegisterDepotRequest, pb::RegisterDepotReply> kRegisterDepot{
    {1, "register_depot", Kind::kIdempotentCommand, kDepot}, kCacheNeutral};
inline constexpr Operation<pb::DepotHeartbeatRequest, pb::DepotHeartbeatReply> kDepotHeartbeat{
    {2, "depot_heartbeat", Kind::kLeaderCall, kDepot}, kCacheNeutral};
inline constexpr Operation<pb::ReportUnreachableDepotsRequest, pb::Empty> kReportUnreachableDepots{
    {14, "report_unreachable_depots", Kind::kLeaderCall, kMount | kMigrator}, kCacheNeutral};
inline constexpr Operation<pb::Empty, pb::FaultyClients> kListFaultyClients{
    {1254, "list_faulty_clients", Kind::kLeaderCall, kAdmin | kUser}, kCacheNeutral};
inline constexpr Operation<pb::CreatePolicyRequest, pb::Policy> kCreatePolicy{
    {3, "create_policy", Kind::kCommand, kAdmin | kRootUser}, kCacheNeutral};
inline constexpr Operation<pb::SetDepotDrainingRequest, pb::Empty> kSetDepotDraining{
    {4, "set_depot_draining", Kind::kCommand, kAdmin | kRootUser}, kCacheNeutral};
inline constexpr Operation<pb::AddMetaNodeRequest, pb::Empty> kAddMetaNode{
    {5, "add_meta_node", Kind::kCommand, kAdmin | kRootUser}, kCacheNeutral};
/// Changes only the address of a node that the map has.
inline constexpr Operation<pb::MetaNodeInfo, pb::Empty> kMoveMetaNode{
    {185, "move_meta_node", Kind::kIdempotentCommand, kMeta, 3}, kCacheNeutral};
inline constexpr Operation<pb::RemoveMetaNodeRequest, pb::Empty> kRemoveMetaNode{
    {6, "remove_meta_node", Kind::kCommand, kAdmin | kRootUser}, kCacheNeutral};
inline constexpr Operation<pb::SetShardCountRequest, pb::Empty> kSetShardCount{
    {7, "set_shard_count", Kind::kCommand, kAdmin | kRootUser}, kCacheNeutral};
inline constexpr Operation<pb::Empty, pb::MapVersion> kGetMapVersion{
    {8, "get_map_version", Kind::kQuery, kMeta | kDepot | kMigrator | kMount | kAdmin | kArchiver},
    {.is_cache_neutral = true, .session_use = SessionUse::kNever}};
inline constexpr Operation<pb::UpdateDepotsRequest, pb::Empty> kUpdateDepots{
    {9, "update_depots", Kind::kIdempotentCommand, kInternal}, kCacheNeutral};
/// A shard's leader reports that its Raft membership now matches this entry of the map.
inline constexpr Operation<pb::ShardInfo, pb::Empty> kConfirmShardMembers{
    {10, "confirm_shard_members", Kind::kIdempotentCommand, kMeta}, kCacheNeutral};
/// The founder of the new shard reports that its replicas cannot elect a leader.
inline constexpr Operation<pb::ShardInfo, pb::Empty> kDiscardNewShard{
    {19, "discard_new_shard", Kind::kIdempotentCommand, kMeta}, kCacheNeutral};
inline constexpr Operation<pb::MetaNodeHeartbeatRequest, pb::Empty> kMetaNodeHeartbeat{
    {11, "meta_node_heartbeat", Kind::kLeaderCall, kMeta}, kCacheNeutral};
inline constexpr Operation<pb::SetDownNodesRequest, pb::Empty> kSetDownNodes{
    {12, "set_down_nodes", Kind::kIdempotentCommand, kInternal}, kCacheNeutral};
/// Records that every metadata node supports the version, so that the shards may adopt it.
inline constexpr Operation<pb::FormatVersion, pb::Empty> kRaiseClusterFormat{
    {58, "raise_cluster_format", Kind::kIdempotentCommand, kInternal}, kCacheNeutral};
/// Served by every shard.
inline constexpr Operation<pb::Empty, pb::LaggingReplicas> kListLaggingReplicas{
    {13, "list_lagging_replicas", Kind::kLeaderCall, kAdmin | kUser}, kCacheNeutral};

}  // namespace exnode::op
