#pragma once

#include <algorithm>

#include "exnode/cluster_view.h"

namespace exnode {

inline constexpr Duration kMinRenewalInterval = 1s;

/// Returns the longest time between two lease renewals of a depot with one shard.
inline Duration get_renewal_interval(const ClusterView& cluster) {
  // Bounds an idle depot's request rate, however many shards there are.
  constexpr Duration kIntervalPerShard = 250ms;
  // Bounds the request rate of all idle depots together.
  constexpr Duration kIntervalPerShardAndDepot = 2500us;
  const Duration interval_per_shard =
      std::max(kIntervalPerShard, kIntervalPerShardAndDepot * cluster.get_map().depots_size());
  return std::min(cluster.get_lease_period() / 4,
                  std::max(kMinRenewalInterval, interval_per_shard * cluster.get_shard_count()));
}

}  // namespace exnode
