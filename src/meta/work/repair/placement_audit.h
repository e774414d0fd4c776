#pragma once

#include <map>

#include "meta/leader_service.h"
#include "proto/layout_records.pb.h"

namespace exnode::meta {

/// Tracks the depots that may hold misplaced fragments: those whose host, room or tier has changed,
/// and those that a slow scan of all segments finds. The scan covers changes that the map lacks.
class PlacementAudit {
 public:
  explicit PlacementAudit(LeaderContext& context);

  /// Compares the depots' labels and takes a bounded step of the scan, if one is due. Returns true
  /// if a depot has become suspect.
  bool find_suspects();
  /// Keeps the depots of the segment's misplaced fragments suspect. Returns true if one is new.
  bool check_segment(const pb::SegmentRecord& record);
  /// Call it once each segment on every suspect has been checked since `start_time`.
  void clear_verified_suspects(TimePoint start_time);

  bool is_suspect(DepotId depot) const { return suspicion_times_.contains(depot); }
  bool has_suspects() const { return !suspicion_times_.empty(); }

 private:
  bool compare_labels();
  bool continue_scan();

  LeaderContext& context_;
  std::shared_ptr<const ClusterView> cluster_ = context_.get_cluster();
  std::map<DepotId, TimePoint> suspicion_times_;
  SegmentId cursor_ = 0;
  TimePoint next_step_time_;
};

}  // namespace exnode::meta
