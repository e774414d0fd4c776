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

/// Returns whether the policy's tier is too full for migration to code staged bytes.
bool lacks_coding_space(const pb::Policy& policy, const ClusterView& cluster);

/// Returns how many of a segment's `fragment_count` fragments each room of `tier` holds at most if
/// they are spread in proportion to the rooms' depots. Takes one pass over the depots.
absl::flat_hash_map<std::string_view, uint32_t> compute_room_shares(const ClusterView& cluster,
                                                                    std::string_view tier,
                                                                    uint32_t fragment_count);

struct PlacementOptions {
  bool is_staged = false;
  SpaceClass space_class = SpaceClass::kUser;
  std::span<const DepotId> excluded_depots;
  uint64_t fragment_length = 0;   ///< 0 if it is not known in advance.
  bool ignores_capacity = false;  ///< Only the free space of a depot's file system counts.
  /// The fraction of a depot's used and free bytes that stays free besides `space_class`'s reserve.
  double headroom_fraction = 0;
};

/// Returns true if `depot` has space for a new fragment under `options`.
bool has_space(const pb::DepotInfo& depot, const PlacementOptions& options);

/// The depots that may hold one fragment of a segment.
struct FragmentLocation {
  DepotId depot = 0;
  DepotId pending_depot = 0;  ///< The target of a replacement in progress, or 0.
};

/// Trades the depots that supply a rebuild against the probability that simultaneous losses destroy
/// a segment. journal/copysets.md compares values.
struct CopysetOptions {
  /// On a large tier, each of this many rings is divided into disjoint copysets. With 0, every tier
  /// is treated as a small one.
  size_t partition_count = 16;
  /// On a small tier, a copyset starts at any depot of one of this many rings.
  size_t ring_count = 4;
};

/// Places fragments on copysets: runs of neighbors on a few rings of each tier's depots. The rings
/// depend only on the topology, so all shards use the same copysets. Immutable and thread-safe.
/// Errors are those of check_placeable.
class Placer {
 public:
  explicit Placer(std::shared_ptr<const ClusterView> cluster, CopysetOptions options = {});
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
  /// whichever of the other fragments' pending replacements complete. It prefers a room that is
  /// below its share of the fragments.
  Result<DepotId> place_replacement(const pb::Policy& policy, const PlacementOptions& options,
                                    std::span<const FragmentLocation> fragments,
                                    size_t fragment_index, std::mt19937_64& random) const;

 private:
  struct Tiers;

  std::shared_ptr<const ClusterView> cluster_;
  std::unique_ptr<const Tiers> tiers_;
};

}  // namespace exnode
