#pragma once

#include <fmt/format.h>

#include <string_view>
#include <vector>

#include "common/ids.h"
#include "proto/cluster_map.pb.h"

// The health that the cluster map lists for a depot that some client cannot reach. All clients then
// contact the depot, which takes itself out of service if none of their requests arrives.
namespace exnode {

inline constexpr std::string_view kClientReportPrefix = "it does not answer client ";
inline constexpr std::string_view kLatencyReportPrefix = "it answers client ";

inline pb::DepotHealth make_client_report(std::string_view client_name) {
  pb::DepotHealth health;
  health.set_condition(pb::DepotHealth::CONDITION_IMPAIRED);
  health.set_cause(fmt::format("{}'{}'", kClientReportPrefix, client_name));
  return health;
}

inline pb::DepotHealth make_latency_report(std::string_view client_name) {
  pb::DepotHealth health;
  health.set_condition(pb::DepotHealth::CONDITION_IMPAIRED);
  health.set_cause(fmt::format("{}'{}' much later than the rest of its tier", kLatencyReportPrefix,
                               client_name));
  return health;
}

/// Returns whether the placement for all clients avoids a depot in this health. It does not for a
/// report that may describe the reporter's own link, as that client excludes the depot itself.
inline bool is_avoided_by_all(const pb::DepotHealth& health) {
  return health.condition() == pb::DepotHealth::CONDITION_IMPAIRED &&
         !health.cause().starts_with(kClientReportPrefix) &&
         (health.is_slow() || !health.cause().starts_with(kLatencyReportPrefix));
}

/// Returns whether clients must show that they reach a depot in this health.
inline bool is_reachability_in_doubt(const pb::DepotHealth& health) {
  return health.condition() == pb::DepotHealth::CONDITION_UNREACHABLE ||
         health.cause().starts_with(kClientReportPrefix);
}

/// Returns the depots that every client contacts. Only for these is a lack of requests evidence.
inline std::vector<DepotId> list_contacted_depots(const pb::ClusterMap& map) {
  // A client with a bad link reports every depot, which must not connect all clients to all depots.
  constexpr int kMaxReportedContactCount = 16;
  std::vector<DepotId> ids;
  int reported_count = 0;
  for (const pb::DepotInfo& depot : map.depots()) {
    if (depot.state() != pb::DEPOT_STATE_REPLACED && is_reachability_in_doubt(depot.health()) &&
        (depot.state() != pb::DEPOT_STATE_UP || ++reported_count <= kMaxReportedContactCount)) {
      ids.push_back(depot.id());
    }
  }
  return ids;
}

}  // namespace exnode
