#include "meta/cluster/meta_node_monitor.h"

#include <spdlog/spdlog.h>

#include "meta/namespace/repair_steps.h"
#include "protocol/operations/session.h"

namespace exnode::meta {
namespace {

void add_node_shards(NodeId node, const std::vector<ShardId>& shards,
                     google::protobuf::RepeatedPtrField<pb::LaggingReplicas::FencedNode>& output) {
  if (shards.empty()) return;
  auto& entry = *output.Add();
  entry.set_node(node);
  entry.mutable_shards()->Add(shards.begin(), shards.end());
}

}  // namespace

void MetaNodeMonitor::handle_heartbeat(const Caller& caller, pb::MetaNodeHeartbeatRequest request,
                                       ReplyCallback<pb::Empty> callback) {
  const auto cluster = context_.get_cluster();
  for (const pb::MetaNodeInfo& node : cluster->get_map().meta_nodes()) {
    if (node.id() != request.node() || caller.name.empty() || caller.name == node.name()) continue;
    return callback(make_error(ErrorCode::kConflict, "node_id={} belongs to node '{}'", node.id(),
                               node.name()));
  }
  if (std::max(request.format_version(), 1U) < cluster->get_map().format_version()) {
    const auto error =
        make_error(ErrorCode::kUnsupportedVersion,
                   "metadata node {} supports metadata version {}, but the cluster has {}; it "
                   "counts as down until it is upgraded",
                   request.node(), request.format_version(), cluster->get_map().format_version());
    if (std::exchange(nodes_[request.node()].format_version, request.format_version()) !=
        request.format_version())
      spdlog::error("{}", error.error());
    return callback(error);
  }
  nodes_[request.node()] = {context_.get_time(),
                            true,
                            request.format_version(),
                            {request.fenced_shards().begin(), request.fenced_shards().end()},
                            {request.corrupt_shards().begin(), request.corrupt_shards().end()},
                            request.is_slow()};
  callback(pb::Empty());
}

void MetaNodeMonitor::list_lagging_replicas(const Caller& /*caller*/, pb::Empty /*request*/,
                                            ReplyCallback<pb::LaggingReplicas> callback) {
  pb::LaggingReplicas reply;
  const pb::NamespaceRepairState repair = load_repair_state(*context_.get_snapshot());
  reply.set_is_repairing_namespace(is_repair_due(repair, context_.get_cluster()->get_map()));
  reply.set_referenced_shard_count(repair.referenced_shard_count());
  for (const NodeId node : context_.list_lagging_replicas()) reply.add_nodes(node);
  for (const auto& [node, observation] : nodes_) {
    add_node_shards(node, observation.fenced_shards, *reply.mutable_fenced_nodes());
    add_node_shards(node, observation.corrupt_shards, *reply.mutable_corrupt_nodes());
    if (observation.is_slow) reply.add_slow_nodes(node);
  }
  callback(std::move(reply));
}

void MetaNodeMonitor::tick() {
  const auto cluster = context_.get_cluster();
  const pb::ClusterMap& map = cluster->get_map();
  if (shard_format_version_ < map.format_version()) {
    shard_format_version_ = get_format_version(*context_.get_snapshot());
    raise_format(op::kRaiseShardFormat, shard_format_version_, map.format_version());
  }
  if (context_.get_shard_id() != kRootShard || is_updating_) return;
  update_down_nodes(map);
  uint32_t common_version = op::kFormatVersion;
  for (const pb::MetaNodeInfo& node : map.meta_nodes()) {
    // A node that is down may return with an older program.
    common_version =
        std::min(common_version, node.is_down() ? 0 : nodes_[node.id()].format_version);
  }
  raise_format(op::kRaiseClusterFormat, std::max(map.format_version(), 1U), common_version);
}

void MetaNodeMonitor::raise_format(const op::Operation<pb::FormatVersion, pb::Empty>& operation,
                                   uint32_t current_version, uint32_t version) {
  if (version <= current_version || std::exchange(is_updating_, true)) return;
  spdlog::info("shard {} proposes {} to version {}", context_.get_shard_id(), operation.name,
               version);
  pb::FormatVersion request;
  request.set_version(version);
  context_.propose(operation, request, pb::PRIORITY_FOREGROUND,
                   [this](auto) { is_updating_ = false; });
}

void MetaNodeMonitor::update_down_nodes(const pb::ClusterMap& map) {
  const TimePoint now = context_.get_time();
  pb::SetDownNodesRequest request;
  for (const pb::MetaNodeInfo& node : map.meta_nodes()) {
    const Observation& observation = nodes_.try_emplace(node.id(), Observation{now}).first->second;
    const bool is_down = now - observation.silent_since >= kDownTimeout ||
                         (node.is_down() && !observation.has_heartbeat);
    if (is_down) request.add_nodes(node.id());
    if (is_down == node.is_down()) continue;
    spdlog::warn("metadata node {} is {}", node.name(), is_down ? "down" : "up");
    is_updating_ = true;
  }
  if (!is_updating_) return;
  context_.propose(op::kSetDownNodes, request, pb::PRIORITY_FOREGROUND,
                   [this](auto) { is_updating_ = false; });
}

}  // namespace exnode::meta
