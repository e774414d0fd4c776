#pragma once

#include <thread>

#include "meta/recovery/seen_position_table.h"
#include "meta/recovery/settings_witness.h"
#include "meta/server/address_changes.h"
#include "meta/server/membership_follower.h"
#include "meta/server/node_context.h"
#include "meta/server/replica_set.h"
#include "proto/cluster.pb.h"
#include "raft/host.h"

namespace exnode::meta {

/// A thread that brings a node in line with the cluster map: it saves the map, returns to it what a
/// rollback has lost, and runs the MembershipFollower.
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

  NodeId node_id_;
  std::filesystem::path data_directory_;
  NodeContext& node_;
  raft::Host& host_;
  const ReplicaSet& replicas_;
  SettingsWitness& witness_;
  const SeenPositionTable& seen_position_table_;
  AddressChanges& address_changes_;
  MembershipFollower membership_;
  uint64_t saved_version_ = 0;
  uint64_t reached_version_ = 0;  ///< By shard 0; see raise_map_version().
  TimePoint next_save_time_;
  raft::AddressBook addresses_;
  std::jthread thread_;
};

}  // namespace exnode::meta
