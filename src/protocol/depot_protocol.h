#pragma once

#include "common/buffer.h"
#include "proto/depot.pb.h"
#include "proto/depot_health.pb.h"
#include "proto/witness.pb.h"
#include "rpc/channel.h"
#include "rpc/method.h"

namespace exnode::client {

/// The largest payload of one append, and the largest length of one read.
inline constexpr size_t kMaxDepotTransferSize = 8 * kMiB;

inline constexpr rpc::Method<pb::AppendRequest, pb::AppendReply> kDepotAppend{
    1, "depot_append", {rpc::Role::kMount, rpc::Role::kMigrator}};
inline constexpr rpc::Method<pb::ReadRequest, pb::ReadReply> kDepotRead{
    2, "depot_read", {rpc::Role::kMount, rpc::Role::kMigrator, rpc::Role::kAdmin}};
inline constexpr rpc::Method<pb::ListAllocationsRequest, pb::ListAllocationsReply>
    kDepotListAllocations{
        3, "depot_list_allocations", {rpc::Role::kMeta, rpc::Role::kMount, rpc::Role::kAdmin}};
inline constexpr rpc::Method<pb::PingDepotRequest, pb::PingDepotReply> kDepotPing{
    4, "depot_ping", {rpc::Role::kDepot}};
/// Makes the request's `seen_position` durable, for the shard of its `allocation`.
inline constexpr rpc::Method<pb::AppendRequest, pb::Empty> kDepotSyncPosition{
    5, "depot_sync_position", {rpc::Role::kMount}};
inline constexpr rpc::Method<pb::CancelReadsRequest, pb::Empty> kDepotCancelReads{
    6, "depot_cancel_reads", {rpc::Role::kMigrator}};
inline constexpr rpc::Method<pb::WitnessRequest, pb::WitnessRecord> kDepotUpdateWitness{
    7, "depot_update_witness", {rpc::Role::kMeta}};

/// Returns the options of a channel to a depot. Give background traffic its own channel, so that
/// its payloads do not delay foreground requests.
inline rpc::ChannelOptions make_depot_channel_options(bool encrypt_remote_data) {
  return {.server_roles = {rpc::Role::kDepot},
          .is_data_channel = true,
          .encrypt_remote_data = encrypt_remote_data};
}

}  // namespace exnode::client
