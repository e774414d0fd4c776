#pragma once

#include <absl/container/inlined_vector.h>

#include <string_view>
#include <vector>

#include "exnode/cluster_view.h"
#include "proto/exnode.pb.h"

namespace exnode {

enum class FragmentState : uint8_t {
  kEmpty,  ///< Holds no byte, so its depot does not matter.
  // These protect the segment.
  kHealthy,
  kDraining,
  kMisplaced,  ///< Its depot's labels break the policy's tier, host or room rule.
  // These do not.
  kDown,  ///< Not replaced yet, as its depot may return.
  kLost,
  kDamaged,
};

std::string_view get_state_name(FragmentState state);

/// What is known beyond the cluster map. Bit N of each mask describes fragment N.
struct FragmentEvidence {
  uint64_t damaged_mask = 0;
  uint64_t unreachable_mask = 0;  ///< Its depot has just failed to answer.
  uint64_t present_mask = 0;      ///< Its depot has just listed it as intact.
};

struct SegmentHealth {
  absl::InlinedVector<FragmentState, 16> fragments;
  /// Lost and damaged ones, then misplaced and draining ones.
  std::vector<AllocationId> allocations_to_replace;
  /// How many more depots it can lose. Negative if too few fragments protect it.
  int spare_count = 0;
  bool is_degraded = false;    ///< A fragment is down, lost or damaged.
  bool needs_rebuild = false;  ///< A fragment is lost or damaged.
  bool is_misplaced = false;
  bool is_draining = false;
  /// Also counts fragments that no longer protect it but are still served, as by a read-only disk.
  bool is_readable = true;
  /// Also counts damaged fragments, whose intact blocks may suffice.
  bool is_rebuildable = true;
};

/// The one computation of health (I10), for repair, `status`, `show`, `fsck` and the metrics.
SegmentHealth assess_segment(const pb::Segment& segment, const ClusterView& cluster,
                             const FragmentEvidence& evidence);

/// Returns the depots of the fragments that would be misplaced if all depots were in service.
std::vector<DepotId> list_misplaced_depots(const pb::Segment& segment, const ClusterView& cluster);

/// Returns whether bytes that are added to the open `segment` could be misplaced.
bool is_placement_outdated(const pb::Segment& segment, const ClusterView& cluster);

/// Returns whether the layout of `segment` survives fewer depots or rooms than `policy` promises.
bool is_underprotected(const pb::Segment& segment, PolicyId policy, const ClusterView& cluster);

/// Returns the depots whose tier, host or room differs between two versions of the cluster map.
std::vector<DepotId> list_relabeled_depots(const ClusterView& previous, const ClusterView& current);
bool has_same_labels(const pb::DepotInfo& first, const pb::DepotInfo& second);

/// The further simultaneous losses that a segment survives where its fragments are now.
struct LossTolerance {
  uint32_t depot_count = 0;
  uint32_t host_count = 0;
  uint32_t room_count = 0;
};

LossTolerance compute_loss_tolerance(const pb::Segment& segment, const SegmentHealth& health,
                                     const ClusterView& cluster);

std::string_view get_condition_name(const pb::DepotHealth& health);

/// Returns whether an operator has given `depot` up, by replacing it or by draining it while lost.
inline bool is_retired(const pb::DepotInfo& depot) {
  return depot.state() == pb::DEPOT_STATE_REPLACED ||
         (depot.state() == pb::DEPOT_STATE_LOST && depot.is_draining());
}

/// Returns whether a depot in this health is down, although it sends heartbeats.
inline bool is_out_of_service(const pb::DepotHealth& health) {
  return health.condition() >= pb::DepotHealth::CONDITION_UNWRITABLE;
}

}  // namespace exnode
