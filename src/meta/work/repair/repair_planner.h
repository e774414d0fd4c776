#pragma once

#include <absl/container/flat_hash_map.h>
#include <prometheus/gauge.h>

#include <deque>
#include <map>
#include <set>

#include "exnode/segment_health.h"
#include "meta/leader_service.h"
#include "meta/work/queues/order_builder.h"
#include "meta/work/repair/placement_audit.h"

namespace exnode::meta {

/// A segment without live bytes needs nothing.
SegmentHealth assess_segment(const pb::SegmentRecord& record, const ClusterView& cluster);

/// Counts the segments with down, lost, damaged, misplaced or draining fragments, in rounds over
/// the depot and damage indexes, and hands out those that need work, most endangered first.
class RepairPlanner {
 public:
  explicit RepairPlanner(LeaderContext& context);
  ~RepairPlanner();

  /// Starts a round if one is due and takes a bounded step. Returns true if the round goes on.
  bool continue_round();
  void add_segment(SegmentId id);
  /// Makes the rounds cover the segment, if it is misplaced.
  void check_placement(SegmentId id);

  /// In descending order of urgency. Each includes those before it.
  enum class Scope : uint8_t { kEndangered, kDegraded, kAll };
  /// Returns a claim without an ID.
  std::optional<pb::Claim> plan_repair(Scope scope);
  /// Returns whether the last round found a fragment that can be rebuilt now.
  bool has_rebuilds() const { return has_rebuilds_; }
  size_t count_claims() const { return claimed_segments_.size(); }
  /// Reserves a segment for a claim that is planned elsewhere. Returns false if it is taken.
  bool claim_segment(SegmentId id) { return claimed_segments_.insert(id).second; }
  /// If the segment still needs repair, a later round finds it again; with `has_failed`, after a
  /// delay that doubles with each failure, or after the next change of a depot's state.
  void release_segment(SegmentId id, bool has_failed);

  void fill_status(pb::WorkStatus& status) const;

 private:
  /// Sorts the most endangered segment first.
  struct Rank {
    bool is_only_moving = false;
    int spare_count = 0;
    SegmentId segment = 0;

    auto operator<=>(const Rank&) const = default;
  };
  struct Round {
    std::deque<DepotId> depots;  ///< Still to scan, after which comes the damage index.
    std::set<DepotId> all_depots;
    std::set<DepotId> affected_depots;  ///< Those with a fragment to replace.
    TimePoint start_time;
    uint64_t cursor = 0;
    size_t visited_count = 0;
    pb::WorkStatus counts;
    uint64_t maintenance_count = 0;
    bool has_new_damage = false;  ///< Reported during the round, which may not count it.
    bool has_found_fragments = false;
  };

  struct Backoff {
    Duration delay{};
    TimePoint retry_time;
  };

  bool is_round_due();
  size_t get_claim_limit() const;
  void visit_segment(const Reader& store, SegmentId id, AllocationId found_allocation);
  /// Returns the fragment by which this round counts the segment, or 0 for the damage index.
  AllocationId find_counted_allocation(const pb::Segment& segment,
                                       const SegmentHealth& health) const;
  /// Returns whether some depot for `segment` has space for a rebuild that is not urgent.
  bool has_space_for_deferrable_rebuild(const pb::Segment& segment);
  /// Returns those of `health.allocations_to_replace` that may be replaced now.
  std::vector<AllocationId> select_allocations(const pb::Segment& segment,
                                               const SegmentHealth& health);
  void add_candidate(const pb::Segment& segment, const SegmentHealth& health);

  LeaderContext& context_;
  prometheus::Gauge& maintenance_gauge_;
  PlacementAudit audit_{context_};
  std::shared_ptr<const ClusterView> cluster_;
  std::map<DepotId, std::pair<pb::DepotState, bool>> abnormal_depots_;  ///< With is_draining.
  std::map<std::string, bool, std::less<>> has_space_by_tier_;          ///< Cached for `cluster_`.
  std::optional<Round> round_;
  TimePoint next_round_time_;
  std::optional<pb::WorkStatus> counts_;  ///< Of the last complete round.
  size_t affected_depot_count_ = 0;       ///< Of that round.
  bool has_rebuilds_ = false;
  std::set<Rank> candidates_;
  SegmentSet claimed_segments_;
  absl::flat_hash_map<SegmentId, Backoff> backoffs_;
};

}  // namespace exnode::meta
