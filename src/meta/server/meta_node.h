#pragma once

#include <memory>

#include "common/config.h"
#include "common/daemon.h"
#include "common/error.h"
#include "proto/cluster_map.pb.h"

namespace exnode::meta {

struct Registry;

/// Prepares `config.data_dir` for a founding node of a new cluster. Every founding node must be
/// given the same `initial_map` (cluster ID, lease period, nodes, shards, policies, a capability
/// key; no depots), once in the cluster's life. A node that starts on an unformatted directory only
/// ever joins an existing cluster. Fails with kConflict if the directory is already in use.
Status format_meta_node(const MetaConfig& config, const pb::ClusterMap& initial_map);

/// Returns once the node accepts connections; its shards elect their leaders later.
Result<std::unique_ptr<Daemon>> start_meta_node(const MetaConfig& config);
/// Runs the modules of `registry`, beside sessions and the cluster map, instead of the file system.
Result<std::unique_ptr<Daemon>> start_meta_node(const MetaConfig& config, Registry registry);

}  // namespace exnode::meta
