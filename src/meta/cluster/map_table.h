#pragma once

#include "meta/context.h"

namespace exnode::meta {

/// Fails on any shard but shard 0.
Result<pb::ClusterMap> load_map(const Reader& store);

/// Stores `map` under a new version.
pb::Empty store_map(CommandContext& context, pb::ClusterMap map, DepotId registered_depot = 0);

}  // namespace exnode::meta
