#include "meta/work/repair_planner.h"

namespace exnode::meta {
namespace {

constexpr int kSegmentsPerStep = 2048;
constexpr size_t kMaxCandidateCount = 65536;
constexpr Duration kBusyRoundInterval = 1s;
constexpr size_t kVisitsPerInterval = 8192;
constexpr Duration kIdleRoundInterval = 30s;
constexpr Duration kMinBackoff = 500ms;
constexpr Duration kMaxBackoff = 30s;

}  // namespace

SegmentHealth assess_segment(const pb::SegmentRecord& record, const ClusterView& cluster) {
  if (record.live_bytes() == 0) return {};
  return assess_segment(record.segment(), cluster, {.damaged_mask = record.damaged_fragments()});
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
  add_candidate(id, health);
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

void RepairPlanner::add_candidate(SegmentId id, const SegmentHealth& health) {
  if (health.allocations_to_replace.empty() || !health.is_rebuildable) return;
  const auto backoff = backoffs_.find(id);
  if (backoff != backoffs_.end() && context_.get_time() < backoff->second.retry_time) return;
  candidates_.insert({!health.needs_rebuild, health.spare_count, id});
  if (candidates_.size() > kMaxCandidateCount) candidates_.erase(std::prev(candidates_.end()));
}

void RepairPlanner::add_segment(SegmentId id) {
  if (const auto record = find_segment(*context_.get_snapshot(), id)) {
    const SegmentHealth health = assess_segment(*record, *context_.get_cluster());
    add_candidate(id, health);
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

std::optional<pb::Claim> RepairPlanner::plan_repair(bool only_degraded) {
  // Until a round ends, the most endangered segment may be unknown.
  for (int budget = kSegmentsPerStep; budget > 0 && !round_ && !candidates_.empty(); --budget) {
    const Rank rank = *candidates_.begin();
    if (only_degraded && rank.is_only_moving) break;
    candidates_.erase(candidates_.begin());
    const auto record = find_segment(*context_.get_snapshot(), rank.segment);
    if (!record) continue;
    const SegmentHealth health = assess_segment(*record, *context_.get_cluster());
    if (health.allocations_to_replace.empty() || !claim_segment(rank.segment)) continue;
    pb::Claim claim;
    claim.set_priority(health.needs_rebuild ? pb::PRIORITY_REPAIR : pb::PRIORITY_MIGRATION);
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

void RepairPlanner::fill_status(pb::WorkStatus& status) const {
  counts_ ? status.MergeFrom(*counts_) : status.set_is_health_unknown(true);
}

}  // namespace exnode::meta
