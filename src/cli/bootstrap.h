#pragma once

#include <filesystem>
#include <span>

#include "cli/command.h"
#include "common/config.h"
#include "proto/cluster_map.pb.h"

namespace exnode::cli {

/// What is fixed when a cluster is created.
struct BootstrapOptions {
  uint32_t shard_count = 4;
  Duration lease_period = 20s;
};

void add_bootstrap_options(CLI::App& command, BootstrapOptions& options);

pb::MetaNodeInfo get_node_info(const MetaConfig& config);

/// Returns the first map of a new cluster, with a fresh ID and capability key.
Result<pb::ClusterMap> create_bootstrap_map(const BootstrapOptions& options,
                                            std::span<const MetaConfig> nodes);

Result<pb::ClusterMap> load_bootstrap_map(const std::filesystem::path& path);

}  // namespace exnode::cli
