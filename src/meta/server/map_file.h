#pragma once

#include <filesystem>
#include <optional>

#include "common/error.h"
#include "common/ids.h"
#include "proto/cluster_map.pb.h"

// A node's copy of the cluster map, with which it serves after a restart while shard 0 is down. It
// is read before any other file, so it also states the owner and format version of the data_dir.
namespace exnode::meta {

inline constexpr const char* kMapFileName = "cluster_map";
inline constexpr const char* kRaftDirectory = "raft";
inline constexpr const char* kShardsDirectory = "shards";
/// The `node_id` of the founding map, which is such a file too.
inline constexpr NodeId kNoNode = 0;

/// Stores another record of a node in the format of a map file.
Status save_node_file(const std::filesystem::path& path, NodeId node_id, uint32_t format_version,
                      const google::protobuf::MessageLite& record);
/// Returns false if `path` does not exist. Fails if it was saved with another `node_id`.
Result<bool> load_node_file(const std::filesystem::path& path, NodeId node_id,
                            google::protobuf::MessageLite& record);

Status save_map_file(const std::filesystem::path& path, NodeId node_id, const pb::ClusterMap& map);

/// Returns nullopt if `path` does not exist. Fails if it was saved with another `node_id`.
Result<std::optional<pb::ClusterMap>> load_map_file(const std::filesystem::path& path,
                                                    NodeId node_id);

}  // namespace exnode::meta
