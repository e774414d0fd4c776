#include "meta/work/rebalance_planner.h"

#include "common/buffer.h"
#include "exnode/segment_geometry.h"
#include "meta/layout/segment_table.h"

namespace exnode::meta {
namespace {

constexpr Duration kPlanInterval = 2s;
/// A depot receives fragments after it has been below kStartRatio of its share for kStartDelay, and
/// until it reaches kStopRatio. Ordinary variation of placement stays above kStartRatio.
constexpr Duration kStartDelay = 20s;
constexpr double kStartRatio = 0.5;
constexpr double kStopRatio = 0.85;
constexpr double kMinDeficitBytes = 16 * kMiB;
/// The part of the deficit that all shards move in one interval. It is small because the usage in
/// the cluster map lags.
constexpr double kDeficitFractionPerInterval = 0.1;
constexpr size_t kMaxMoveCount = 64;
constexpr int kFragmentsPerDepotScan = 64;

double get_utilization(const pb::DepotInfo* depot) {
  return static_cast<double>(depot->used_bytes()) / static_cast<double>(depot->capacity_bytes());
}

}  // namespace

void RebalancePlanner::tick() {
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
    std::ranges::sort(depots, std::greater(), get_utilization);
    plan_tier(depots, cluster->get_shard_count());
  }
}

bool RebalancePlanner::is_target(const pb::DepotInfo& depot, double fair_bytes) {
  const auto used_bytes = static_cast<double>(depot.used_bytes());
  if (used_bytes >= kStopRatio * fair_bytes || fair_bytes - used_bytes < kMinDeficitBytes) {
    underfull_since_.erase(depot.id());
  } else if (used_bytes < kStartRatio * fair_bytes) {
    underfull_since_.try_emplace(depot.id(), context_.get_time());
  }
  const auto entry = underfull_since_.find(depot.id());
  return entry != underfull_since_.end() && context_.get_time() - entry->second >= kStartDelay;
}

void RebalancePlanner::plan_tier(const std::vector<const pb::DepotInfo*>& depots,
                                 uint32_t shard_count) {
  double used_bytes = 0;
  double capacity_bytes = 0;
  for (const pb::DepotInfo* depot : depots) {
    used_bytes += static_cast<double>(depot->used_bytes());
    capacity_bytes += static_cast<double>(depot->capacity_bytes());
  }
  const double mean_utilization = used_bytes / capacity_bytes;
  pb::RepairOrder prototype;
  double total_deficit = 0;
  double max_deficit = 0;
  for (const pb::DepotInfo* depot : depots) {
    const double fair_bytes = mean_utilization * static_cast<double>(depot->capacity_bytes());
    if (is_target(*depot, fair_bytes)) {
      const double deficit = fair_bytes - static_cast<double>(depot->used_bytes());
      total_deficit += deficit;
      max_deficit = std::max(max_deficit, deficit);
    } else {
      prototype.add_excluded_depots(depot->id());
    }
  }
  double byte_budget = total_deficit * kDeficitFractionPerInterval / shard_count;
  for (const pb::DepotInfo* depot : depots) {
    if (byte_budget <= 0 || get_utilization(depot) <= mean_utilization) break;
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
  return policy != nullptr &&
         placer_->place_replacement(*policy, options, locations, fragment_index, random);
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
  if (moves_.empty()) return std::nullopt;
  pb::Claim claim;
  claim.set_priority(pb::PRIORITY_MIGRATION);
  *claim.mutable_repair() = std::move(moves_.front());
  moves_.pop_front();
  return claim;
}

}  // namespace exnode::meta
