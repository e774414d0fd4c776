#pragma once

#include <set>

#include "client/meta/map_cache.h"
#include "meta/server/address_changes.h"
#include "proto/raft.pb.h"
#include "rpc/credentials.h"

namespace exnode::meta {

/// Makes Raft count a peer only with the cluster, name and address that the cluster map gives it.
/// Thread-safe.
class PeerFilter {
 public:
  PeerFilter(NodeId node_id, std::string name, const client::MapCache& maps,
             const AddressChanges& address_changes)
      : node_id_(node_id), name_(std::move(name)), maps_(maps), address_changes_(address_changes) {}

  void prepare_envelope(pb::RaftEnvelope& envelope);
  /// Stops the process once its peers show that its data_dir is another cluster's.
  bool admit_envelope(const rpc::Identity& peer, pb::RaftEnvelope& envelope);

 private:
  bool check_cluster(const pb::ClusterMap& map, const rpc::Identity& peer, uint64_t cluster_id);
  bool check_name(const pb::ClusterMap& map, NodeId node_id, const std::string& name);
  void log_error_once(const std::string& message);

  const NodeId node_id_;
  const std::string name_;
  const client::MapCache& maps_;
  const AddressChanges& address_changes_;
  std::atomic<bool> has_met_own_cluster_ = false;
  std::mutex mutex_;
  std::set<std::string> foreign_names_;
  std::set<std::string> logged_messages_;
};

}  // namespace exnode::meta
