#pragma once

#include "client/meta/map_cache.h"
#include "client/meta/meta_client.h"
#include "meta/registry.h"
#include "meta/server/active_clock.h"
#include "meta/server/worker_pool.h"
#include "pacing/share_controller.h"
#include "proto/meta.pb.h"
#include "rpc/error_conversion.h"
#include "rpc/runtime.h"

namespace exnode::meta {

/// What the shards of one node share.
struct NodeContext {
  Registry registry;
  WorkerPool workers;
  WorkerPool monitor_workers{1};  ///< See Registry::add_monitor.
  std::shared_ptr<client::MapCache> maps = std::make_shared<client::MapCache>();
  ActiveClock active_clock;
  /// Of the last user's command on any shard, as all of them share the depots.
  std::atomic<TimePoint> foreground_time;
  ShareController share_controller;
  size_t min_packed_file_count = kMinPackedFileCount;
  std::optional<size_t> min_round_size;  ///< Replaces kMinRoundSize for a simulation's few mounts.
  client::MetaClient* client = nullptr;
  rpc::Runtime* runtime = nullptr;
  /// Called with the term when a replica starts to serve as leader, and with 0 when it stops.
  std::function<void(ShardId, uint64_t)> announce_leadership;
  /// See SeenPositionTable::find_report_time(). If empty, every depot counts as having reported.
  std::function<std::optional<TimePoint>(const std::string& name)> find_depot_report_time;
  /// See save_outdated_marker(). Runs on the apply thread, before the command's writes are visible.
  std::function<Status(ShardId, uint64_t command_index, const Reader&)> record_outdated_backup;
  std::atomic<int> unsaved_mark_count = 0;  ///< Of the replicas for which that has failed.
};

/// Runs once, on any thread.
using MetaCallback = std::move_only_function<void(pb::MetaReply)>;

inline pb::MetaReply make_reply(Result<std::string> body) {
  pb::MetaReply reply;
  if (body) {
    reply.set_body(std::move(*body));
  } else {
    *reply.mutable_error() = rpc::encode_error(body.error());
  }
  return reply;
}

inline std::unexpected<Error> make_not_leader_error(ShardId shard) {
  return make_error(ErrorCode::kNotLeader, "this node does not lead shard {}", shard);
}

}  // namespace exnode::meta
