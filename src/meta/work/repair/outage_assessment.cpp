#include "meta/work/repair/outage_assessment.h"

#include <set>

#include "exnode/cached_copies.h"
#include "exnode/repair_space.h"
#include "exnode/segment_geometry.h"
#include "meta/layout/release_holds.h"
#include "meta/layout/segment_table.h"
#include "protocol/operations/maintenance.h"

namespace exnode::meta {
namespace {

constexpr int kFragmentsPerPage = 4096;

/// Counts the segment if `allocation` is its first nonempty fragment on `depots`.
void count_segment(const pb::SegmentRecord& record, AllocationId allocation,
                   const std::set<DepotId>& depots, const ClusterView& cluster,
                   pb::OutageAssessment& assessment) {
  const pb::Segment& segment = record.segment();
  if (holds_copies(segment)) return;
  FragmentEvidence evidence{.damaged_mask = record.damaged_fragments()};
  for (int index = 0; index < segment.fragments_size(); ++index) {
    const pb::Fragment& fragment = segment.fragments(index);
    if (!depots.contains(fragment.depot()) || get_fragment_length(segment, index) == 0) continue;
    if (evidence.unreachable_mask == 0 && fragment.allocation() != allocation) return;
    evidence.unreachable_mask |= uint64_t{1} << index;
  }
  if (evidence.unreachable_mask == 0) return;
  assessment.set_affected_segments(assessment.affected_segments() + 1);
  const SegmentHealth health = assess_segment(segment, cluster, evidence);
  if (!health.is_readable) {
    assessment.set_unreadable_segments(assessment.unreadable_segments() + 1);
    (*assessment.mutable_unreadable_bytes())[segment.policy()] += record.live_bytes();
  } else if (is_endangered(health)) {
    assessment.set_endangered_segments(assessment.endangered_segments() + 1);
  }
}

Result<pb::OutageAssessment> assess_outage(QueryContext& context,
                                           const pb::AssessOutageRequest& request) {
  const std::set<DepotId> depots(request.depots().begin(), request.depots().end());
  const auto& cursor = request.cursor();
  pb::OutageAssessment assessment;
  int budget = kFragmentsPerPage;
  for (auto depot = depots.lower_bound(cursor.depot()); depot != depots.end(); ++depot) {
    const auto visit = [&](AllocationId allocation, SegmentId segment) {
      if (--budget < 0) {
        assessment.mutable_next_cursor()->set_depot(*depot);
        assessment.mutable_next_cursor()->set_allocation(allocation);
        return false;
      }
      const auto record = find_segment(context.store, segment);
      if (record && record->live_bytes() != 0)
        count_segment(*record, allocation, depots, context.cluster, assessment);
      return true;
    };
    scan_depot_fragments(context.store, *depot, *depot == cursor.depot() ? cursor.allocation() : 0,
                         visit);
    if (assessment.has_next_cursor()) return assessment;
  }
  // On the last page, so that a fragment that was replaced during the scan counts in either way.
  for (const auto& [depot, byte_count] : list_held_bytes(context.store)) {
    if (depots.contains(depot))
      (*assessment.mutable_unreadable_bytes())[op::kHeldBytesKey] += byte_count;
  }
  return assessment;
}

}  // namespace

void register_outage_assessment(Registry& registry) {
  registry.add_long_query(op::kAssessOutage, assess_outage);
}

}  // namespace exnode::meta
