#pragma once

#include <deque>
#include <map>

#include "exnode/placement.h"
#include "meta/leader_service.h"
#include "meta/work/repair/spread_planner.h"
#include "proto/work_claims.pb.h"

namespace exnode::meta {

/// Moves fragments from the fullest depots of a tier to depots that hold far less than their share,
/// such as new ones, and passes on the moves of a SpreadPlanner. The old fragment stays until its
/// replacement is committed.
class RebalancePlanner {
 public:
  explicit RebalancePlanner(LeaderContext& context) : context_(context) {}

  /// Plans the moves of the next interval, if it has begun.
  void tick();
  /// Returns a claim without an ID.
  std::optional<pb::Claim> take_move();

 private:
  void plan_tier(const std::vector<const pb::DepotInfo*>& depots, uint32_t shard_count);
  /// Updates and tests the hysteresis of `depot`, whose share of the tier's bytes is `fair_bytes`.
  bool is_target(const pb::DepotInfo& depot, double fair_bytes, bool is_room_underfull);
  /// Plans moves off `depot` and subtracts their size from `byte_budget`.
  void plan_moves(DepotId depot, const pb::RepairOrder& prototype, double max_length,
                  double& byte_budget);

  /// Tests whether the host and room rules let one of the targets take the fragment, without a
  /// loss of the segment's spread over rooms.
  bool has_target(const pb::Segment& segment, size_t fragment_index,
                  const pb::RepairOrder& prototype);

  LeaderContext& context_;
  SpreadPlanner spread_{context_};
  std::optional<Placer> placer_;  ///< Built at most once in an interval.
  TimePoint next_plan_time_;
  std::map<DepotId, TimePoint> underfull_since_;
  std::map<DepotId, AllocationId> cursors_;
  std::deque<pb::RepairOrder> moves_;
};

}  // namespace exnode::meta
