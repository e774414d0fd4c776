#include "exnode/repair_space.h"

#include <algorithm>

namespace exnode {

double get_outage_fraction(const ClusterView& cluster, std::string_view tier,
                           pb::DepotState min_state) {
  absl::flat_hash_map<std::string_view, double> absent_bytes_by_host;
  double total_bytes = 0;
  double absent_bytes = 0;
  double max_host_bytes = 0;
  for (const pb::DepotInfo& depot : cluster.get_map().depots()) {
    // A drain declares that the depot's fragments will not count again.
    if (depot.tier() != tier || depot.state() == pb::DEPOT_STATE_REPLACED || depot.is_draining())
      continue;
    const auto capacity_bytes = static_cast<double>(depot.capacity_bytes());
    total_bytes += capacity_bytes;
    if (depot.state() < min_state) continue;
    absent_bytes += capacity_bytes;
    max_host_bytes = std::max(max_host_bytes, absent_bytes_by_host[depot.host()] += capacity_bytes);
  }
  // The failure of one host is not a correlated outage, and is likely to be permanent.
  return (absent_bytes - max_host_bytes) / std::max(total_bytes, 1.0);
}

PlacementOptions get_deferrable_rebuild_limits(const ClusterView& cluster, std::string_view tier) {
  return {.space_class = SpaceClass::kMigration,
          .headroom_fraction = get_outage_fraction(cluster, tier, pb::DEPOT_STATE_DOWN)};
}

}  // namespace exnode
