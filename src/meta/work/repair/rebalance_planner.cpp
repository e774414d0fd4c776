#include "meta/work/repair/rebalance_planner.h"

#include "common/buffer.h"
#include "exnode/segment_geometry.h"
#include "meta/layout/repair.h"
#include "meta/layout/segment_table.h"

namespace exnode::meta {
namespace {

constexpr Duration kPlanInterval = 2s;
/// A depot receives fragments after it has been below kStartRatio of its share for kStartDelay, and
/// until it reaches kStopRatio. Ordinary variation of placement stays above kStartRatio.
constexpr Duration kStartDelay = 20s;
constexpr double kStartRatio = 0.5;
/// Replaces kStartRatio if the whole room is below it too, as after the rebuilds of an outage.
constexpr double kRoomStartRatio = 0.8;
constexpr double kStopRatio = 0.85;
constexpr double kMinDeficitBytes = 16 * kMiB;
/// The part of the deficit that all shards move in one interval. It is small because the usage in
/// the cluster map lags.
constexpr double kDeficitFractionPerInterval = 0.1;
constexpr size_t kMaxMoveCount = 64;
constexpr int kFragmentsPerDepotScan = 64;

}  // namespace

void RebalancePlanner::tick() {
  spread_.tick();
  if (context_.get_time() < next_plan_time_) return;
  next_plan_time_ = context_.get_time() + kPlanInterval;
  moves_.clear();
  placer_.reset();
  const auto cluster = context_.get_cluster();
  std::map<std::string_view, std::vector<const pb::DepotInfo*>> tiers;
  for (const pb::DepotInfo& depot : cluster->get_map().depots()) {
    if (depot.state() == pb::DEPOT_STATE_UP && !depot.is_draining() && depot.capacity_bytes() > 0 &&
        !depot.has_health()) {
      tiers[depot.tier()].push_back(&depot);
    }
  }
  for (auto& [tier, depots] : tiers) {
    std::ranges::sort(depots, std::greater(),
                      [](const pb::DepotInfo* depot) { return get_utilization(*depot); });
    plan_tier(depots, cluster->get_shard_count());
  }
}

bool RebalancePlanner::is_target(const pb::DepotInfo& depot, double fair_bytes,
                                 bool is_room_underfull) {
  const auto used_bytes = static_cast<double>(depot.used_bytes());
  if (used_bytes >= kStopRatio * fair_bytes || fair_bytes - used_bytes < kMinDeficitBytes) {
    underfull_since_.erase(depot.id());
  } else if (used_bytes < (is_room_underfull ? kRoomStartRatio : kStartRatio) * fair_bytes) {
    underfull_since_.try_emplace(depot.id(), context_.get_time());
  }
  const auto entry = underfull_since_.find(depot.id());
  return entry != underfull_since_.end() && context_.get_time() - entry->second >= kStartDelay;
}

void RebalancePlanner::plan_tier(const std::vector<const pb::DepotInfo*>& depots,
                                 uint32_t shard_count) {
  struct Usage {
    double used_bytes = 0;
    double capacity_bytes = 0;
  };
  Usage tier_usage;
  std::map<std::string_view, Usage> room_usages;
  for (const pb::DepotInfo* depot : depots) {
    for (Usage* usage : {&tier_usage, &room_usages[depot->room()]}) {
      usage->used_bytes += static_cast<double>(depot->used_bytes());
      usage->capacity_bytes += static_cast<double>(depot->capacity_bytes());
    }
  }
  const double mean_utilization = tier_usage.used_bytes / tier_usage.capacity_bytes;
  pb::RepairOrder prototype;
  double total_deficit = 0;
  double max_deficit = 0;
  for (const pb::DepotInfo* depot : depots) {
    const double fair_bytes = mean_utilization * static_cast<double>(depot->capacity_bytes());
    const Usage& room = room_usages[depot->room()];
    if (is_target(*depot, fair_bytes,
                  room.used_bytes < kRoomStartRatio * mean_utilization * room.capacity_bytes)) {
      const double deficit = fair_bytes - static_cast<double>(depot->used_bytes());
      total_deficit += deficit;
      max_deficit = std::max(max_deficit, deficit);
    } else {
      prototype.add_excluded_depots(depot->id());
    }
  }
  double byte_budget = total_deficit * kDeficitFractionPerInterval / shard_count;
  for (const pb::DepotInfo* depot : depots) {
    if (byte_budget <= 0 || get_utilization(*depot) <= mean_utilization) break;
    // A larger fragment would only move the imbalance.
    const double max_length = std::min(max_deficit, static_cast<double>(depot->used_bytes()) / 2);
    plan_moves(depot->id(), prototype, max_length, byte_budget);
  }
}

bool RebalancePlanner::has_target(const pb::Segment& segment, size_t fragment_index,
                                  const pb::RepairOrder& prototype) {
  if (!placer_) placer_.emplace(context_.get_cluster());
  const pb::Policy* policy = placer_->get_cluster().find_policy(segment.policy());
  std::vector<FragmentLocation> locations;
  for (const pb::Fragment& fragment : segment.fragments()) locations.push_back({fragment.depot()});
  const auto& excluded_depots = prototype.excluded_depots();
  const PlacementOptions options{
      .is_staged = segment.is_staged(),
      .space_class = SpaceClass::kMigration,
      .excluded_depots = {excluded_depots.data(), size_t(excluded_depots.size())}};
  std::mt19937_64 random(segment.id());
  if (policy == nullptr) return false;
  const auto target =
      placer_->place_replacement(*policy, options, locations, fragment_index, random);
  const ClusterView& cluster = placer_->get_cluster();
  const pb::DepotInfo* source = cluster.find_depot(locations[fragment_index].depot);
  return target && source != nullptr &&
         !reduces_room_spread(segment, *source, *cluster.find_depot(*target), cluster);
}

void RebalancePlanner::plan_moves(DepotId depot, const pb::RepairOrder& prototype,
                                  double max_length, double& byte_budget) {
  const auto snapshot = context_.get_snapshot();
  int visited_count = 0;
  const auto visit = [&](AllocationId allocation, SegmentId segment) {
    if (byte_budget <= 0 || moves_.size() >= kMaxMoveCount ||
        ++visited_count > kFragmentsPerDepotScan) {
      cursors_[depot] = allocation;
      return false;
    }
    const auto record = find_segment(*snapshot, segment);
    if (!record || record->is_open() || record->live_bytes() == 0) return true;
    const auto length =
        static_cast<double>(get_fragment_length(record->segment(), allocation % kMaxFragmentCount));
    if (length == 0 || length > max_length) return true;
    if (!has_target(record->segment(), allocation % kMaxFragmentCount, prototype)) return true;
    pb::RepairOrder& move = moves_.emplace_back(prototype);
    move.set_segment(segment);
    move.add_allocations(allocation);
    byte_budget -= length;
    return true;
  };
  scan_depot_fragments(*snapshot, depot, std::exchange(cursors_[depot], 0), visit);
}

std::optional<pb::Claim> RebalancePlanner::take_move() {
  std::optional<pb::RepairOrder> move = spread_.take_move();
  for (; !move && !moves_.empty(); moves_.pop_front()) {
    // An earlier move or a segment swap may have changed the fragments since this one was planned.
    const pb::RepairOrder& order = moves_.front();
    const auto record = find_segment(*context_.get_snapshot(), order.segment());
    const auto index = find_replaceable_fragment(record ? &*record : nullptr, order.segment(),
                                                 order.allocations(0));
    if (index && has_target(record->segment(), *index, order)) move = order;
  }
  if (!move) return std::nullopt;
  pb::Claim claim;
  claim.set_priority(pb::PRIORITY_MIGRATION);
  *claim.mutable_repair() = std::move(*move);
  return claim;
}

}  // namespace exnode::meta
