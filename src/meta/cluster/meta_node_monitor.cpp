#include "meta/cluster/meta_node_monitor.h"

#include <spdlog/spdlog.h>

namespace exnode::meta {

void MetaNodeMonitor::handle_heartbeat(const Caller& /*caller*/,
                                       pb::MetaNodeHeartbeatRequest request,
                                       ReplyCallback<pb::Empty> callback) {
  nodes_[request.node()] = {context_.get_time(), true};
  callback(pb::Empty());
}

void MetaNodeMonitor::list_lagging_replicas(const Caller& /*caller*/, pb::Empty /*request*/,
                                            ReplyCallback<pb::LaggingReplicas> callback) {
  pb::LaggingReplicas reply;
  for (const NodeId node : context_.list_lagging_replicas()) reply.add_nodes(node);
  callback(std::move(reply));
}

void MetaNodeMonitor::tick() {
  if (context_.get_shard_id() != kRootShard || is_updating_) return;
  const TimePoint now = context_.get_time();
  const auto cluster = context_.get_cluster();
  pb::SetDownNodesRequest request;
  for (const pb::MetaNodeInfo& node : cluster->get_map().meta_nodes()) {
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
