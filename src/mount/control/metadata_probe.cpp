#include "mount/control/metadata_probe.h"

#include <deque>
#include <future>
#include <set>

#include "protocol/meta_protocol.h"
#include "protocol/operations/lineage.h"
#include "raft/witness_record.h"
#include "rpc/channel.h"

namespace exnode::mount {
namespace {

/// Longer than a failover.
constexpr Duration kShardTimeout = 2s;
constexpr Duration kNodeTimeout = 500ms;
/// Keeps the result within the size limit of an extended attribute.
constexpr int kMaxSavedReplicaCount = 64;

/// Returns a callback that passes its result to `future`.
template <typename Reply>
auto make_callback(std::future<Result<Reply>>& future) {
  std::promise<Result<Reply>> promise;
  future = promise.get_future();
  return [promise = std::move(promise)](Result<Reply> reply) mutable {
    promise.set_value(std::move(reply));
  };
}

/// Returns the statuses of the nodes that answer. Of those that are down, asks only
/// `suspected_nodes`.
std::map<NodeId, pb::NodeStatus> fetch_node_statuses(const pb::ClusterMap& map,
                                                     const std::set<NodeId>& suspected_nodes,
                                                     rpc::Runtime& runtime,
                                                     const rpc::Credentials& credentials) {
  std::deque<rpc::Channel> channels;
  std::map<NodeId, std::future<Result<pb::NodeStatus>>> replies;
  for (const pb::MetaNodeInfo& node : map.meta_nodes()) {
    if (node.is_down() && !suspected_nodes.contains(node.id())) continue;
    channels
        .emplace_back(runtime, credentials, node.address(),
                      rpc::ChannelOptions{.server_roles = {rpc::Role::kMeta}})
        .call_async(meta_protocol::kGetNodeStatus, {}, kNodeTimeout,
                    make_callback(replies[node.id()]));
  }
  std::map<NodeId, pb::NodeStatus> statuses;
  for (auto& [id, reply] : replies) {
    if (auto status = reply.get()) statuses[id] = std::move(*status);
  }
  return statuses;
}

/// Adds the witnesses of `shard` to `health`. Lists the shard there if its replicas wait because of
/// its witnesses, and adds the silent ones to `awaited_depots`.
void add_witnesses(ShardId shard, const std::map<NodeId, pb::NodeStatus>& statuses,
                   pb::MetadataHealth& health, std::set<DepotId>& awaited_depots) {
  const bool is_unavailable = std::ranges::binary_search(health.unavailable_shards(), shard);
  raft::EntryId last_entry;
  pb::WitnessSet& set = *health.add_witnesses();
  pb::WitnessRecord record;
  bool lacks_quorum = false;
  for (const auto& [id, status] : statuses) {
    const auto replica =
        std::ranges::find(status.replicas(), shard, &pb::NodeStatus::Replica::shard);
    if (replica == status.replicas().end() || (!is_unavailable && !replica->is_leader())) continue;
    const pb::WitnessStatus& witnesses = replica->witnesses();
    if (const raft::EntryId entry{replica->last_term(), replica->last_index()};
        entry > last_entry) {
      last_entry = entry;
      *set.mutable_members() = witnesses.members();
    }
    record = raft::merge_records(record, witnesses.record());
    if (!witnesses.lacks_quorum()) continue;
    lacks_quorum = true;
    awaited_depots.insert(witnesses.silent_members().begin(), witnesses.silent_members().end());
  }
  if (!is_unavailable) {
    if (lacks_quorum) health.add_unconfirmed_shards(shard);
  } else if (!raft::covers_record(last_entry, record)) {
    health.add_outdated_shards(shard);
  } else if (lacks_quorum) {
    health.add_unverified_shards(shard);
  }
}

void add_node_paths(const pb::MetaNodeInfo& node,
                    const google::protobuf::RepeatedPtrField<std::string>& paths,
                    google::protobuf::RepeatedPtrField<std::string>& output) {
  for (const std::string& path : paths) {
    if (output.size() < kMaxSavedReplicaCount) output.Add(node.name() + ":" + path);
  }
}

}  // namespace

pb::MetadataHealth probe_metadata(client::MetaClient& meta, rpc::Runtime& runtime,
                                  const rpc::Credentials& credentials) {
  const auto cluster = meta.get_cluster();
  std::vector<std::future<Result<pb::RollbackState>>> replies(cluster->get_shard_count());
  for (ShardId shard = 0; shard < replies.size(); ++shard) {
    meta.call_async(op::kGetRollbackState, shard, {}, {.timeout = kShardTimeout},
                    make_callback(replies[shard]));
  }
  pb::MetadataHealth health;
  std::set<NodeId> suspected_nodes;
  for (const pb::ShardInfo& shard : cluster->get_map().shards()) {
    const auto state = replies[shard.id()].get();
    if (state && state->is_rolled_back()) health.add_rolled_back_shards(shard.id());
    if (state) continue;
    health.add_unavailable_shards(shard.id());
    suspected_nodes.insert(shard.nodes().begin(), shard.nodes().end());
  }
  const auto statuses =
      fetch_node_statuses(cluster->get_map(), suspected_nodes, runtime, credentials);
  for (const pb::MetaNodeInfo& node : cluster->get_map().meta_nodes()) {
    if (const auto status = statuses.find(node.id()); status != statuses.end()) {
      add_node_paths(node, status->second.saved_replicas(), *health.mutable_saved_replicas());
      add_node_paths(node, status->second.deleted_replicas(), *health.mutable_deleted_replicas());
    } else if (suspected_nodes.contains(node.id())) {
      health.add_unreachable_nodes(node.name());
    }
  }
  std::sort(health.mutable_unreachable_nodes()->begin(), health.mutable_unreachable_nodes()->end());
  std::set<DepotId> awaited_depots;
  for (ShardId shard = 0; shard < replies.size(); ++shard)
    add_witnesses(shard, statuses, health, awaited_depots);
  for (const pb::DepotInfo& depot : cluster->get_map().depots()) {
    if (awaited_depots.contains(depot.id())) health.add_awaited_witnesses(depot.name());
  }
  return health;
}

}  // namespace exnode::mount
