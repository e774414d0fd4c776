#include "meta/work/repair/repair_planner.h"

#include "common/metrics.h"
#include "exnode/cached_copies.h"
#include "exnode/maintenance.h"
#include "exnode/repair_space.h"

namespace exnode::meta {
namespace {

constexpr int kSegmentsPerStep = 2048;
constexpr size_t kMaxCandidateCount = 65536;
constexpr Duration kBusyRoundInterval = 1s;
constexpr size_t kVisitsPerInterval = 8192;
constexpr Duration kIdleRoundInterval = 30s;
constexpr Duration kMinBackoff = 500ms;
constexpr Duration kMaxBackoff = 30s;
/// In all shards together, for each depot that is being rebuilt or drained. They saturate its
/// sources, so more would only lengthen the queues there and take the workers from migration.
constexpr size_t kClaimsPerDepot = 256;
constexpr size_t kMinClaimLimit = 8;

bool is_only_in_maintenance(const pb::Segment& segment, const SegmentHealth& health,
                            const ClusterView& cluster) {
  for (int index = 0; index < segment.fragments_size(); ++index) {
    if (health.fragments[index] == FragmentState::kDown &&
        !is_in_maintenance(cluster.get_map(),
                           *cluster.find_depot(segment.fragments(index).depot())))
      return false;
  }
  return true;
}

}  // namespace

RepairPlanner::RepairPlanner(LeaderContext& context)
    : context_(context),
      maintenance_gauge_(get_gauge("exnode_meta_maintenance_segments",
                                   "Degraded segments that only wait for a maintenance to end",
                                   {{"shard", std::to_string(context.get_shard_id())}})) {}

RepairPlanner::~RepairPlanner() { maintenance_gauge_.Set(0); }

SegmentHealth assess_segment(const pb::SegmentRecord& record, const ClusterView& cluster) {
  // Cached copies protect nothing, and CopyEvictor replaces them.
  if (record.live_bytes() == 0 || holds_copies(record.segment())) return {};
  return assess_segment(record.segment(), cluster, {.damaged_mask = record.damaged_fragments()});
}

bool RepairPlanner::is_round_due() {
  if (auto cluster = context_.get_cluster(); cluster != cluster_) {
    cluster_ = std::move(cluster);
    has_space_by_tier_.clear();
    decltype(abnormal_depots_) depots;
    for (const pb::DepotInfo& depot : cluster_->get_map().depots()) {
      if (depot.state() != pb::DEPOT_STATE_UP || depot.is_draining()) {
        depots[depot.id()] = {depot.state(), depot.is_draining()};
      }
    }
    if (std::exchange(abnormal_depots_, depots) != depots) {
      next_round_time_ = {};
      backoffs_.clear();
    }
  }
  if (audit_.find_suspects()) {
    next_round_time_ = {};
    backoffs_.clear();
  }
  return !round_ && context_.get_time() >= next_round_time_;
}

bool RepairPlanner::continue_round() {
  if (is_round_due()) {
    round_ = Round{.start_time = context_.get_time()};
    candidates_.clear();
    next_round_time_ = context_.get_time() + kIdleRoundInterval;
    auto& outages = *round_->counts.mutable_counted_outages();
    for (const pb::DepotInfo& depot : cluster_->get_map().depots()) {
      if (depot.state() != pb::DEPOT_STATE_UP) outages.add_ids(depot.id());
      if (abnormal_depots_.contains(depot.id()) || audit_.is_suspect(depot.id())) {
        round_->depots.push_back(depot.id());
        round_->all_depots.insert(depot.id());
      }
    }
  }
  if (!round_) return false;
  const auto snapshot = context_.get_snapshot();
  int budget = kSegmentsPerStep;
  const auto visit = [&](uint64_t position, SegmentId segment, AllocationId allocation) {
    round_->cursor = position + 1;
    ++round_->visited_count;
    visit_segment(*snapshot, segment, allocation);
    return --budget > 0;
  };
  for (; !round_->depots.empty(); round_->depots.pop_front(), round_->cursor = 0) {
    scan_depot_fragments(*snapshot, round_->depots.front(), round_->cursor,
                         [&](AllocationId allocation, SegmentId segment) {
                           return visit(allocation, segment, allocation);
                         });
    if (--budget <= 0) return true;
  }
  scan_damaged_segments(*snapshot, round_->cursor,
                        [&](SegmentId segment) { return visit(segment, segment, 0); });
  if (budget <= 0) return true;

  counts_ = round_->counts;
  maintenance_gauge_.Set(static_cast<double>(round_->maintenance_count));
  has_rebuilds_ = !candidates_.empty() && !candidates_.begin()->is_only_moving;
  affected_depot_count_ = round_->affected_depots.size();
  if (round_->has_new_damage && counts_->degraded_segments() == 0)
    counts_->set_degraded_segments(1);
  audit_.clear_verified_suspects(round_->start_time);
  if (round_->has_found_fragments || audit_.has_suspects()) {
    // A long backlog is rescanned less often, which bounds the share of time spent scanning.
    const Duration delay =
        kBusyRoundInterval * (1 + std::max(candidates_.size() / kSegmentsPerStep,
                                           round_->visited_count / kVisitsPerInterval));
    next_round_time_ = std::min(next_round_time_, context_.get_time() + delay);
  }
  round_.reset();
  return false;
}

void RepairPlanner::visit_segment(const Reader& store, SegmentId id,
                                  AllocationId found_allocation) {
  const auto record = find_segment(store, id);
  if (!record) return;
  const SegmentHealth health = assess_segment(*record, *cluster_);
  if (audit_.has_suspects() && audit_.check_segment(*record)) next_round_time_ = {};
  const bool is_abnormal = health.is_degraded || !health.allocations_to_replace.empty();
  // An open segment may gain live bytes later.
  round_->has_found_fragments |= record->is_open() || is_abnormal;
  if (!is_abnormal || found_allocation != find_counted_allocation(record->segment(), health)) {
    return;
  }
  pb::WorkStatus& counts = round_->counts;
  if (health.is_degraded) counts.set_degraded_segments(counts.degraded_segments() + 1);
  if (!health.is_readable) counts.set_unavailable_segments(counts.unavailable_segments() + 1);
  if (health.is_misplaced) counts.set_misplaced_segments(counts.misplaced_segments() + 1);
  if (health.is_draining) counts.set_draining_segments(counts.draining_segments() + 1);
  if (health.is_degraded && !health.needs_rebuild && health.is_readable &&
      is_only_in_maintenance(record->segment(), health, *cluster_))
    ++round_->maintenance_count;
  const auto is_rebuilt = [&](AllocationId allocation) {
    return !is_moving(health.fragments[allocation % kMaxFragmentCount]);
  };
  if (health.needs_rebuild &&
      std::ranges::none_of(select_allocations(record->segment(), health), is_rebuilt)) {
    counts.set_delay_reason(
        "the rebuild of segments that still tolerate a failure waits, as it would take the space "
        "that users' writes need");
  }
  for (const AllocationId allocation : health.allocations_to_replace) {
    const int index = static_cast<int>(allocation % kMaxFragmentCount);
    round_->affected_depots.insert(record->segment().fragments(index).depot());
  }
  add_candidate(record->segment(), health);
}

AllocationId RepairPlanner::find_counted_allocation(const pb::Segment& segment,
                                                    const SegmentHealth& health) const {
  for (int index = 0; index < segment.fragments_size(); ++index) {
    const pb::Fragment& fragment = segment.fragments(index);
    if (health.fragments[index] != FragmentState::kEmpty &&
        round_->all_depots.contains(fragment.depot())) {
      return fragment.allocation();
    }
  }
  return 0;
}

bool RepairPlanner::has_space_for_deferrable_rebuild(const pb::Segment& segment) {
  const pb::Policy* policy = cluster_ ? cluster_->find_policy(segment.policy()) : nullptr;
  if (policy == nullptr) return true;
  return std::ranges::any_of(list_tiers(*policy, segment.is_staged()), [&](std::string_view tier) {
    if (const auto entry = has_space_by_tier_.find(tier); entry != has_space_by_tier_.end())
      return entry->second;
    const PlacementOptions limits = get_deferrable_rebuild_limits(*cluster_, tier);
    return has_space_by_tier_[std::string(tier)] =
               std::ranges::any_of(cluster_->get_map().depots(), [&](const pb::DepotInfo& depot) {
                 return depot.tier() == tier && accepts_fragments(depot) &&
                        has_space(depot, limits);
               });
  });
}

std::vector<AllocationId> RepairPlanner::select_allocations(const pb::Segment& segment,
                                                            const SegmentHealth& health) {
  if (!health.needs_rebuild || has_space_for_deferrable_rebuild(segment))
    return health.allocations_to_replace;
  std::vector<AllocationId> allocations;
  int spare_count = health.spare_count;
  for (const AllocationId allocation : health.allocations_to_replace) {
    const FragmentState state = health.fragments[allocation % kMaxFragmentCount];
    if (state == FragmentState::kDamaged || is_moving(state) ||
        (state == FragmentState::kLost && spare_count++ <= 0))
      allocations.push_back(allocation);
  }
  return allocations;
}

void RepairPlanner::add_candidate(const pb::Segment& segment, const SegmentHealth& health) {
  if (!health.is_rebuildable || select_allocations(segment, health).empty()) return;
  const SegmentId id = segment.id();
  const auto backoff = backoffs_.find(id);
  if (backoff != backoffs_.end() && context_.get_time() < backoff->second.retry_time) return;
  candidates_.insert({!health.needs_rebuild, health.spare_count, id});
  if (candidates_.size() > kMaxCandidateCount) candidates_.erase(std::prev(candidates_.end()));
}

void RepairPlanner::add_segment(SegmentId id) {
  if (const auto record = find_segment(*context_.get_snapshot(), id)) {
    const SegmentHealth health = assess_segment(*record, *context_.get_cluster());
    add_candidate(record->segment(), health);
    // The next round has the exact count. Until then, it must not be 0.
    if (health.is_degraded && counts_ && counts_->degraded_segments() == 0)
      counts_->set_degraded_segments(1);
    if (health.is_degraded && round_) round_->has_new_damage = true;
  }
  next_round_time_ = std::min(next_round_time_, context_.get_time() + kBusyRoundInterval);
}

void RepairPlanner::check_placement(SegmentId id) {
  const auto record = find_segment(*context_.get_snapshot(), id);
  if (record && audit_.check_segment(*record)) next_round_time_ = {};
}

size_t RepairPlanner::get_claim_limit() const {
  return std::max(kMinClaimLimit, kClaimsPerDepot * std::max<size_t>(affected_depot_count_, 1) /
                                      std::max(context_.get_cluster()->get_shard_count(), 1U));
}

std::optional<pb::Claim> RepairPlanner::plan_repair(Scope scope) {
  if (count_claims() >= get_claim_limit()) return std::nullopt;
  // Until a round ends, the most endangered segment may be unknown.
  for (int budget = kSegmentsPerStep; budget > 0 && !round_ && !candidates_.empty(); --budget) {
    const Rank rank = *candidates_.begin();
    if (scope != Scope::kAll && rank.is_only_moving) break;
    if (scope == Scope::kEndangered && rank.spare_count > 0) break;
    candidates_.erase(candidates_.begin());
    const auto record = find_segment(*context_.get_snapshot(), rank.segment);
    if (!record) continue;
    const SegmentHealth health = assess_segment(*record, *context_.get_cluster());
    const std::vector<AllocationId> allocations = select_allocations(record->segment(), health);
    if (allocations.empty() || !claim_segment(rank.segment)) continue;
    pb::Claim claim;
    claim.set_priority(health.needs_rebuild ? pb::PRIORITY_REPAIR : pb::PRIORITY_MIGRATION);
    claim.mutable_repair()->set_segment(rank.segment);
    claim.mutable_repair()->mutable_allocations()->Add(allocations.begin(), allocations.end());
    return claim;
  }
  return std::nullopt;
}

void RepairPlanner::release_segment(SegmentId id, bool has_failed) {
  claimed_segments_.erase(id);
  if (!has_failed) {
    backoffs_.erase(id);
    return;
  }
  if (backoffs_.size() >= kMaxCandidateCount) backoffs_.clear();
  Backoff& backoff = backoffs_[id];
  backoff.delay = std::clamp(2 * backoff.delay, kMinBackoff, kMaxBackoff);
  backoff.retry_time = context_.get_time() + backoff.delay;
}

void RepairPlanner::fill_status(pb::WorkStatus& status) const {
  counts_ ? status.MergeFrom(*counts_) : status.set_is_health_unknown(true);
}

}  // namespace exnode::meta
