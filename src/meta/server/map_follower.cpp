#include "meta/server/map_follower.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "client/meta/remote_meta_client.h"
#include "meta/cluster/map_table.h"
#include "meta/server/map_file.h"
#include "protocol/operations/cluster.h"
#include "protocol/operations/security.h"

namespace exnode::meta {
namespace {

constexpr Duration kPassInterval = 100ms;
constexpr Duration kSaveInterval = 1s;
constexpr Duration kRootShardTimeout = 1s;
constexpr Duration kPeerTimeout = 500ms;

}  // namespace

MapFollower::MapFollower(NodeId node_id, std::filesystem::path data_directory, NodeContext& node,
                         raft::Host& host, const ReplicaSet& replicas, SettingsWitness& witness,
                         const SeenPositionTable& seen_position_table,
                         AddressChanges& address_changes, rpc::Credentials credentials)
    : node_id_(node_id),
      data_directory_(std::move(data_directory)),
      node_(node),
      host_(host),
      replicas_(replicas),
      witness_(witness),
      seen_position_table_(seen_position_table),
      address_changes_(address_changes),
      membership_(node_id, node.registry, *node.client, host, replicas,
                  [&node, credentials = std::move(credentials)](const pb::MetaNodeInfo& peer) {
                    return client::fetch_node_status(*node.runtime, credentials, peer.address(),
                                                     kPeerTimeout);
                  }),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

void MapFollower::run(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::condition_variable_any stopped;
  for (std::unique_lock lock(mutex); !stopped.wait_for(
           lock, stop_token, kPassInterval, [&] { return stop_token.stop_requested(); });) {
    const auto view = node_.maps->get_view();
    if (!view) continue;
    const pb::ClusterMap& map = view->get_map();
    log_map_failure(save_map(map));
    log_map_failure(commit_address_changes(map));
    log_map_failure(witness_.follow_map(map, *node_.client));
    log_map_failure(raise_map_version());
    membership_.follow_map(map, stop_token);
  }
}

Status MapFollower::save_map(const pb::ClusterMap& map) {
  raft::AddressBook addresses;
  for (const pb::MetaNodeInfo& node : map.meta_nodes())
    addresses[node.id()] = address_changes_.get_address(node);
  if (addresses != addresses_) {
    host_.update_peers(addresses);
    addresses_ = std::move(addresses);
  }
  if (map.version() == saved_version_ || Clock::now() < next_save_time_) return {};
  next_save_time_ = Clock::now() + kSaveInterval;
  TRY(save_map_file(data_directory_ / kMapFileName, node_id_, map));
  saved_version_ = map.version();
  return {};
}

Status MapFollower::commit_address_changes(const pb::ClusterMap& map) {
  if (map.version() == saved_version_) TRY(address_changes_.remove_obsolete_changes(map));
  if (!replicas_.find_leader(kRootShard)) return {};
  for (const pb::MetaNodeInfo& node : map.meta_nodes()) {
    const std::string address = address_changes_.get_address(node);
    // It has not moved, or another node must leave that address first.
    if (std::ranges::count(map.meta_nodes(), address, &pb::MetaNodeInfo::address) != 0) continue;
    pb::MetaNodeInfo request;
    request.set_id(node.id());
    request.set_address(address);
    TRY(node_.client->call(op::kMoveMetaNode, kRootShard, request, {.timeout = kRootShardTimeout}));
  }
  return {};
}

Status MapFollower::raise_map_version() {
  const auto snapshot =
      replicas_.find_leader(kRootShard) ? replicas_.find_snapshot(kRootShard) : nullptr;
  const uint64_t version = seen_position_table_.get_highest_map_version();
  if (!snapshot || version == reached_version_ || get_format_version(*snapshot) < 3) return {};
  if (TRY(load_map(*snapshot)).version() < version) {
    pb::ClusterMap request;
    request.set_version(version);
    TRY(node_.client->call(op::kRestoreSettings, kRootShard, request,
                           {.timeout = kRootShardTimeout}));
  }
  reached_version_ = version;
  return {};
}

}  // namespace exnode::meta
