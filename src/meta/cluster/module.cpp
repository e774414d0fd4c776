#include "meta/cluster/module.h"

#include <algorithm>
#include <set>

#include "exnode/policy.h"
#include "meta/cluster/depot_monitor.h"
#include "meta/cluster/depot_table.h"
#include "meta/cluster/maintenance.h"
#include "meta/cluster/map_settings.h"
#include "meta/cluster/map_table.h"
#include "meta/cluster/meta_node_monitor.h"
#include "meta/cluster/policy_demand.h"
#include "meta/cluster/rule_table.h"
#include "meta/cluster/security.h"
#include "meta/cluster/shard_placement.h"
#include "meta/store/system_keys.h"
#include "protocol/meta_protocol.h"
#include "rpc/address.h"

namespace exnode::meta {
namespace {

constexpr int kMaxPolicyCount = 1024;
constexpr uint32_t kDefaultReplicaCount = 3;
constexpr uint32_t kCheckedNodeFormatVersion = 5;

Result<pb::Policy> create_policy(CommandContext& context, const pb::CreatePolicyRequest& request) {
  pb::Policy policy = request.policy();
  TRY(validate_policy(policy));
  pb::ClusterMap map = TRY(load_map(context.store));
  if (map.policies_size() >= kMaxPolicyCount) {
    return make_error(ErrorCode::kNoSpace, "a cluster has at most {} policies", kMaxPolicyCount);
  }
  PolicyId last_id = 0;
  for (const pb::Policy& existing : map.policies()) {
    if (existing.name() == policy.name()) {
      return make_error(ErrorCode::kConflict, "policy '{}' already exists", policy.name());
    }
    last_id = std::max(last_id, existing.id());
  }
  policy.set_id(context.format_version >= 2 ? derive_policy_id(policy) : last_id + 1);
  if (const auto other = std::ranges::find(map.policies(), policy.id(), &pb::Policy::id);
      other != map.policies().end()) {
    return make_error(ErrorCode::kConflict,
                      "policy '{}' would get the ID of policy '{}'; choose another name",
                      policy.name(), other->name());
  }
  *map.add_policies() = policy;
  store_map_settings(context, std::move(map));
  return policy;
}

Status add_node(pb::ClusterMap& map, const pb::MetaNodeInfo& node) {
  if (node.id() == 0 || node.name().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "a metadata node needs a nonzero ID and a name");
  }
  TRY(rpc::parse_address(node.address()));
  pb::MetaNodeInfo* entry = nullptr;
  for (pb::MetaNodeInfo& other : *map.mutable_meta_nodes()) {
    if (other.id() == node.id() && other.name() == node.name()) {
      entry = &other;
    } else if (other.id() == node.id() || other.name() == node.name() ||
               other.address() == node.address()) {
      return make_error(ErrorCode::kConflict,
                        "metadata node {} (ID {}, address {}) has the same ID, name or address",
                        other.name(), other.id(), other.address());
    }
  }
  // A new node receives no replica before a heartbeat has shown that its program can apply the log.
  const bool is_down =
      map.format_version() >= kCheckedNodeFormatVersion && (entry == nullptr || entry->is_down());
  if (entry == nullptr) entry = map.add_meta_nodes();
  *entry = node;
  if (is_down) entry->set_is_down(true);
  entry->set_is_draining(false);
  return {};
}

Result<pb::Empty> add_meta_node(CommandContext& context, const pb::AddMetaNodeRequest& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  TRY(add_node(map, request.node()));
  plan_shard_placement(map);
  return store_map(context, std::move(map));
}

Result<pb::Empty> move_meta_node(CommandContext& context, const pb::MetaNodeInfo& request) {
  TRY(rpc::parse_address(request.address()));
  pb::ClusterMap map = TRY(load_map(context.store));
  for (pb::MetaNodeInfo& node : *map.mutable_meta_nodes()) {
    if (node.id() == request.id()) {
      node.set_address(request.address());
    } else if (node.address() == request.address()) {
      return make_error(ErrorCode::kConflict, "metadata node {} has address {}", node.name(),
                        node.address());
    }
  }
  return store_map(context, std::move(map));
}

Result<pb::Empty> remove_meta_node(CommandContext& context,
                                   const pb::RemoveMetaNodeRequest& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  auto& nodes = *map.mutable_meta_nodes();
  const auto node = std::ranges::find(nodes, request.node(), &pb::MetaNodeInfo::id);
  if (node == nodes.end()) {
    return make_error(ErrorCode::kNotFound, "no metadata node has ID {}", request.node());
  }
  node->set_is_draining(true);
  const auto remaining_count = std::ranges::count(nodes, false, &pb::MetaNodeInfo::is_draining);
  for (const pb::ShardInfo& shard : map.shards()) {
    if (shard.nodes_size() <= remaining_count) continue;
    return make_error(ErrorCode::kConflict,
                      "{} nodes would remain for the {} replicas of shard {}; add a node first",
                      remaining_count, shard.nodes_size(), shard.id());
  }
  plan_shard_placement(map);
  return store_map(context, std::move(map));
}

Result<pb::Empty> set_down_nodes(CommandContext& context, const pb::SetDownNodesRequest& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  bool has_changed = false;
  for (pb::MetaNodeInfo& node : *map.mutable_meta_nodes()) {
    const bool is_down = std::ranges::count(request.nodes(), node.id()) > 0;
    has_changed |= is_down != node.is_down();
    node.set_is_down(is_down);
  }
  if (!has_changed) return pb::Empty();
  plan_shard_placement(map);
  return store_map(context, std::move(map));
}

Result<pb::Empty> raise_cluster_format(CommandContext& context, const pb::FormatVersion& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  if (request.version() <= map.format_version()) return pb::Empty();
  map.set_format_version(request.version());
  if (request.version() >= 3) plan_shard_placement(map);
  return store_map(context, std::move(map));
}

Result<pb::Empty> set_shard_count(CommandContext& context,
                                  const pb::SetShardCountRequest& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  const uint32_t minimum = map.shards_size() + (map.has_new_shard() ? 1 : 0);
  if (request.shard_count() < minimum || request.shard_count() > meta_protocol::kMaxShardCount) {
    return make_error(ErrorCode::kInvalidArgument, "shard count {} is not between {} and {}",
                      request.shard_count(), minimum, meta_protocol::kMaxShardCount);
  }
  map.set_target_shard_count(request.shard_count());
  plan_shard_placement(map);
  return store_map(context, std::move(map));
}

Result<pb::Empty> confirm_shard_members(CommandContext& context, const pb::ShardInfo& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  if (!complete_placement_step(map, request)) return pb::Empty();
  plan_shard_placement(map);
  return store_map(context, std::move(map));
}

Result<pb::Empty> discard_new_shard(CommandContext& context, const pb::ShardInfo& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  if (!start_discarding_new_shard(map, request)) return pb::Empty();
  plan_shard_placement(map);
  return store_map(context, std::move(map));
}

Result<pb::MapVersion> get_map_version(QueryContext& context, const pb::Empty& /*request*/) {
  // The node's cached map is updated before a command that changed it is acknowledged.
  pb::MapVersion reply;
  reply.set_version(context.cluster.get_map().version());
  return reply;
}

Status check_initial_shard(const pb::ClusterMap& map, ShardId id) {
  const pb::ShardInfo& shard = *find_shard(map, id);
  std::set<NodeId> known_nodes;
  for (const pb::MetaNodeInfo& node : map.meta_nodes()) {
    if (is_assigned(shard, node.id())) known_nodes.insert(node.id());
  }
  if (shard.id() == id && !known_nodes.empty() && std::ssize(known_nodes) == shard.nodes_size()) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "shard {0} needs ID {0} and a list of distinct metadata nodes", id);
}

}  // namespace

Result<pb::ClusterMap> complete_initial_map(pb::ClusterMap map) {
  const uint32_t shard_count = map.shards_size();
  if (map.cluster_id() == 0 || map.lease_period_ms() == 0 || map.capability_keys().empty() ||
      map.policies().empty() || !map.depots().empty() || shard_count == 0 ||
      shard_count > meta_protocol::kMaxShardCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a new cluster needs an ID, a lease period, a capability key, a policy, 1 to "
                      "{} shards and no depot",
                      meta_protocol::kMaxShardCount);
  }
  for (const pb::Policy& policy : map.policies()) TRY(validate_policy(policy));
  pb::ClusterMap checked_nodes;
  for (const pb::MetaNodeInfo& node : map.meta_nodes()) TRY(add_node(checked_nodes, node));
  for (ShardId shard = 0; shard < shard_count; ++shard) TRY(check_initial_shard(map, shard));
  map.set_version(std::max<uint64_t>(map.version(), 1));
  map.set_format_version(op::kFormatVersion);
  map.set_target_shard_count(shard_count);
  if (map.replica_count() == 0) {
    map.set_replica_count(std::max<uint32_t>(kDefaultReplicaCount, map.shards(0).nodes_size()));
  }
  return map;
}

void register_cluster(Registry& registry) {
  register_rule_table(registry);
  register_security(registry);
  register_map_settings(registry);
  register_depot_table(registry);
  register_maintenance(registry);
  register_policy_demands(registry);
  registry.add_command(op::kCreatePolicy, create_policy);
  registry.add_command(op::kAddMetaNode, add_meta_node);
  registry.add_command(op::kMoveMetaNode, move_meta_node);
  registry.add_command(op::kRemoveMetaNode, remove_meta_node);
  registry.add_command(op::kSetShardCount, set_shard_count);
  registry.add_command(op::kConfirmShardMembers, confirm_shard_members);
  registry.add_command(op::kDiscardNewShard, discard_new_shard);
  registry.add_query(op::kGetMapVersion, get_map_version);
  registry.add_command(op::kSetDownNodes, set_down_nodes);
  registry.add_command(op::kRaiseClusterFormat, raise_cluster_format);
  registry.add_monitor<MetaNodeMonitor>();
  registry.add_leader_call(op::kMetaNodeHeartbeat, &MetaNodeMonitor::handle_heartbeat);
  registry.add_leader_call(op::kListLaggingReplicas, &MetaNodeMonitor::list_lagging_replicas);
  registry.add_monitor<DepotMonitor, MapChanged>();
  registry.add_leader_call(op::kDepotHeartbeat, &DepotMonitor::handle_heartbeat);
  registry.add_leader_call(op::kReportUnreachableDepots, &DepotMonitor::handle_client_report);
  registry.add_leader_call(op::kListFaultyClients, &DepotMonitor::list_faulty_clients);
}

}  // namespace exnode::meta
