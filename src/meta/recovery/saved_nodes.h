#pragma once

#include <filesystem>
#include <vector>

#include "common/error.h"
#include "common/ids.h"
#include "proto/cluster_map.pb.h"

// A node keeps the list of metadata nodes in a `directory` outside its data_dir. On a copy from
// before the cluster grew, it thus knows that other nodes may have later changes.
namespace exnode::meta {

/// Saves the nodes of `map` if they differ from the saved ones and `map` is newer.
Status save_nodes(const std::filesystem::path& directory, NodeId node_id,
                  const pb::ClusterMap& map);

/// Returns the saved nodes that the older `map` lacks. An unreadable file is logged and ignored.
std::vector<pb::MetaNodeInfo> load_saved_nodes(const std::filesystem::path& directory,
                                               NodeId node_id, const pb::ClusterMap& map);

}  // namespace exnode::meta
