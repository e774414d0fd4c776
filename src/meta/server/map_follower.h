#pragma once

#include <thread>

#include "meta/recovery/seen_position_table.h"
#include "meta/recovery/settings_witness.h"
#include "meta/server/address_changes.h"
#include "meta/server/node_context.h"
#include "meta/server/replica_set.h"
#include "proto/cluster.pb.h"
#include "raft/host.h"

namespace exnode::meta {

/// A thread that brings a node in line with the cluster map: it saves the map, founds new shards,
/// changes the membership of the shards that the node leads, and deletes replicas that have moved.
/// The map may have been rolled back, so it alone never causes a deletion.
class MapFollower {
 public:
  MapFollower(NodeId node_id, std::filesystem::path data_directory, NodeContext& node,
              raft::Host& host, const ReplicaSet& replicas, SettingsWitness& witness,
              const SeenPositionTable& seen_position_table, AddressChanges& address_changes,
              rpc::Credentials credentials);

 private:
  void run(const std::stop_token& stop_token);
  Status save_map(const pb::ClusterMap& map);
  Status commit_address_changes(const pb::ClusterMap& map);
  /// Processes ignore a map whose version is below that of one from a lost history.
  Status raise_map_version();
  Status found_new_shard(const pb::ClusterMap& map);
  Status check_new_shard_leader(const pb::ClusterMap& map);
  Status discard_new_replica(const pb::ClusterMap& map);
  Status delete_other_founding(ShardId id, raft::Group& group);
  Status follow_shard(const pb::ClusterMap& map, const pb::ShardInfo& shard, raft::Group& group);
  Status update_members(const pb::ClusterMap& map, const pb::ShardInfo& shard, raft::Group& group);
  /// Does nothing if `shard` is outdated. A refused change is repeated in the next pass.
  Status change_membership(const pb::ShardInfo& shard, raft::Group& group,
                           raft::MembershipChange change, NodeId node);
  /// Ends the step of `shard`, if it is in one, once the members in `status` are committed.
  Status confirm_step(const pb::ClusterMap& map, const pb::ShardInfo& shard, raft::Group& group,
                      const raft::GroupStatus& status);
  Status handle_unassigned_replica(ShardId id, raft::Group& group);
  /// Fails unless the group of `shard` has removed this node and holds all that it has committed.
  Status check_replica_is_obsolete(const pb::ClusterMap& map, const pb::ShardInfo& shard,
                                   const raft::GroupStatus& own_status);
  /// Fails while a depot's first renewal could still reveal a rollback of `map`.
  Status check_map_is_confirmed(const pb::ClusterMap& map) const;
  Status check_not_rolled_back(ShardId shard) const;
  Result<pb::NodeStatus> fetch_status(const pb::MetaNodeInfo& node) const;
  /// Returns an empty message if `node` has no replica of `shard`.
  Result<pb::NodeStatus::Replica> fetch_replica(const pb::MetaNodeInfo& node, ShardId shard) const;
  /// Returns the bootstrap ID of `shard` if it exists already, because only the lost part of the
  /// map's history knew it: it has inodes or, while shard 0 is marked, a majority of its voters.
  Result<std::optional<uint64_t>> find_group_in_use(const pb::ClusterMap& map, ShardId shard) const;
  /// Makes this node the only member of a group of shard `id`, and returns its bootstrap ID.
  Result<uint64_t> create_group(ShardId id);
  Status confirm_members(const pb::ShardInfo& shard);

  NodeId node_id_;
  std::filesystem::path data_directory_;
  NodeContext& node_;
  raft::Host& host_;
  const ReplicaSet& replicas_;
  SettingsWitness& witness_;
  const SeenPositionTable& seen_position_table_;
  AddressChanges& address_changes_;
  rpc::Credentials credentials_;
  std::map<ShardId, std::string> logged_retention_causes_;
  uint64_t saved_version_ = 0;
  uint64_t reached_version_ = 0;  ///< By shard 0; see raise_map_version().
  TimePoint next_save_time_;
  raft::AddressBook addresses_;
  std::optional<TimePoint> new_shard_deadline_;
  std::jthread thread_;
};

}  // namespace exnode::meta
