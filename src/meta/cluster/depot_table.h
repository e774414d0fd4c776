#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the commands that change the cluster map's depots.
void register_depot_table(Registry& registry);

/// Adds an entry without a name for each ID up to `last_id` that `map` lacks. Returns false if
/// those are too many.
bool reserve_depot_ids(pb::ClusterMap& map, DepotId last_id);

}  // namespace exnode::meta
