#pragma once

#include <vector>

#include "cli/metadata_health.h"
#include "proto/cluster_map.pb.h"

namespace exnode::cli {

/// Describes the depots that are faulty, silent or full. A silent one that drains is retired.
std::vector<Diagnosis> diagnose_depots(const pb::ClusterMap& map);

}  // namespace exnode::cli
