#pragma once

#include <thread>

#include "meta/server/node_context.h"
#include "raft/host.h"

namespace exnode::meta {

/// A thread that brings a node in line with the cluster map: it saves the map, founds new shards,
/// changes the membership of the shards that the node leads, and deletes replicas that have moved.
class MapFollower {
 public:
  MapFollower(NodeId node_id, std::filesystem::path data_directory, NodeContext& node,
              raft::Host& host);

 private:
  void run(const std::stop_token& stop_token);
  Status save_map(const pb::ClusterMap& map);
  Status found_new_shard(const pb::ClusterMap& map);
  Status check_new_shard_leader(const pb::ClusterMap& map);
  Status discard_new_replica(const pb::ClusterMap& map);
  Status update_members(const pb::ClusterMap& map, const pb::ShardInfo& shard, raft::Group& group);
  Status delete_moved_replica(ShardId shard);
  Status confirm_members(const pb::ShardInfo& shard);

  NodeId node_id_;
  std::filesystem::path data_directory_;
  NodeContext& node_;
  raft::Host& host_;
  uint64_t saved_version_ = 0;
  TimePoint next_save_time_;
  raft::AddressBook addresses_;
  std::optional<TimePoint> new_shard_deadline_;
  std::jthread thread_;
};

}  // namespace exnode::meta
