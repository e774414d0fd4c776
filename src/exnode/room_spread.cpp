#include "exnode/room_spread.h"

#include <algorithm>

namespace exnode {
namespace {

/// Allows for rooms of the same design whose disks differ slightly in size.
constexpr double kCapacityTolerance = 1.05;

}  // namespace

RoomBalance::RoomBalance(const ClusterView& cluster, std::string_view tier) {
  struct Room {
    uint64_t depot_count = 0;
    double capacity_bytes = 0;
  };
  absl::flat_hash_map<std::string_view, Room> rooms;
  double total_bytes = 0;
  double max_room_bytes = 0;
  for (const pb::DepotInfo& depot : cluster.get_map().depots()) {
    if (depot.tier() != tier || depot.state() == pb::DEPOT_STATE_REPLACED || depot.is_draining())
      continue;
    const auto capacity_bytes = static_cast<double>(depot.capacity_bytes());
    Room& room = rooms[depot.room()];
    ++depot_count_;
    total_bytes += capacity_bytes;
    max_room_depot_count_ = std::max(max_room_depot_count_, ++room.depot_count);
    max_room_bytes = std::max(max_room_bytes, room.capacity_bytes += capacity_bytes);
  }
  max_room_capacity_fraction_ = max_room_bytes / std::max(total_bytes, 1.0);
}

bool RoomBalance::allows_spread(uint32_t fragment_count, uint32_t parity_count) const {
  return max_room_depot_count_ * fragment_count <= depot_count_ * parity_count &&
         max_room_capacity_fraction_ * fragment_count <= kCapacityTolerance * parity_count;
}

}  // namespace exnode
