#pragma once

#include <map>

#include "common/error.h"
#include "proto/cluster.pb.h"
#include "raft/types.h"

// Decides, without I/O, whether a forced recovery is safe.
namespace exnode::meta {

/// What a node that is not serving knows about its shards.
struct RecoverySurvey {
  NodeId node = 0;
  pb::ClusterMap map;
  std::map<ShardId, raft::GroupStatus> replicas;  ///< From the node's log.
  std::map<NodeId, pb::NodeStatus> peers;         ///< The other nodes that answered.
  std::map<std::string, Error> refusals;  ///< By address, from nodes that run but gave no status.
};

/// Describes a replica of `node`, except for `is_leader` and `is_recovery_pending`.
pb::NodeStatus::Replica describe_replica(NodeId node, ShardId shard,
                                         const raft::GroupStatus& status);

/// Returns all of the node's shards if they have the same voters, and so lose their majority
/// together. Otherwise fails with kConflict, because a stopped node looks like a lost one.
Result<std::vector<ShardId>> select_default_shards(const RecoverySurvey& survey);

/// Fails with kConflict if this node's replica of `shard` is not fenced but has no vote, so that it
/// may lack confirmed changes however long its log is.
Status check_own_vote(const RecoverySurvey& survey, ShardId shard);

/// Fails with kConflict if the survey shows that `shard` has a leader or a majority, or that
/// another node has a newer replica of it or takes precedence in recovering it.
Status check_recovery(const RecoverySurvey& survey, ShardId shard);

/// Returns the node's shards that a peer leads after a recovery without this node's replica.
std::vector<ShardId> list_replaced_shards(const RecoverySurvey& survey);

}  // namespace exnode::meta
