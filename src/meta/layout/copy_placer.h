#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "exnode/placement.h"

namespace exnode::meta {

/// Chooses the depots of a shard's segments of cached copies. A depot that passes its limit drops
/// all its copies, so the segments that the cluster map does not show yet count as used space.
class CopyPlacer {
 public:
  Result<DepotId> place_segment(const Placer& placer, std::span<const DepotId> failed_depots,
                                TimePoint now, std::mt19937_64& random);

 private:
  std::deque<std::pair<TimePoint, DepotId>> recent_segments_;
  absl::flat_hash_map<DepotId, int64_t> recent_counts_;  ///< Of `recent_segments_`.
};

}  // namespace exnode::meta
