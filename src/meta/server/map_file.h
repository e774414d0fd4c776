#pragma once

#include <filesystem>
#include <optional>

#include "common/error.h"
#include "proto/cluster_map.pb.h"

// A node's copy of the cluster map, with which it serves after a restart while shard 0 is down.
namespace exnode::meta {

Status save_map_file(const std::filesystem::path& data_directory, const pb::ClusterMap& map);
Result<std::optional<pb::ClusterMap>> load_map_file(const std::filesystem::path& data_directory);

}  // namespace exnode::meta
