#pragma once

#include "exnode/placement.h"
#include "exnode/segment_health.h"

// The space that a rebuild may take. See docs/internals/repair.md.
namespace exnode {

/// Returns whether the loss of one more depot would make the segment unreadable.
inline bool is_endangered(const SegmentHealth& health) {
  return health.is_degraded && health.spare_count <= 0;
}

/// Returns whether the replacement of a fragment only moves it, and so needs no further space.
inline bool is_moving(FragmentState state) {
  return state == FragmentState::kDraining || state == FragmentState::kMisplaced;
}

/// Returns the fraction of `tier` that a correlated outage has left in `min_state` or a worse one.
double get_outage_fraction(const ClusterView& cluster, std::string_view tier,
                           pb::DepotState min_state);

/// Returns the limits of a rebuild that is not urgent. It leaves the headroom for user writes, and
/// on each depot also the fraction of `tier` that a correlated outage has taken out of service.
/// Takes one pass over the depots.
PlacementOptions get_deferrable_rebuild_limits(const ClusterView& cluster, std::string_view tier);

}  // namespace exnode
