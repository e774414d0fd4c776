#include "meta/cluster/module.h"

#include <algorithm>
#include <set>

#include "client/meta/protocol.h"
#include "exnode/policy.h"
#include "meta/cluster/depot_monitor.h"
#include "meta/cluster/map_table.h"
#include "meta/cluster/meta_node_monitor.h"
#include "meta/cluster/rule_table.h"
#include "meta/cluster/security.h"
#include "meta/cluster/shard_placement.h"
#include "meta/store/system_keys.h"
#include "rpc/address.h"

namespace exnode::meta {
namespace {

constexpr int kMaxPolicyCount = 1024;
constexpr uint32_t kDefaultReplicaCount = 3;

Result<pb::DepotInfo*> find_depot(pb::ClusterMap& map, DepotId id) {
  auto& depots = *map.mutable_depots();
  // IDs are dense, as a depot never leaves the map.
  if (id == 0 || id > uint32_t(depots.size())) {
    return make_error(ErrorCode::kNotFound, "no depot has ID {}", id);
  }
  return &depots[static_cast<int>(id - 1)];
}

/// A new disk replaces the depot of its name. One that still runs elsewhere means that a
/// configuration was copied, and replacing it would discard its fragments.
Status check_name_is_free(const pb::ClusterMap& map, const pb::DepotInfo& info) {
  for (const pb::DepotInfo& other : map.depots()) {
    if (other.name() == info.name() && other.state() == pb::DEPOT_STATE_UP &&
        other.address() != info.address()) {
      return make_error(ErrorCode::kConflict, "name='{}' belongs to the running depot at {}",
                        info.name(), other.address());
    }
  }
  return {};
}

Result<pb::RegisterDepotReply> register_depot(CommandContext& context,
                                              const pb::RegisterDepotRequest& request) {
  const pb::DepotInfo& info = request.depot();
  if (request.disk_id() == 0 || info.name().empty() || info.tier().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "a depot needs a disk ID, a name and a tier");
  }
  pb::ClusterMap map = TRY(load_map(context.store));
  const Key disk_key = system_keys::make_disk_key(request.disk_id());
  auto reply = context.store.load<pb::RegisterDepotReply>(disk_key);
  if (!reply) {
    TRY(check_name_is_free(map, info));
    map.add_depots()->set_tier(info.tier());
    reply.emplace().set_depot(map.depots_size());
    context.store.store(disk_key, *reply);
  }
  pb::DepotInfo& depot = *TRY(find_depot(map, reply->depot()));
  if (depot.tier() != info.tier() && info.used_bytes() > 0) {
    return make_error(ErrorCode::kConflict,
                      "depot {} holds data of tier {}; drain it before it moves to tier {}",
                      info.name(), depot.tier(), info.tier());
  }
  for (pb::DepotInfo& other : *map.mutable_depots()) {
    if (other.name() == info.name()) other.set_state(pb::DEPOT_STATE_REPLACED);
  }
  const bool is_draining = depot.is_draining();
  depot = info;
  depot.set_id(reply->depot());
  depot.set_state(pb::DEPOT_STATE_UP);
  depot.set_is_draining(is_draining);
  store_map(context, std::move(map), reply->depot());
  return *reply;
}

Result<pb::Empty> update_depots(CommandContext& context, const pb::UpdateDepotsRequest& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  if (map.version() != request.map_version()) {
    return make_error(ErrorCode::kConflict, "the cluster map has changed");
  }
  for (const pb::DepotInfo& update : request.depots()) {
    pb::DepotInfo& depot = *TRY(find_depot(map, update.id()));
    depot.set_state(update.state());
    copy_space(update, depot);
  }
  return store_map(context, std::move(map));
}

Result<pb::Empty> set_depot_draining(CommandContext& context,
                                     const pb::SetDepotDrainingRequest& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  TRY(find_depot(map, request.depot()))->set_is_draining(request.is_draining());
  return store_map(context, std::move(map));
}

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
  policy.set_id(last_id + 1);
  *map.add_policies() = policy;
  store_map(context, std::move(map));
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
  if (entry == nullptr) entry = map.add_meta_nodes();
  *entry = node;
  entry->set_is_draining(false);
  return {};
}

Result<pb::Empty> add_meta_node(CommandContext& context, const pb::AddMetaNodeRequest& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  TRY(add_node(map, request.node()));
  plan_shard_placement(map);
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
  registry.add_command(op::kRegisterDepot, register_depot);
  registry.add_command(op::kUpdateDepots, update_depots);
  registry.add_command(op::kSetDepotDraining, set_depot_draining);
  registry.add_command(op::kCreatePolicy, create_policy);
  registry.add_command(op::kAddMetaNode, add_meta_node);
  registry.add_command(op::kRemoveMetaNode, remove_meta_node);
  registry.add_command(op::kSetShardCount, set_shard_count);
  registry.add_command(op::kConfirmShardMembers, confirm_shard_members);
  registry.add_command(op::kDiscardNewShard, discard_new_shard);
  registry.add_query(op::kGetMapVersion, get_map_version);
  registry.add_command(op::kSetDownNodes, set_down_nodes);
  registry.add_command(op::kRaiseClusterFormat, raise_cluster_format);
  registry.add_service<MetaNodeMonitor>();
  registry.add_leader_call(op::kMetaNodeHeartbeat, &MetaNodeMonitor::handle_heartbeat);
  registry.add_leader_call(op::kListLaggingReplicas, &MetaNodeMonitor::list_lagging_replicas);
  registry.add_service<DepotMonitor, MapChanged>();
  registry.add_leader_call(op::kDepotHeartbeat, &DepotMonitor::handle_heartbeat);
}

}  // namespace exnode::meta
