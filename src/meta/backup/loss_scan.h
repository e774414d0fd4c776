#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "exnode/cluster_view.h"
#include "meta/store/store.h"

namespace exnode::meta {

/// Searches the held allocations that are lost or damaged for a segment that a restore could not
/// read. A repair cannot help a stopped archiver, whose restore point names the old fragments.
class LossScan {
 public:
  LossScan(const Reader& store, const ClusterView& cluster);

  /// Takes a bounded step. Returns false once the scan has ended.
  bool continue_scan(const Reader& store, const ClusterView& cluster);
  bool has_found_loss() const { return std::ssize(unattributed_depots_) > min_spare_count_; }
  /// Returns whether any held fragment is lost or damaged.
  bool has_found_degradation() const {
    return !lost_masks_.empty() || !unattributed_depots_.empty();
  }

 private:
  std::set<DepotId> remaining_depots_;  ///< After them comes the index of damaged allocations.
  std::pair<DepotId, AllocationId> cursor_;
  /// Bit N is set if a held allocation of the segment's fragment N is lost or damaged.
  absl::flat_hash_map<SegmentId, uint64_t> lost_masks_;
  /// The further losses that every visited segment, and every policy, tolerates.
  int min_spare_count_ = INT_MAX;
  /// Those with a lost record of version 4, which may be a fragment of any segment.
  std::set<DepotId> unattributed_depots_;
};

}  // namespace exnode::meta
