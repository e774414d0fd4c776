#pragma once

#include <algorithm>
#include <cstdint>

#include "exnode/cluster_view.h"

namespace exnode {

/// Decides how full a depot may be and still receive a fragment. Each class leaves space for those
/// before it, so nothing can take the space that compaction needs (I11).
enum class SpaceClass : uint8_t {
  kCompaction,
  kRecovery,  ///< Urgent repair, and re-coding that makes bytes smaller on their tier.
  kUser,
  kMigration,
};

/// Returns the free bytes that `space_class` must leave on a depot, which the depot enforces.
uint64_t get_min_free_bytes(uint64_t capacity_bytes, SpaceClass space_class);

/// Returns the free bytes at which `depot` gets no new fragment of `space_class`. A fragment whose
/// length is not known in advance, as in all classes but kCompaction, still fits above that level.
uint64_t get_reserved_bytes(const pb::DepotInfo& depot, SpaceClass space_class);

/// Returns the used fraction of the depot's capacity.
inline double get_utilization(const pb::DepotInfo& depot) {
  return static_cast<double>(depot.used_bytes()) /
         static_cast<double>(std::max<uint64_t>(depot.capacity_bytes(), 1));
}

/// Returns the figures of the depot's local file system, with ID 0 if the map has no current ones.
const pb::FileSystemSpace& get_file_system(const ClusterView& cluster, const pb::DepotInfo& depot);

/// Returns the length limit of a new segment: whole stripes, so few that a copy of the segment fits
/// in the space of SpaceClass::kCompaction. Takes one pass over the depots.
uint64_t get_max_segment_length(const pb::Policy& policy, const ClusterView& cluster,
                                bool is_staged = false);

}  // namespace exnode
