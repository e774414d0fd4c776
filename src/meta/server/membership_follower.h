#pragma once

#include <stop_token>

#include "meta/server/replica_set.h"
#include "proto/cluster.pb.h"
#include "raft/host.h"

namespace exnode::meta {

/// Brings a node's Raft groups in line with the cluster map: it founds new shards, changes the
/// membership of the shards that the node leads, and deletes replicas that have moved. The map may
/// have been rolled back, so it alone never causes a deletion. Blocks only in `client`, `host` and
/// `fetch_status`, so that a simulator can run it.
class MembershipFollower {
 public:
  using StatusFetcher = std::function<Result<pb::NodeStatus>(const pb::MetaNodeInfo&)>;

  MembershipFollower(NodeId node_id, const Registry& registry, client::MetaClient& client,
                     raft::Host& host, const ReplicaSet& replicas, StatusFetcher fetch_status)
      : node_id_(node_id),
        registry_(registry),
        client_(client),
        host_(host),
        replicas_(replicas),
        fetch_status_(std::move(fetch_status)) {}

  /// Takes the next step for each shard, and logs the failures. Call it about every 100 ms.
  void follow_map(const pb::ClusterMap& map, const std::stop_token& stop_token);

 private:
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
  Status confirm_step(const pb::ClusterMap& map, const pb::ShardInfo& shard,
                      const raft::GroupStatus& status);
  Status handle_unassigned_replica(ShardId id, raft::Group& group);
  /// Fails unless the group of `shard` has removed this node and holds all that it has committed.
  Status check_replica_is_obsolete(const pb::ClusterMap& map, const pb::ShardInfo& shard,
                                   const raft::GroupStatus& own_status);
  /// Fails while a depot's first renewal could still reveal a rollback of `map`.
  Status check_map_is_confirmed(const pb::ClusterMap& map) const;
  Status check_not_rolled_back(ShardId shard) const;
  /// Returns an empty message if `node` has no replica of `shard`.
  Result<pb::NodeStatus::Replica> fetch_replica(const pb::MetaNodeInfo& node, ShardId shard) const;
  /// Returns the bootstrap ID of `shard` if it exists already, because only the lost part of the
  /// map's history knew it: it has inodes or, while shard 0 is marked, a majority of its voters.
  Result<std::optional<uint64_t>> find_group_in_use(const pb::ClusterMap& map, ShardId shard) const;
  /// Makes this node the only member of a group of shard `id`, and returns its bootstrap ID.
  Result<uint64_t> create_group(ShardId id);
  Status confirm_members(const pb::ShardInfo& shard);

  NodeId node_id_;
  const Registry& registry_;
  client::MetaClient& client_;
  raft::Host& host_;
  const ReplicaSet& replicas_;
  StatusFetcher fetch_status_;
  std::map<ShardId, std::string> logged_retention_causes_;
  std::optional<TimePoint> new_shard_deadline_;
};

/// Logs why a step toward the cluster map has failed, if it has.
void log_map_failure(const Status& status);

}  // namespace exnode::meta
