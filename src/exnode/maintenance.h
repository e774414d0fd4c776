#pragma once

#include <algorithm>

#include "proto/cluster_map.pb.h"

namespace exnode {

inline bool is_in_scope(const pb::MaintenanceScope& scope, const pb::DepotInfo& depot) {
  return depot.state() != pb::DEPOT_STATE_REPLACED &&
         (scope.room().empty() ? scope.host() == depot.host() : scope.room() == depot.room());
}

inline bool is_same_scope(const pb::MaintenanceScope& first, const pb::MaintenanceScope& second) {
  return first.room() == second.room() && first.host() == second.host();
}

inline bool is_in_maintenance(const pb::ClusterMap& map, const pb::DepotInfo& depot) {
  return std::ranges::any_of(map.maintenance_windows(), [&](const pb::MaintenanceWindow& window) {
    return is_in_scope(window.scope(), depot);
  });
}

}  // namespace exnode
