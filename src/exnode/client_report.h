#pragma once

#include <fmt/format.h>

#include <string_view>

#include "proto/depot_health.pb.h"

// The health that the cluster map lists for a depot that some client cannot reach. All clients then
// contact the depot, which takes itself out of service if none of their requests arrives.
namespace exnode {

inline constexpr std::string_view kClientReportPrefix = "it does not answer client ";

inline pb::DepotHealth make_client_report(std::string_view client_name) {
  pb::DepotHealth health;
  health.set_condition(pb::DepotHealth::CONDITION_IMPAIRED);
  health.set_cause(fmt::format("{}'{}'", kClientReportPrefix, client_name));
  return health;
}

/// Returns whether clients must show that they reach a depot in this health.
inline bool is_reachability_in_doubt(const pb::DepotHealth& health) {
  return health.condition() == pb::DepotHealth::CONDITION_UNREACHABLE ||
         health.cause().starts_with(kClientReportPrefix);
}

}  // namespace exnode
