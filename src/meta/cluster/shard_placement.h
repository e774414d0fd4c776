#pragma once

#include <vector>

#include "common/ids.h"
#include "proto/cluster_map.pb.h"
#include "raft/types.h"

// Decides which metadata nodes hold each shard. All functions are deterministic.
namespace exnode::meta {

/// Also finds the shard that is being created. Returns null if there is none.
const pb::ShardInfo* find_shard(const pb::ClusterMap& map, ShardId shard);
/// Returns whether `node` holds, is receiving or is losing a replica of `shard`.
bool is_assigned(const pb::ShardInfo& shard, NodeId node);
/// Returns the nodes of `shard` once its move, if any, has ended.
std::vector<NodeId> list_target_nodes(const pb::ShardInfo& shard);
bool is_draining(const pb::ClusterMap& map, NodeId node);
/// Returns whether the replica with `status` belongs to another group than the one `shard` names.
bool is_other_founding(const pb::ShardInfo& shard, const raft::GroupStatus& status);
/// Names the group of the new `shard` in its confirmation, if the format of `map` can store that.
void set_bootstrap_id(const pb::ClusterMap& map, uint64_t bootstrap_id, pb::ShardInfo& shard);

/// Starts the moves and the shard creation that lead to `replica_count` replicas of
/// `target_shard_count` shards, spread over rooms and evenly over the nodes that are not draining.
/// Each node receives one moved replica at a time. Removes draining nodes that no group counts.
void plan_shard_placement(pb::ClusterMap& map);

/// Ends the move or the creation step that `confirmed` describes. Returns false if it is not the
/// current one. `confirmed.cancelled_nodes` lists only those that have left the group.
bool complete_placement_step(pb::ClusterMap& map, const pb::ShardInfo& confirmed);

/// Starts to delete the replicas of the new shard, which no client has used, if it equals `shard`.
/// Its `leaving_node` then names each node in turn, which deletes its replica and confirms.
bool start_discarding_new_shard(pb::ClusterMap& map, const pb::ShardInfo& shard);

}  // namespace exnode::meta
