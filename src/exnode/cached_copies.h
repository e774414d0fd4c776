// A cached copy is one disposable copy of a file's bytes on the cache tier, beside its protected
// layout. docs/internals/copies.md describes the design.
#pragma once

#include <string_view>

#include "common/error.h"
#include "exnode/cluster_view.h"

namespace exnode {

inline constexpr uint32_t kCopyFormatVersion = 4;
inline constexpr std::string_view kCacheTier = "ssd";
/// Segment.policy of a segment of cached copies. No policy of the cluster map has this ID, so no
/// file has it, and neither a write nor a migration can map protected bytes to such a segment.
inline constexpr PolicyId kCopyPolicy = PolicyId{1} << 28;
/// An order is one allocation, so this is also how finely a large file spreads over depots.
inline constexpr uint64_t kMaxCopyOrderBytes = uint64_t{16} << 20;

inline bool holds_copies(const pb::Segment& segment) { return segment.policy() == kCopyPolicy; }

/// Returns the layout of a segment of cached copies.
const pb::Policy& get_copy_policy();

bool is_on_cache_tier(PolicyId policy, const ClusterView& cluster);

/// The space of the cache tier. Each limit is a number of used bytes, of files and copies together,
/// and they ascend.
struct CacheSpace {
  explicit CacheSpace(const ClusterView& cluster);

  /// Fails with kNoSpace or kPolicyUnsatisfiable unless the tier takes new copies.
  Status check_admission() const;
  /// Returns what new copies may take on `depot`.
  uint64_t get_admissible_bytes(const pb::DepotInfo& depot) const;
  /// Returns whether `depot` is so full that it must drop all copies.
  bool is_full(const pb::DepotInfo& depot) const;

  double max_fill = 0;  ///< The fraction of the tier, or of a depot, at which it has no copy.
  uint64_t used_bytes = 0;
  uint64_t compaction_limit = 0;  ///< From here on, mostly dead segments of copies are replaced.
  uint64_t admission_limit = 0;   ///< From here on, no copy is added.
  uint64_t eviction_limit = 0;    ///< From here on, the oldest copies are dropped.
  uint64_t full_limit = 0;        ///< From here on, all copies are dropped.
  /// What new copies may take, below the admission limit of the tier and of each depot.
  uint64_t admissible_bytes = 0;
};

}  // namespace exnode
