#pragma once

#include <set>
#include <vector>

#include "common/ids.h"
#include "proto/cluster_map.pb.h"

namespace exnode::meta {

inline constexpr size_t kWitnessCount = 3;

/// Returns up to kWitnessCount depots that are up, not draining and not in `excluded`, sorted by
/// ID. It prefers, in this order: distinct rooms, distinct hosts, hosts without a replica of
/// `shard`, staging tiers, and the members of `current`.
std::vector<DepotId> select_witness_depots(const pb::ClusterMap& map, ShardId shard,
                                           const std::vector<DepotId>& current,
                                           const std::set<DepotId>& excluded);

}  // namespace exnode::meta
