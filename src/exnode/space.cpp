#include "exnode/space.h"

#include <algorithm>
#include <utility>

#include "common/buffer.h"
#include "exnode/placement.h"
#include "exnode/policy.h"

namespace exnode {
namespace {

constexpr uint64_t kMaxFragmentLength = 64 * kMiB;

/// Grows more slowly above 2 GiB, as it absorbs bursts of writes, which do not scale with size.
uint64_t get_reserve_unit(uint64_t capacity_bytes) {
  return std::min<uint64_t>(capacity_bytes / 100, 16 * kMiB + capacity_bytes / 500);
}

uint64_t get_max_fragment_length(uint64_t capacity_bytes, uint32_t fragments_per_reserve = 1) {
  return std::min(get_reserve_unit(capacity_bytes) / 2 / fragments_per_reserve, kMaxFragmentLength);
}

}  // namespace

uint64_t get_min_free_bytes(uint64_t capacity_bytes, SpaceClass space_class) {
  const uint64_t unit = get_reserve_unit(capacity_bytes);
  switch (space_class) {
    case SpaceClass::kCompaction:
      return unit / 4;  // For the depot's journal and index.
    case SpaceClass::kRecovery:
      return unit + unit / 4;
    case SpaceClass::kUser:
      return 2 * unit;
    case SpaceClass::kMigration:
      return 5 * unit + unit / 2;
  }
  std::unreachable();
}

uint64_t get_reserved_bytes(const pb::DepotInfo& depot, SpaceClass space_class) {
  const uint64_t min_free_bytes = get_min_free_bytes(depot.capacity_bytes(), space_class);
  if (space_class == SpaceClass::kCompaction) return min_free_bytes;
  return min_free_bytes + get_max_fragment_length(depot.capacity_bytes());
}

const pb::FileSystemSpace& get_file_system(const ClusterView& cluster, const pb::DepotInfo& depot) {
  return cluster.get_map().format_version() >= 2 ? depot.file_system()
                                                 : pb::FileSystemSpace::default_instance();
}

uint64_t get_max_segment_length(const pb::Policy& policy, const ClusterView& cluster,
                                bool is_staged) {
  struct Sharing {
    uint32_t depot_count = 0;
    uint64_t capacity_bytes = 0;
  };
  absl::flat_hash_map<uint64_t, Sharing> file_systems;
  uint64_t fragment_length = kMaxFragmentLength;
  for (const pb::DepotInfo& depot : cluster.get_map().depots()) {
    const bool is_in_tier =
        depot.tier() == policy.tier() || (is_staged && depot.tier() == policy.staging_tier());
    if (!is_in_tier || !accepts_fragments(depot)) continue;
    // The depots of an overcommitted file system have one reserve for all their fragments.
    uint32_t fragments_per_reserve = 1;
    if (const auto& file_system = get_file_system(cluster, depot); file_system.id() != 0) {
      Sharing& sharing = file_systems[file_system.id()];
      sharing = {sharing.depot_count + 1, sharing.capacity_bytes + depot.capacity_bytes()};
      if (sharing.capacity_bytes > file_system.capacity_bytes()) {
        fragments_per_reserve =
            std::min(sharing.depot_count, get_fragment_count(policy, is_staged));
      }
    }
    fragment_length = std::min(
        fragment_length, get_max_fragment_length(depot.capacity_bytes(), fragments_per_reserve));
  }
  const uint64_t cell_count = std::max<uint64_t>(fragment_length / policy.cell_size(), 1);
  return cell_count * policy.cell_size() * (is_staged ? 1 : policy.data_count());
}

}  // namespace exnode
