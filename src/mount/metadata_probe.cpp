#include "mount/metadata_probe.h"

#include <deque>
#include <future>
#include <set>

#include "client/meta/protocol.h"
#include "client/operations/lineage.h"
#include "rpc/channel.h"

namespace exnode::mount {
namespace {

/// Longer than a failover.
constexpr Duration kShardTimeout = 2s;
constexpr Duration kNodeTimeout = 500ms;

/// Returns a callback that passes its result to `future`.
template <typename Reply>
auto make_callback(std::future<Result<Reply>>& future) {
  std::promise<Result<Reply>> promise;
  future = promise.get_future();
  return [promise = std::move(promise)](Result<Reply> reply) mutable {
    promise.set_value(std::move(reply));
  };
}

void add_unreachable_nodes(const pb::ClusterMap& map, const std::set<NodeId>& node_ids,
                           rpc::Runtime& runtime, const rpc::Credentials& credentials,
                           pb::MetadataHealth& health) {
  std::deque<rpc::Channel> channels;
  std::map<std::string, std::future<Result<pb::Empty>>> replies;
  for (const pb::MetaNodeInfo& node : map.meta_nodes()) {
    if (!node_ids.contains(node.id())) continue;
    channels
        .emplace_back(runtime, credentials, node.address(),
                      rpc::ChannelOptions{.server_roles = {rpc::Role::kMeta}})
        .call_async(meta_protocol::kProbe, {}, kNodeTimeout, make_callback(replies[node.name()]));
  }
  for (auto& [name, reply] : replies) {
    if (!reply.get()) health.add_unreachable_nodes(name);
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
    // A leader that runs an older program refuses the query.
    if (state || state.error().code == ErrorCode::kUnsupportedVersion) continue;
    health.add_unavailable_shards(shard.id());
    suspected_nodes.insert(shard.nodes().begin(), shard.nodes().end());
  }
  add_unreachable_nodes(cluster->get_map(), suspected_nodes, runtime, credentials, health);
  return health;
}

}  // namespace exnode::mount
