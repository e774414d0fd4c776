#include "meta/layout/target_checks.h"

#include "exnode/segment_health.h"
#include "meta/layout/keys.h"
#include "meta/layout/segment_editor.h"
#include "meta/layout/segment_table.h"

namespace exnode::meta {
namespace {

Status make_target_error(ErrorCode code, SegmentId segment) {
  return make_error(code, "a depot of segment {:x} has failed or moved since its reservation",
                    segment);
}

}  // namespace

uint64_t sum_depot_instances(const pb::Segment& segment, const ClusterView& cluster) {
  uint64_t sum = 0;
  for (const pb::Fragment& fragment : segment.fragments()) {
    if (const pb::DepotInfo* depot = cluster.find_depot(fragment.depot()))
      sum += depot->instance_id();
  }
  return sum;
}

void store_depot_instances(CommandContext& context, ReservationId id, uint64_t depot_instances) {
  if (context.format_version < 3) return;
  const Key key = make_layout_key(LayoutTable::kReservations, id);
  auto record = context.store.load<pb::ReservationRecord>(key).value();
  record.set_depot_instances(depot_instances);
  context.store.store(key, record);
}

bool has_failed_depot(const Reader& store, const pb::Segment& segment, const ClusterView& cluster) {
  for (const pb::Fragment& fragment : segment.fragments()) {
    const pb::DepotInfo* depot = cluster.find_depot(fragment.depot());
    if (depot != nullptr && depot->state() != pb::DEPOT_STATE_UP) return true;
  }
  const auto record =
      store.load<pb::ReservationRecord>(make_layout_key(LayoutTable::kReservations, segment.id()));
  return record && record->depot_instances() != 0 &&
         record->depot_instances() != sum_depot_instances(segment, cluster);
}

Status check_commit_targets(const Reader& store, const ClusterView& cluster,
                            const pb::CommitWriteRequest& request) {
  for (const pb::SegmentProgress& progress : request.progress()) {
    const auto record = find_segment(store, progress.segment());
    if (record && record->is_open() &&
        (has_failed_depot(store, record->segment(), cluster) ||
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
    if (record && record->is_open() && has_failed_depot(store, record->segment(), cluster)) {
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
    if (replacement.allocation() != request.allocation()) continue;
    pb::Segment target;
    target.set_id(get_reservation(replacement.allocation()));
    *target.add_fragments() = replacement;
    if (has_failed_depot(store, target, cluster)) {
      return make_target_error(ErrorCode::kReservationClosed, request.segment());
    }
  }
  return {};
}

}  // namespace exnode::meta
