#pragma once

#include "client/operations/operation.h"
#include "common/clock.h"
#include "proto/cluster.pb.h"

namespace exnode::op {

inline constexpr Duration kDepotHeartbeatInterval = 500ms;

inline constexpr Operation<pb::RegisterDepotRequest, pb::RegisterDepotReply> kRegisterDepot{
    {1, "register_depot", Kind::kIdempotentCommand, kDepot}};
inline constexpr Operation<pb::DepotHeartbeatRequest, pb::DepotHeartbeatReply> kDepotHeartbeat{
    {2, "depot_heartbeat", Kind::kLeaderCall, kDepot}};
inline constexpr Operation<pb::CreatePolicyRequest, pb::Policy> kCreatePolicy{
    {3, "create_policy", Kind::kCommand, kAdmin | kRootUser}};
inline constexpr Operation<pb::SetDepotDrainingRequest, pb::Empty> kSetDepotDraining{
    {4, "set_depot_draining", Kind::kCommand, kAdmin | kRootUser}};
inline constexpr Operation<pb::AddMetaNodeRequest, pb::Empty> kAddMetaNode{
    {5, "add_meta_node", Kind::kCommand, kAdmin | kRootUser}};
inline constexpr Operation<pb::RemoveMetaNodeRequest, pb::Empty> kRemoveMetaNode{
    {6, "remove_meta_node", Kind::kCommand, kAdmin | kRootUser}};
inline constexpr Operation<pb::SetShardCountRequest, pb::Empty> kSetShardCount{
    {7, "set_shard_count", Kind::kCommand, kAdmin | kRootUser}};

}  // namespace exnode::op
