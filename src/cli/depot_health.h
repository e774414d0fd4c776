#pragma once

#include <chrono>
#include <set>
#include <vector>

#include "cli/metadata_health.h"
#include "common/ids.h"
#include "proto/cluster_map.pb.h"

namespace exnode::cli {

/// Describes the depots that are faulty, silent or full. A silent one that drains is retired.
std::vector<Diagnosis> diagnose_depots(const pb::ClusterMap& map);

std::chrono::seconds get_remaining_time(const pb::MaintenanceWindow& window);

/// Returns the shards that `map` lacks although running depots store their allocations.
std::set<ShardId> list_missing_shards(const pb::ClusterMap& map);

}  // namespace exnode::cli
