#pragma once

#include <deque>
#include <set>

#include "exnode/placement.h"
#include "meta/leader_service.h"
#include "proto/layout_records.pb.h"
#include "proto/work_claims.pb.h"

namespace exnode::meta {

/// Returns whether moving a fragment of `segment` from `source` to `target` makes the loss of
/// the target's room fatal, although that room's share of the fragments would not be.
bool reduces_room_spread(const pb::Segment& segment, const pb::DepotInfo& source,
                         const pb::DepotInfo& target, const ClusterView& cluster);

/// Finds the segments that would survive the loss of a room if their fragments were spread as
/// placement spreads them, but do not, and plans the moves that spread them. Such segments were
/// written or rebuilt during an outage, so a scan starts whenever a depot returns to service.
class SpreadPlanner {
 public:
  explicit SpreadPlanner(LeaderContext& context) : context_(context) {}

  /// Takes a bounded step of the scan, if one is due.
  void tick();
  std::optional<pb::RepairOrder> take_move();

 private:
  using RoomCounts = absl::flat_hash_map<std::string_view, uint32_t>;

  void update_cluster();
  /// Returns compute_room_shares() for the policy of `segment`, which must be in the map.
  const RoomCounts& get_room_shares(const pb::Segment& segment);
  /// Returns the room that holds too many fragments, if there is one.
  std::optional<std::string_view> find_overfull_room(const pb::SegmentRecord& record);
  std::optional<pb::RepairOrder> plan_move(const pb::SegmentRecord& record);

  LeaderContext& context_;
  std::shared_ptr<const ClusterView> cluster_;
  std::set<DepotId> accepting_depots_;
  absl::flat_hash_map<PolicyId, RoomCounts> room_shares_;  ///< Cached for `cluster_`.
  std::optional<SegmentId> cursor_;                        ///< Set during a scan.
  TimePoint next_scan_time_ = TimePoint::max();
  Duration rescan_delay_{};
  bool has_found_segments_ = false;  ///< In the current scan.
  std::deque<SegmentId> candidates_;
};

}  // namespace exnode::meta
