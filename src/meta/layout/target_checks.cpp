#include "meta/layout/target_checks.h"

#include "exnode/segment_health.h"
#include "meta/layout/segment_table.h"

namespace exnode::meta {
namespace {

/// A depot that is newer than the map has just registered.
bool is_depot_out_of_service(const pb::Fragment& fragment, const ClusterView& cluster) {
  const pb::DepotInfo* depot = cluster.find_depot(fragment.depot());
  return depot != nullptr && depot->state() != pb::DEPOT_STATE_UP;
}

Status make_target_error(ErrorCode code, SegmentId segment) {
  return make_error(code, "a depot of segment {:x} has failed or moved since its reservation",
                    segment);
}

}  // namespace

bool has_depot_out_of_service(const pb::Segment& segment, const ClusterView& cluster) {
  return std::ranges::any_of(segment.fragments(), [&](const pb::Fragment& fragment) {
    return is_depot_out_of_service(fragment, cluster);
  });
}

Status check_commit_targets(const Reader& store, const ClusterView& cluster,
                            const pb::CommitWriteRequest& request) {
  for (const pb::SegmentProgress& progress : request.progress()) {
    const auto record = find_segment(store, progress.segment());
    if (record && record->is_open() &&
        (has_depot_out_of_service(record->segment(), cluster) ||
         is_placement_outdated(record->segment(), cluster))) {
      return make_target_error(ErrorCode::kBusy, progress.segment());
    }
  }
  return {};
}

Status check_swap_targets(const Reader& store, const ClusterView& cluster,
                          const pb::SwapRequest& request) {
  for (const pb::SegmentProgress& progress : request.progress()) {
    const auto record = find_segment(store, progress.segment());
    if (record && record->is_open() && has_depot_out_of_service(record->segment(), cluster)) {
      return make_target_error(ErrorCode::kReservationClosed, progress.segment());
    }
  }
  return {};
}

Status check_replacement_target(const Reader& store, const ClusterView& cluster,
                                const pb::ReplaceFragmentRequest& request) {
  const auto record = find_segment(store, request.segment());
  if (!record) return {};
  for (const pb::Fragment& replacement : record->replacements()) {
    if (replacement.allocation() == request.allocation() &&
        is_depot_out_of_service(replacement, cluster)) {
      return make_target_error(ErrorCode::kReservationClosed, request.segment());
    }
  }
  return {};
}

}  // namespace exnode::meta
