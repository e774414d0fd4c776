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
    if (is_held(record) && record.length() != 0) {
      // A record of version 4 names no segment, and counts as the only copy.
      uint64_t& mask = lost_masks_[record.former_segment()];
      mask |= uint64_t{1} << allocation % kMaxFragmentCount;
      has_found_loss_ = std::cmp_greater(
          std::popcount(mask | get_unrepaired_mask(store, cluster, record.former_segment())),
          record.parity_count());
    }
    return --budget > 0 && !has_found_loss_;
  };
  for (; !remaining_depots_.empty(); remaining_depots_.erase(remaining_depots_.begin())) {
    scan_allocations(store, *remaining_depots_.begin(), cursor_.second, visit);
    if (has_found_loss_ || --budget <= 0) return !has_found_loss_;
    cursor_ = {};
  }
  scan_damaged_held_allocations(
      store, cursor_.first, cursor_.second, [&](DepotId depot, AllocationId allocation) {
        cursor_.first = depot;
        return visit(allocation, *find_allocation(store, depot, allocation));
      });
  return budget <= 0 && !has_found_loss_;
}

}  // namespace exnode::meta
