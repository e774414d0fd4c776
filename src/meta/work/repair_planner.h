#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <set>

#include "meta/leader_service.h"
#include "meta/work/order_builder.h"

namespace exnode::meta {

/// What a segment needs, given the state of its depots.
struct SegmentHealth {
  std::vector<AllocationId> allocations_to_replace;  ///< Lost and damaged ones, then draining ones.
  int spare_count = 0;                               ///< How many more fragments it can lose.
  bool is_degraded = false;
  bool is_rebuildable = true;
};

/// A depot that is only down counts against `spare_count`, but causes no replacement.
SegmentHealth assess_segment(const pb::SegmentRecord& record, const ClusterView& cluster);

/// Finds the segments with lost, damaged or draining fragments, in rounds over the depot and damage
/// indexes, and hands them out most endangered first.
class RepairPlanner {
 public:
  explicit RepairPlanner(LeaderContext& context) : context_(context) {}

  /// Starts a round if one is due and takes a bounded step. Returns true if the round goes on.
  bool continue_round();
  void add_segment(SegmentId id);

  /// Returns a claim without an ID. With `only_degraded`, leaves the segments that only drain.
  std::optional<pb::Claim> plan_repair(bool only_degraded);
  /// Reserves a segment for a claim that is planned elsewhere. Returns false if it is taken.
  bool claim_segment(SegmentId id) { return claimed_segments_.insert(id).second; }
  /// If the segment still needs repair, a later round finds it again; with `has_failed`, after a
  /// delay that doubles with each failure, or after the next change of a depot's state.
  void release_segment(SegmentId id, bool has_failed);

  void fill_status(pb::WorkStatus& status) const;

 private:
  /// Sorts the most endangered segment first.
  struct Rank {
    bool is_only_draining = false;
    int spare_count = 0;
    SegmentId segment = 0;

    auto operator<=>(const Rank&) const = default;
  };
  struct Round {
    std::deque<DepotId> depots;  ///< Still to scan, after which comes the damage index.
    uint64_t cursor = 0;
    pb::WorkStatus counts;
    bool has_found_fragments = false;
  };

  struct Backoff {
    Duration delay{};
    TimePoint retry_time;
  };

  bool is_round_due();
  void visit_segment(const Reader& store, SegmentId id, AllocationId found_allocation);
  void add_candidate(SegmentId id, const SegmentHealth& health);

  LeaderContext& context_;
  std::shared_ptr<const ClusterView> cluster_;
  std::map<DepotId, std::pair<pb::DepotState, bool>> abnormal_depots_;  ///< With is_draining.
  std::optional<Round> round_;
  TimePoint next_round_time_;
  pb::WorkStatus counts_;
  std::set<Rank> candidates_;
  SegmentSet claimed_segments_;
  absl::flat_hash_map<SegmentId, Backoff> backoffs_;
};

}  // namespace exnode::meta
