#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the operations of protocol/operations/cluster.h, which shard 0 serves.
void register_cluster(Registry& registry);

/// Checks the map of a new cluster, and fills in its version and counts where they are unset.
Result<pb::ClusterMap> complete_initial_map(pb::ClusterMap map);

}  // namespace exnode::meta
