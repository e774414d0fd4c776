#include "meta/backup/loss_scan.h"

#include <bit>

#include "exnode/segment_health.h"
#include "meta/layout/allocation_table.h"
#include "meta/layout/release_holds.h"
#include "meta/layout/segment_table.h"

namespace exnode::meta {
namespace {

constexpr int kAllocationsPerStep = 2048;

/// Returns the mask of the lost and damaged fragments that `segment` still names.
uint64_t get_unrepaired_mask(const Reader& store, const ClusterView& cluster, SegmentId segment) {
  const auto record = find_segment(store, segment);
  if (!record) return 0;
  const SegmentHealth health =
      assess_segment(record->segment(), cluster, {.damaged_mask = record->damaged_fragments()});
  uint64_t mask = 0;
  for (size_t index = 0; index < health.fragments.size(); ++index) {
    const FragmentState state = health.fragments[index];
    if (state == FragmentState::kLost || state == FragmentState::kDamaged)
      mask |= uint64_t{1} << index;
  }
  return mask;
}

}  // namespace

LossScan::LossScan(const Reader& store, const ClusterView& cluster) {
  for (const pb::Policy& policy : cluster.get_map().policies())
    min_spare_count_ = std::min(min_spare_count_, static_cast<int>(policy.parity_count()));
  for (const auto& [id, byte_count] : list_held_bytes(store)) {
    const pb::DepotInfo* depot = cluster.find_depot(id);
    if (depot != nullptr && (depot->state() == pb::DEPOT_STATE_LOST || is_retired(*depot)))
      remaining_depots_.insert(id);
  }
}

bool LossScan::continue_scan(const Reader& store, const ClusterView& cluster) {
  int budget = kAllocationsPerStep;
  const auto visit = [&](AllocationId allocation, const pb::AllocationRecord& record) {
    cursor_.second = allocation + 1;
    if (is_held(record) && record.former_segment() == 0) {
      if (record.length() != 0) unattributed_depots_.insert(cursor_.first);
    } else if (is_held(record) && record.length() != 0) {
      uint64_t& mask = lost_masks_[record.former_segment()];
      mask |= uint64_t{1} << allocation % kMaxFragmentCount;
      const int lost_count =
          std::popcount(mask | get_unrepaired_mask(store, cluster, record.former_segment()));
      min_spare_count_ =
          std::min(min_spare_count_, static_cast<int>(record.parity_count()) - lost_count);
    }
    return --budget > 0 && !has_found_loss();
  };
  for (; !remaining_depots_.empty(); remaining_depots_.erase(remaining_depots_.begin())) {
    cursor_.first = *remaining_depots_.begin();
    scan_allocations(store, cursor_.first, cursor_.second, visit);
    if (has_found_loss() || --budget <= 0) return !has_found_loss();
    cursor_ = {};
  }
  scan_damaged_held_allocations(
      store, cursor_.first, cursor_.second, [&](DepotId depot, AllocationId allocation) {
        cursor_.first = depot;
        return visit(allocation, *find_allocation(store, depot, allocation));
      });
  return budget <= 0 && !has_found_loss();
}

}  // namespace exnode::meta
