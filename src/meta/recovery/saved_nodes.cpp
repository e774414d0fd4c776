#include "meta/recovery/saved_nodes.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "meta/server/map_file.h"

namespace exnode::meta {
namespace {

std::filesystem::path make_path(const std::filesystem::path& directory, NodeId node_id) {
  return directory / fmt::format("meta_nodes.{}", node_id);
}

/// Returns an empty map unless the file belongs to the cluster of `map`.
pb::ClusterMap load_file(const std::filesystem::path& directory, NodeId node_id,
                         const pb::ClusterMap& map) {
  const auto stored = load_map_file(make_path(directory, node_id), node_id);
  if (!stored) spdlog::error("ignoring the saved list of metadata nodes: {}", stored.error());
  const pb::ClusterMap saved = stored.value_or(std::nullopt).value_or(pb::ClusterMap());
  return saved.cluster_id() == map.cluster_id() ? saved : pb::ClusterMap();
}

}  // namespace

Status save_nodes(const std::filesystem::path& directory, NodeId node_id,
                  const pb::ClusterMap& map) {
  pb::ClusterMap saved = load_file(directory, node_id, map);
  if (map.version() <= saved.version() ||
      std::ranges::equal(map.meta_nodes(), saved.meta_nodes(), {}, &pb::MetaNodeInfo::id,
                         &pb::MetaNodeInfo::id))
    return {};
  saved.set_cluster_id(map.cluster_id());
  saved.set_version(map.version());
  *saved.mutable_meta_nodes() = map.meta_nodes();
  return save_map_file(make_path(directory, node_id), node_id, saved);
}

std::vector<pb::MetaNodeInfo> load_saved_nodes(const std::filesystem::path& directory,
                                               NodeId node_id, const pb::ClusterMap& map) {
  const pb::ClusterMap saved = load_file(directory, node_id, map);
  std::vector<pb::MetaNodeInfo> nodes;
  if (saved.version() <= map.version()) return nodes;
  for (const pb::MetaNodeInfo& node : saved.meta_nodes()) {
    if (std::ranges::count(map.meta_nodes(), node.id(), &pb::MetaNodeInfo::id) == 0)
      nodes.push_back(node);
  }
  return nodes;
}

}  // namespace exnode::meta
