#include "meta/server/peer_filter.h"

#include <spdlog/spdlog.h>

#include "protocol/meta_protocol.h"

namespace exnode::meta {
namespace {

constexpr size_t kMaxMessageCount = 100;

const pb::MetaNodeInfo* find_node(const pb::ClusterMap& map, NodeId node_id) {
  const auto node = std::ranges::find(map.meta_nodes(), node_id, &pb::MetaNodeInfo::id);
  return node == map.meta_nodes().end() ? nullptr : &*node;
}

}  // namespace

void PeerFilter::prepare_envelope(pb::RaftEnvelope& envelope) {
  const auto view = maps_.get_view();
  if (!view) return;
  const pb::ClusterMap& map = view->get_map();
  envelope.set_cluster_id(map.cluster_id());
  const pb::MetaNodeInfo* node = find_node(map, node_id_);
  if (node == nullptr || node->name() != name_) return;
  envelope.set_map_version(map.version());
  const std::string address = address_changes_.get_address(*node);
  if (address == envelope.sender_address()) return;
  // Clients use only the map's address, so a node that is unreachable there must not lead.
  log_error_once(
      fmt::format("advertised_address is {}, but peers and clients use {} from the cluster map; to "
                  "change that, run `exnode meta add` with this node's configuration, or `exnode "
                  "meta move` if shard 0 has no leader",
                  envelope.sender_address(), address));
  envelope.set_sender_address(address);
}

bool PeerFilter::admit_envelope(const rpc::Identity& peer, pb::RaftEnvelope& envelope) {
  const auto view = maps_.get_view();
  if (!view) return true;
  const pb::ClusterMap& map = view->get_map();
  if (!check_cluster(map, peer, envelope.cluster_id())) return false;
  if (envelope.map_version() > map.version()) return true;  // The sender has checked itself.
  if (!check_name(map, node_id_, name_) || !check_name(map, envelope.sender(), peer.name))
    return false;
  if (const auto* sender = find_node(map, envelope.sender())) {
    envelope.set_sender_address(address_changes_.get_address(*sender));
    // A node that does not reach shard 0 may have an old map, and so must be the last choice to
    // lead.
    if (sender->is_down())
      envelope.set_leader_count(envelope.leader_count() + meta_protocol::kMaxShardCount);
  }
  return true;
}

bool PeerFilter::check_cluster(const pb::ClusterMap& map, const rpc::Identity& peer,
                               uint64_t cluster_id) {
  if (cluster_id == map.cluster_id()) has_met_own_cluster_ = true;
  if (cluster_id == map.cluster_id() || cluster_id == 0) return true;
  log_error_once(
      fmt::format("ignoring node '{}', whose data_dir belongs to cluster {:016x}, not {:016x}",
                  peer.name, cluster_id, map.cluster_id()));
  const std::lock_guard lock(mutex_);
  foreign_names_.insert(peer.name);
  if (!has_met_own_cluster_ && foreign_names_.size() > 1 &&
      2 * std::ssize(foreign_names_) > map.meta_nodes_size()) {
    exit_on_storage_failure(
        fmt::format("it belongs to cluster {:016x}, but its peers to cluster {:016x}",
                    map.cluster_id(), cluster_id));
  }
  return false;
}

bool PeerFilter::check_name(const pb::ClusterMap& map, NodeId node_id, const std::string& name) {
  const pb::MetaNodeInfo* node = find_node(map, node_id);
  if (node == nullptr || node->name() == name) return true;
  log_error_once(fmt::format(
      "node '{}' takes no part in any shard, because its node_id={} belongs to node '{}'", name,
      node_id, node->name()));
  return false;
}

void PeerFilter::log_error_once(const std::string& message) {
  const std::lock_guard lock(mutex_);
  if (logged_messages_.size() < kMaxMessageCount && logged_messages_.insert(message).second) {
    spdlog::error("{}", message);
  }
}

}  // namespace exnode::meta
