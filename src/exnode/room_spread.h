#pragma once

#include <string_view>

#include "exnode/cluster_view.h"

namespace exnode {

/// The size of a tier's largest room, which decides whether its segments can survive a room's loss.
class RoomBalance {
 public:
  /// Takes one pass over the depots. Those that are down count, as they may return.
  RoomBalance(const ClusterView& cluster, std::string_view tier);

  /// Returns whether the tier fills evenly if no room holds more than `parity_count` of each
  /// segment's `fragment_count` fragments.
  bool allows_spread(uint32_t fragment_count, uint32_t parity_count) const;

 private:
  uint64_t depot_count_ = 0;
  uint64_t max_room_depot_count_ = 0;
  double max_room_capacity_fraction_ = 0;
};

}  // namespace exnode
