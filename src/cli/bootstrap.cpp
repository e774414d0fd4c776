#include "cli/bootstrap.h"

#include <map>
#include <set>

#include "common/random.h"
#include "common/units.h"
#include "exnode/capability.h"
#include "exnode/policy.h"
#include "meta/server/map_file.h"

namespace exnode::cli {
namespace {

constexpr size_t kReplicaCount = 3;
constexpr Duration kMinLeasePeriod = 5s;

/// Orders nodes so that neighbors, which share shards, are in different rooms where possible.
std::vector<NodeId> interleave_rooms(std::span<const MetaConfig> nodes) {
  std::map<std::string, size_t> room_sizes;
  std::multimap<size_t, NodeId> nodes_by_rank;
  for (const auto& node : nodes) nodes_by_rank.emplace(room_sizes[node.room]++, node.node_id);
  std::vector<NodeId> node_ids;
  node_ids.reserve(nodes.size());
  for (const auto& [rank, node_id] : nodes_by_rank) node_ids.push_back(node_id);
  return node_ids;
}

/// Takes the nodes from `first_index` of `node_ids` on, but a room's second only after all rooms.
std::vector<NodeId> select_shard_nodes(std::span<const MetaConfig> nodes,
                                       const std::vector<NodeId>& node_ids, size_t first_index) {
  std::vector<MetaConfig> rotated_nodes;
  for (size_t index = 0; index < node_ids.size(); ++index) {
    const NodeId node_id = node_ids[(first_index + index) % node_ids.size()];
    rotated_nodes.push_back(*std::ranges::find(nodes, node_id, &MetaConfig::node_id));
  }
  std::vector<NodeId> selected_ids = interleave_rooms(rotated_nodes);
  selected_ids.resize(std::min(kReplicaCount, nodes.size()));
  return selected_ids;
}

}  // namespace

void add_bootstrap_options(CLI::App& command, BootstrapOptions& options) {
  command.add_option("--meta-shards", options.shard_count, "Number of metadata shards")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  add_duration_option(command, "--lease-period", options.lease_period,
                      "Time within which orphaned allocations are reclaimed; at least 5s")
      ->check([](const std::string& text) {
        return parse_duration(text).value_or(kMinLeasePeriod) < kMinLeasePeriod
                   ? fmt::format("'{}' is below the minimum of 5s", text)
                   : "";
      });
}

pb::MetaNodeInfo get_node_info(const MetaConfig& config) {
  pb::MetaNodeInfo info;
  info.set_id(config.node_id);
  info.set_name(config.name);
  info.set_address(config.advertised_address);
  info.set_room(config.room);
  return info;
}

Result<pb::ClusterMap> create_bootstrap_map(const BootstrapOptions& options,
                                            std::span<const MetaConfig> nodes) {
  pb::ClusterMap map;
  map.set_version(1);
  map.set_cluster_id(generate_random_id());
  map.set_lease_period_ms(options.lease_period / 1ms);
  *map.add_capability_keys() = generate_capability_key(1);
  for (const auto& policy : make_default_policies()) *map.add_policies() = policy;
  std::set<std::string> known_keys;
  for (const auto& node : nodes) {
    for (const std::string& key : {fmt::format("node_id={}", node.node_id), "name=" + node.name,
                                   "the address " + node.advertised_address}) {
      if (known_keys.insert(key).second) continue;
      return make_error(ErrorCode::kInvalidArgument, "two nodes have {}", key);
    }
    *map.add_meta_nodes() = get_node_info(node);
  }
  const std::vector<NodeId> node_ids = interleave_rooms(nodes);
  for (ShardId shard_id = 0; shard_id < options.shard_count; ++shard_id) {
    auto& shard = *map.add_shards();
    shard.set_id(shard_id);
    for (const NodeId node_id : select_shard_nodes(nodes, node_ids, shard_id))
      shard.add_nodes(node_id);
  }
  return map;
}

Result<pb::ClusterMap> load_bootstrap_map(const std::filesystem::path& path) {
  auto map = meta::load_map_file(path, meta::kNoNode);
  if (!map && map.error().code == ErrorCode::kCorrupt) {
    return make_error(ErrorCode::kCorrupt, "{} is not a founding map from `exnode init`",
                      path.native());
  }
  if (auto found_map = TRY(std::move(map))) return std::move(*found_map);
  return make_error(ErrorCode::kNotFound, "the founding map {} does not exist", path.native());
}

}  // namespace exnode::cli
