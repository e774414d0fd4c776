#include "meta/work/repair/spread_planner.h"

#include "exnode/room_spread.h"
#include "exnode/segment_geometry.h"
#include "meta/layout/segment_table.h"
#include "meta/work/repair/repair_planner.h"

namespace exnode::meta {
namespace {

constexpr int kSegmentsPerTick = 256;
constexpr size_t kMaxCandidateCount = 1024;
/// Lets the other depots of a room return too. A scan that has found segments is repeated after a
/// delay that doubles from this one.
constexpr Duration kMinScanDelay = 5s;
constexpr Duration kMaxScanDelay = 1h;
/// Unless the rooms' capacities allow every segment to be spread, a target's used fraction may
/// exceed the source's by only this much, so that a small room does not fill up.
constexpr double kMaxUtilizationExcess = 0.1;

/// With `is_open`, the empty fragments count too, as they may still receive bytes.
absl::flat_hash_map<std::string_view, uint32_t> count_fragments_by_room(const pb::Segment& segment,
                                                                        const ClusterView& cluster,
                                                                        bool is_open = false) {
  absl::flat_hash_map<std::string_view, uint32_t> counts;
  for (int index = 0; index < segment.fragments_size(); ++index) {
    const pb::DepotInfo* depot = cluster.find_depot(segment.fragments(index).depot());
    if (depot != nullptr && (is_open || get_fragment_length(segment, index) != 0))
      ++counts[depot->room()];
  }
  return counts;
}

}  // namespace

bool reduces_room_spread(const pb::Segment& segment, const pb::DepotInfo& source,
                         const pb::DepotInfo& target, const ClusterView& cluster) {
  return source.room() != target.room() &&
         count_fragments_by_room(segment, cluster)[target.room()] >= segment.parity_count() &&
         compute_room_shares(cluster, target.tier(), segment.fragments_size())[target.room()] <=
             segment.parity_count();
}

void SpreadPlanner::update_cluster() {
  auto cluster = context_.get_cluster();
  if (cluster == cluster_) return;
  room_shares_.clear();
  cluster_ = std::move(cluster);
  const std::set<DepotId> previous_depots = std::exchange(accepting_depots_, {});
  for (const pb::DepotInfo& depot : cluster_->get_map().depots()) {
    if (accepts_fragments(depot)) accepting_depots_.insert(depot.id());
  }
  if (std::ranges::includes(previous_depots, accepting_depots_)) return;
  rescan_delay_ = kMinScanDelay;
  next_scan_time_ = std::min(next_scan_time_, context_.get_time() + kMinScanDelay);
}

const SpreadPlanner::RoomCounts& SpreadPlanner::get_room_shares(const pb::Segment& segment) {
  const auto [entry, is_new] = room_shares_.try_emplace(segment.policy());
  if (is_new) {
    entry->second = compute_room_shares(*cluster_, cluster_->find_policy(segment.policy())->tier(),
                                        segment.fragments_size());
  }
  return entry->second;
}

std::optional<std::string_view> SpreadPlanner::find_overfull_room(const pb::SegmentRecord& record) {
  const pb::Segment& segment = record.segment();
  if ((record.live_bytes() == 0 && !record.is_open()) || segment.is_staged() ||
      cluster_->find_policy(segment.policy()) == nullptr) {
    return std::nullopt;
  }
  const RoomCounts& shares = get_room_shares(segment);
  if (std::ranges::any_of(
          shares, [&](const auto& entry) { return entry.second > segment.parity_count(); })) {
    return std::nullopt;
  }
  for (const auto& [room, count] : count_fragments_by_room(segment, *cluster_, record.is_open())) {
    if (count > segment.parity_count()) return room;
  }
  return std::nullopt;
}

void SpreadPlanner::tick() {
  update_cluster();
  if (!cursor_ && candidates_.empty() && context_.get_time() >= next_scan_time_) {
    cursor_ = 0;
    next_scan_time_ = context_.get_time() + kMaxScanDelay;
    has_found_segments_ = false;
  }
  if (!cursor_ || candidates_.size() >= kMaxCandidateCount) return;
  int budget = kSegmentsPerTick;
  scan_segments(*context_.get_snapshot(), *std::exchange(cursor_, std::nullopt),
                [&](const pb::SegmentRecord& record) {
                  if (find_overfull_room(record)) {
                    has_found_segments_ = true;
                    candidates_.push_back(record.segment().id());
                  }
                  if (--budget == 0) cursor_ = record.segment().id() + 1;
                  return budget > 0;
                });
  if (cursor_) return;
  const TimePoint now = context_.get_time();
  if (has_found_segments_) {
    next_scan_time_ = std::min(next_scan_time_, now + rescan_delay_);
    rescan_delay_ = std::min(2 * rescan_delay_, kMaxScanDelay);
  }
}

std::optional<pb::RepairOrder> SpreadPlanner::plan_move(const pb::SegmentRecord& record) {
  const auto room = find_overfull_room(record);
  const SegmentHealth health = assess_segment(record, *cluster_);
  // A repair spreads the fragments that it replaces.
  if (!room || record.is_open() || health.is_degraded || !health.allocations_to_replace.empty())
    return std::nullopt;
  const pb::Segment& segment = record.segment();
  const pb::DepotInfo* source = nullptr;
  AllocationId allocation = 0;
  for (int index = 0; index < segment.fragments_size(); ++index) {
    const pb::DepotInfo* depot = cluster_->find_depot(segment.fragments(index).depot());
    if (depot == nullptr || depot->room() != *room ||
        health.fragments[index] == FragmentState::kEmpty ||
        (source != nullptr && get_utilization(*depot) <= get_utilization(*source))) {
      continue;
    }
    source = depot;
    allocation = segment.fragments(index).allocation();
  }
  RoomCounts counts = count_fragments_by_room(segment, *cluster_);
  const bool allows_spread = RoomBalance(*cluster_, source->tier())
                                 .allows_spread(segment.fragments_size(), segment.parity_count());
  pb::RepairOrder order;
  order.set_segment(segment.id());
  order.add_allocations(allocation);
  bool has_target = false;
  for (const pb::DepotInfo& depot : cluster_->get_map().depots()) {
    if (depot.tier() != source->tier() || depot.state() == pb::DEPOT_STATE_REPLACED) continue;
    const bool is_target = accepts_fragments(depot) &&
                           counts[depot.room()] < segment.parity_count() &&
                           has_space(depot, {.space_class = SpaceClass::kMigration}) &&
                           (allows_spread || get_utilization(depot) <=
                                                 get_utilization(*source) + kMaxUtilizationExcess);
    has_target |= is_target;
    if (!is_target) order.add_excluded_depots(depot.id());
  }
  return has_target ? std::optional(std::move(order)) : std::nullopt;
}

std::optional<pb::RepairOrder> SpreadPlanner::take_move() {
  for (int budget = kSegmentsPerTick; budget > 0 && !candidates_.empty(); --budget) {
    const auto record = find_segment(*context_.get_snapshot(), candidates_.front());
    candidates_.pop_front();
    if (auto order = record ? plan_move(*record) : std::nullopt) return order;
  }
  return std::nullopt;
}

}  // namespace exnode::meta
