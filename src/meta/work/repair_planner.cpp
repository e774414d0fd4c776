#include "meta/work/repair_planner.h"

#include "exnode/segment_geometry.h"

namespace exnode::meta {
namespace {

constexpr int kSegmentsPerStep = 2048;
constexpr size_t kMaxCandidateCount = 65536;
constexpr Duration kBusyRoundInterval = 1s;
constexpr Duration kIdleRoundInterval = 30s;
constexpr Duration kMinBackoff = 500ms;
constexpr Duration kMaxBackoff = 30s;

bool is_lost(const pb::DepotInfo& depot) {
  return depot.state() == pb::DEPOT_STATE_LOST || depot.state() == pb::DEPOT_STATE_REPLACED;
}

bool is_damaged(const pb::SegmentRecord& record, int index) {
  return (record.damaged_fragments() >> index & 1) != 0;
}

}  // namespace

SegmentHealth assess_segment(const pb::SegmentRecord& record, const ClusterView& cluster) {
  SegmentHealth health;
  if (record.live_bytes() == 0) return health;
  const pb::Segment& segment = record.segment();
  health.spare_count = static_cast<int>(segment.parity_count());
  uint32_t unreachable_count = 0;
  std::vector<AllocationId> draining_allocations;
  for (int index = 0; index < segment.fragments_size(); ++index) {
    const pb::Fragment& fragment = segment.fragments(index);
    const pb::DepotInfo* depot = cluster.find_depot(fragment.depot());
    if (depot == nullptr || get_fragment_length(segment, index) == 0) continue;
    const bool is_up = depot->state() == pb::DEPOT_STATE_UP;
    if (!is_up) ++unreachable_count;
    if (!is_up || is_damaged(record, index)) --health.spare_count;
    if (is_lost(*depot) || is_damaged(record, index)) {
      health.allocations_to_replace.push_back(fragment.allocation());
    } else if (depot->is_draining()) {
      draining_allocations.push_back(fragment.allocation());
    }
  }
  health.is_degraded = !health.allocations_to_replace.empty();
  health.is_rebuildable = unreachable_count <= segment.parity_count();
  std::ranges::copy(draining_allocations, std::back_inserter(health.allocations_to_replace));
  return health;
}

bool RepairPlanner::is_round_due() {
  if (auto cluster = context_.get_cluster(); cluster != cluster_) {
    cluster_ = std::move(cluster);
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
  return !round_ && context_.get_time() >= next_round_time_;
}

bool RepairPlanner::continue_round() {
  if (is_round_due()) {
    round_ = Round();
    candidates_.clear();
    next_round_time_ = context_.get_time() + kIdleRoundInterval;
    for (const pb::DepotInfo& depot : cluster_->get_map().depots()) {
      if (is_lost(depot) || depot.is_draining()) round_->depots.push_back(depot.id());
    }
  }
  if (!round_) return false;
  const auto snapshot = context_.get_snapshot();
  int budget = kSegmentsPerStep;
  const auto visit = [&](uint64_t position, SegmentId segment, AllocationId allocation) {
    round_->cursor = position + 1;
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
  if (round_->has_found_fragments) {
    // A long backlog is rescanned less often, which bounds the share of time spent scanning.
    const Duration delay = kBusyRoundInterval * (1 + candidates_.size() / kSegmentsPerStep);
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
  // An open segment may gain live bytes later.
  round_->has_found_fragments |= record->is_open() || !health.allocations_to_replace.empty();
  if (health.allocations_to_replace.empty()) return;
  // Each bad fragment leads here once, by its depot or else by the damage index; count the first.
  const AllocationId first_allocation = health.allocations_to_replace.front();
  const bool is_first_damaged =
      is_damaged(*record, static_cast<int>(first_allocation % kMaxFragmentCount));
  if (found_allocation != (is_first_damaged ? 0 : first_allocation)) return;
  pb::WorkStatus& counts = round_->counts;
  if (health.is_degraded) {
    counts.set_degraded_segments(counts.degraded_segments() + 1);
    if (!health.is_rebuildable) counts.set_unavailable_segments(counts.unavailable_segments() + 1);
  } else {
    counts.set_draining_segments(counts.draining_segments() + 1);
  }
  add_candidate(id, health);
}

void RepairPlanner::add_candidate(SegmentId id, const SegmentHealth& health) {
  if (health.allocations_to_replace.empty() || !health.is_rebuildable) return;
  const auto backoff = backoffs_.find(id);
  if (backoff != backoffs_.end() && context_.get_time() < backoff->second.retry_time) return;
  candidates_.insert({!health.is_degraded, health.spare_count, id});
  if (candidates_.size() > kMaxCandidateCount) candidates_.erase(std::prev(candidates_.end()));
}

void RepairPlanner::add_segment(SegmentId id) {
  if (const auto record = find_segment(*context_.get_snapshot(), id)) {
    add_candidate(id, assess_segment(*record, *context_.get_cluster()));
  }
  next_round_time_ = std::min(next_round_time_, context_.get_time() + kBusyRoundInterval);
}

std::optional<pb::Claim> RepairPlanner::plan_repair(bool only_degraded) {
  // Until a round ends, the most endangered segment may be unknown.
  for (int budget = kSegmentsPerStep; budget > 0 && !round_ && !candidates_.empty(); --budget) {
    const Rank rank = *candidates_.begin();
    if (only_degraded && rank.is_only_draining) break;
    candidates_.erase(candidates_.begin());
    const auto record = find_segment(*context_.get_snapshot(), rank.segment);
    if (!record) continue;
    const SegmentHealth health = assess_segment(*record, *context_.get_cluster());
    if (health.allocations_to_replace.empty() || !claim_segment(rank.segment)) continue;
    pb::Claim claim;
    claim.set_priority(health.is_degraded ? pb::PRIORITY_REPAIR : pb::PRIORITY_MIGRATION);
    claim.mutable_repair()->set_segment(rank.segment);
    claim.mutable_repair()->mutable_allocations()->Add(health.allocations_to_replace.begin(),
                                                       health.allocations_to_replace.end());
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

void RepairPlanner::fill_status(pb::WorkStatus& status) const { status.MergeFrom(counts_); }

}  // namespace exnode::meta
