#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <random>
#include <span>
#include <vector>

#include "common/error.h"
#include "exnode/cluster_view.h"
#include "exnode/space.h"

namespace exnode {

/// Returns true if `depot` gets new fragments while it has space for them.
bool accepts_fragments(const pb::DepotInfo& depot);

/// Returns the tiers that may hold a segment, in order of preference.
absl::InlinedVector<std::string_view, 2> list_tiers(const pb::Policy& policy, bool is_staged);

/// Checks that a segment in the policy's own layout can be placed now. Fails with
/// kPolicyUnsatisfiable if too few depots, hosts or rooms are up, and with kNoSpace if only space
/// is lacking; the message names the cause. Takes one pass over the depots at most.
Status check_placeable(const pb::Policy& policy, const ClusterView& cluster,
                       SpaceClass space_class = SpaceClass::kUser);

struct PlacementOptions {
  bool is_staged = false;
  SpaceClass space_class = SpaceClass::kUser;
  std::span<const DepotId> excluded_depots;
  uint64_t fragment_length = 0;   ///< 0 if it is not known in advance.
  bool ignores_capacity = false;  ///< Only the free space of a depot's file system counts.
};

/// The depots that may hold one fragment of a segment.
struct FragmentLocation {
  DepotId depot = 0;
  DepotId pending_depot = 0;  ///< The target of a replacement in progress, or 0.
};

/// Places fragments on copysets: runs of neighbors on a few rings of each tier's depots. The rings
/// depend only on the topology, so all shards use the same copysets. Immutable and thread-safe.
/// Errors are those of check_placeable.
class Placer {
 public:
  static constexpr size_t kDefaultRingCount = 4;

  explicit Placer(std::shared_ptr<const ClusterView> cluster,
                  size_t ring_count = kDefaultRingCount);
  ~Placer();

  const ClusterView& get_cluster() const { return *cluster_; }

  /// Returns one depot for each fragment. Staged copies go to the staging tier if it can take them,
  /// else to the policy's own tier, and except in a compaction require that the policy's own layout
  /// is placeable.
  Result<std::vector<DepotId>> place_segment(const pb::Policy& policy,
                                             const PlacementOptions& options,
                                             std::mt19937_64& random) const;

  /// Like `count` calls of place_segment(), but each copyset starts where the previous one ended on
  /// one ring. Independent choices would load a small tier unevenly, and its busiest depot bounds
  /// a job's rate.
  Result<std::vector<std::vector<DepotId>>> place_segments(const pb::Policy& policy,
                                                           const PlacementOptions& options,
                                                           size_t count,
                                                           std::mt19937_64& random) const;

  /// As place_segment(), but the fragments for which the policy's tier has no space go to other
  /// tiers, where they leave the headroom of user writes free. The host and room rules hold.
  Result<std::vector<DepotId>> place_across_tiers(const pb::Policy& policy,
                                                  const PlacementOptions& options,
                                                  std::mt19937_64& random) const;

  /// Returns a new depot for `fragments[fragment_index]`. The host and room rules then hold
  /// whichever of the other fragments' pending replacements complete.
  Result<DepotId> place_replacement(const pb::Policy& policy, const PlacementOptions& options,
                                    std::span<const FragmentLocation> fragments,
                                    size_t fragment_index, std::mt19937_64& random) const;

 private:
  struct Tiers;

  std::shared_ptr<const ClusterView> cluster_;
  std::unique_ptr<const Tiers> tiers_;
};

}  // namespace exnode
