#pragma once

#include <optional>
#include <string_view>

#include "exnode/space.h"

namespace exnode {

/// The raw bytes of a tier. A local file system that several depots share counts once.
struct TierCapacity {
  /// These two cover the depots whose fragments count, so also those that are down or draining.
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t free_bytes = 0;       ///< On the depots that accept fragments.
  uint64_t available_bytes = 0;  ///< The part of `free_bytes` that is not reserved from users.
  /// `free_bytes`, plus what depots that are down last had free.
  uint64_t unused_bytes = 0;
};

TierCapacity get_tier_capacity(const ClusterView& cluster, std::string_view tier);

/// Returns the logical bytes that still fit in the policy's own layout under its host and room
/// rules, which is 0 if it cannot be placed. Without `space_class`, the reserve counts as free.
uint64_t get_placeable_bytes(const pb::Policy& policy, const ClusterView& cluster,
                             std::optional<SpaceClass> space_class);

/// The raw bytes of a tier's depots that accept fragments.
struct PlaceableSpace {
  uint64_t used_bytes = 0;
  uint64_t free_bytes = 0;       ///< That segments can take under their host and room rules.
  uint64_t available_bytes = 0;  ///< The same, without the space that is reserved from users.
};

/// Returns the least space of the tier's first policy, and of the rules' targets and the demanded
/// policies on it. A policy that lacks depots, hosts or rooms does not count, since no free space
/// would help it; the result is empty if all do.
PlaceableSpace get_placeable_space(const ClusterView& cluster, std::string_view tier);

/// Returns the logical bytes that occupy `raw_bytes` in the policy's own layout.
uint64_t get_logical_bytes(const pb::Policy& policy, uint64_t raw_bytes);

}  // namespace exnode
