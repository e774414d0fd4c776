#include "exnode/capacity.h"

#include <algorithm>
#include <bit>
#include <map>

#include "exnode/placement.h"
#include "exnode/policy.h"
#include "exnode/rules.h"

namespace exnode {
namespace {

uint64_t subtract_bytes(uint64_t total, uint64_t part) { return total - std::min(total, part); }

/// Adds up byte counts of depots, without exceeding the limit of any local file system.
class FileSystemSum {
 public:
  /// `limit` is the byte count that the depot would have if it had no configured capacity.
  void add_depot(uint64_t file_system_id, uint64_t byte_count, uint64_t limit) {
    if (file_system_id == 0) {
      total_ += byte_count;
      return;
    }
    Share& share = shares_[file_system_id];
    total_ -= std::min(share.byte_count, share.limit);
    share = {share.byte_count + byte_count, std::min(share.limit, limit)};
    total_ += std::min(share.byte_count, share.limit);
  }

  uint64_t get_total() const { return total_; }

 private:
  struct Share {
    uint64_t byte_count = 0;
    uint64_t limit = UINT64_MAX;
  };

  absl::flat_hash_map<uint64_t, Share> shares_;
  uint64_t total_ = 0;
};

/// The bytes that one SpaceClass may add to a depot, and to its file system.
struct DepotSpace {
  const pb::DepotInfo* depot;
  uint64_t file_system_id;
  uint64_t spare_bytes;
  uint64_t file_system_spare_bytes;

  void add_to(FileSystemSum& sum, uint64_t max_bytes = UINT64_MAX) const {
    sum.add_depot(file_system_id, std::min(spare_bytes, max_bytes), file_system_spare_bytes);
  }
};

std::vector<DepotSpace> list_spaces(const ClusterView& cluster, std::string_view tier,
                                    std::optional<SpaceClass> space_class) {
  std::vector<DepotSpace> spaces;
  absl::flat_hash_map<uint64_t, int> depot_counts;
  for (const pb::DepotInfo& depot : cluster.get_map().depots()) {
    if (depot.tier() != tier || !accepts_fragments(depot)) continue;
    const uint64_t reserved_bytes = space_class ? get_reserved_bytes(depot, *space_class) : 0;
    const auto& file_system = get_file_system(cluster, depot);
    spaces.push_back({&depot, file_system.id(), subtract_bytes(depot.free_bytes(), reserved_bytes),
                      subtract_bytes(file_system.free_bytes(), reserved_bytes)});
    ++depot_counts[file_system.id()];
  }
  // Most depots have their own file system, and are then summed without a hash lookup.
  for (DepotSpace& space : spaces) {
    if (depot_counts[space.file_system_id] == 1) space.file_system_id = 0;
  }
  return spaces;
}

uint64_t sum_spaces(const std::vector<DepotSpace>& spaces, uint64_t max_depot_bytes = UINT64_MAX) {
  FileSystemSum sum;
  for (const DepotSpace& space : spaces) space.add_to(sum, max_depot_bytes);
  return sum.get_total();
}

}  // namespace

TierCapacity get_tier_capacity(const ClusterView& cluster, std::string_view tier) {
  FileSystemSum capacity;
  FileSystemSum unused;
  uint64_t used_bytes = 0;
  for (const pb::DepotInfo& depot : cluster.get_map().depots()) {
    if (depot.tier() != tier || depot.state() == pb::DEPOT_STATE_LOST ||
        depot.state() == pb::DEPOT_STATE_REPLACED) {
      continue;
    }
    const auto& file_system = get_file_system(cluster, depot);
    capacity.add_depot(file_system.id(), depot.capacity_bytes(), file_system.capacity_bytes());
    used_bytes += depot.used_bytes();
    if (!depot.is_draining()) {
      unused.add_depot(file_system.id(), depot.free_bytes(), file_system.free_bytes());
    }
  }
  return {.capacity_bytes = capacity.get_total(),
          .used_bytes = used_bytes,
          .free_bytes = sum_spaces(list_spaces(cluster, tier, std::nullopt)),
          .available_bytes = sum_spaces(list_spaces(cluster, tier, SpaceClass::kUser)),
          .unused_bytes = unused.get_total()};
}

uint64_t get_placeable_bytes(const pb::Policy& policy, const ClusterView& cluster,
                             std::optional<SpaceClass> space_class) {
  const std::vector<DepotSpace> spaces = list_spaces(cluster, policy.tier(), space_class);
  std::map<std::string_view, std::map<std::string_view, FileSystemSum>> rooms;
  for (const DepotSpace& space : spaces)
    space.add_to(rooms[space.depot->room()][space.depot->host()]);
  const uint64_t fragment_count = get_fragment_count(policy);
  // Segments whose fragment lengths add up to `length` put at most that many bytes on one host, and
  // the room limit times as many in one room.
  const auto can_place = [&](uint64_t length) {
    uint64_t tier_bytes = 0;
    for (const auto& [room, hosts] : rooms) {
      uint64_t room_bytes = 0;
      for (const auto& [host, sum] : hosts) room_bytes += std::min(sum.get_total(), length);
      tier_bytes += std::min(room_bytes, get_room_limit(policy) * length);
    }
    // Depots with different host labels may share a file system too.
    return std::min(tier_bytes, sum_spaces(spaces, length)) >= fragment_count * length;
  };
  uint64_t length = 0;
  for (uint64_t step = std::bit_floor(sum_spaces(spaces) / fragment_count); step > 0; step /= 2) {
    if (can_place(length + step)) length += step;
  }
  return length * policy.data_count();
}

PlaceableSpace get_placeable_space(const ClusterView& cluster, std::string_view tier) {
  const pb::RuleSet& rules = cluster.get_map().rule_set();
  std::optional<PlaceableSpace> space;
  for (const pb::Policy& policy : cluster.get_map().policies()) {
    // Policies cannot be deleted, so the others may have no file.
    if (policy.tier() != tier || (space && !is_rule_target(rules, policy.id()) &&
                                  std::ranges::count(cluster.get_map().policy_demands(),
                                                     policy.id(), &pb::PolicyDemand::policy) == 0))
      continue;
    if (const Status status = check_placeable(policy, cluster);
        !status && status.error().code != ErrorCode::kNoSpace)
      continue;
    const auto get_raw_bytes = [&](std::optional<SpaceClass> space_class) {
      return get_placeable_bytes(policy, cluster, space_class) / policy.data_count() *
             get_fragment_count(policy);
    };
    if (const uint64_t free_bytes = get_raw_bytes(std::nullopt);
        !space || free_bytes < space->free_bytes)
      space = {.free_bytes = free_bytes, .available_bytes = get_raw_bytes(SpaceClass::kUser)};
  }
  if (!space) return {};
  for (const pb::DepotInfo& depot : cluster.get_map().depots()) {
    if (depot.tier() == tier && accepts_fragments(depot)) space->used_bytes += depot.used_bytes();
  }
  return *space;
}

uint64_t get_logical_bytes(const pb::Policy& policy, uint64_t raw_bytes) {
  return raw_bytes / get_fragment_count(policy) * policy.data_count();
}

}  // namespace exnode
