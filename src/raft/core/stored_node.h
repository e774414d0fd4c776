#pragma once

#include "raft/core/replica_log.h"

namespace exnode::raft {

/// The state of a node as its log describes it; empty for an empty disk.
struct StoredNode {
  NodeId node = 0;
  uint64_t sync_count = 0;
  std::map<NodeId, uint64_t> observed_counts;
  AddressBook addresses;
  std::map<GroupId, StoredReplica> replicas;
  std::optional<pb::RaftDiskCount> disk;  ///< Absent until this program has run on the log.
  std::map<NodeId, pb::RaftDiskCounts> observed_disks;
};

/// Rebuilds a StoredNode from the frames that remain in the log, oldest first.
class LogReplayer {
 public:
  void replay_batch(const pb::RaftLogBatch& batch, LogPosition position);
  /// kCorrupt if a replica's entries do not continue from its base.
  Result<StoredNode> finish();

 private:
  void replay_update(const pb::RaftReplicaUpdate& update, LogPosition position);

  StoredNode stored_;
  std::map<GroupId, Index> first_indexes_;
};

/// Describes the log and the members of a replica of `node`; see Host::read_groups().
GroupStatus get_stored_status(NodeId node, const StoredReplica& replica);

/// Returns the first batch of a node's log; see Host::bootstrap().
pb::RaftLogBatch make_bootstrap_batch(NodeId node, const AddressBook& peers,
                                      const std::map<GroupId, std::vector<NodeId>>& groups);

/// Returns a batch with all durable state of `stored` that makes the node the only voter of
/// `groups`; see Host::force_single_voter().
Result<pb::RaftLogBatch> make_recovery_batch(const StoredNode& stored,
                                             const std::vector<GroupId>& groups);

/// Returns a batch with all durable state of `stored` that removes the replicas of `groups`.
pb::RaftLogBatch make_removal_batch(const StoredNode& stored, const std::vector<GroupId>& groups);

/// Returns a batch with all durable state of `stored`, in which `saved_log` replaces the log of its
/// group; see Replica::make_saved_log().
pb::RaftLogBatch make_replacement_batch(const StoredNode& stored,
                                        const pb::RaftReplicaUpdate& saved_log);

}  // namespace exnode::raft
