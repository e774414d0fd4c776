#include "meta/rules/move_gate.h"

#include "exnode/placement.h"
#include "exnode/policy.h"
#include "meta/work/task_queue.h"

namespace exnode::meta {

void MoveGate::refresh_state() {
  for (auto& [policy, destination] : destinations_) destination.is_loaded = false;
}

MoveGate::Destination& MoveGate::load_destination(PolicyId id) {
  Destination& destination = destinations_[id];
  if (std::exchange(destination.is_loaded, true)) return destination;
  const auto cluster = context_.get_cluster();
  const pb::Policy& policy = *cluster->find_policy(id);
  const Status placeable = check_placeable(policy, *cluster, SpaceClass::kMigration);
  destination.refusal = placeable ? "" : placeable.error().message;
  destination.name = policy.name();
  destination.tier = policy.tier();
  destination.space_factor = 1.0 * get_fragment_count(policy) / policy.data_count();
  destination.space = get_tier_space(*cluster, policy.tier());

  const auto queue = find_queue(*context_.get_snapshot(), make_queue_id(QueueKind::kPolicy, id))
                         .value_or(pb::WorkQueue());
  if (!destination.is_full() || queue.task_count() < destination.backlog_files) {
    destination.progress_time = context_.get_time();
  }
  destination.backlog_files = queue.task_count();
  destination.backlog_bytes = queue.task_bytes();
  return destination;
}

bool MoveGate::accept_move(const RulePass::Move& move, const pb::RuleSet& rules,
                           const std::vector<bool>& is_evicting) {
  if (move.held_job != 0) {
    if (!delay_reason_.empty()) return false;
    delay_reason_ = fmt::format("an administrator has paused or limited job {}", move.held_job);
    return false;
  }
  Destination& destination = load_destination(move.policy);
  if (!destination.refusal.empty()) {
    delay_reason_ = destination.refusal;
    return false;
  }
  if (destination.is_full() && context_.get_time() >= destination.progress_time + kStallTimeout) {
    if (!delay_reason_.empty()) return false;
    delay_reason_ = fmt::format("the backlog of policy '{}' is full", destination.name);
    return false;
  }
  const uint64_t backlog_bytes = destination.backlog_bytes + move.file.mapped_bytes();
  for (int index = 0; move.action < rules.rules_size() && index < rules.watermarks_size();
       ++index) {
    const pb::Watermark& watermark = rules.watermarks(index);
    if (watermark.tier() != destination.tier) continue;
    TierSpace space = destination.space;
    space.used_bytes +=
        static_cast<uint64_t>(static_cast<double>(backlog_bytes) * destination.space_factor);
    if (!is_evicting[index] && !space.has_reached(watermark.high())) continue;
    if (!delay_reason_.empty()) return false;
    delay_reason_ = fmt::format("tier '{}' has no room below its high watermark", destination.tier);
    return false;
  }
  destination.backlog_files += move.file.mapped_bytes() > 0 ? 1 : 0;
  destination.backlog_bytes = backlog_bytes;
  return true;
}

bool MoveGate::must_wait() {
  return std::ranges::any_of(destinations_, [&](const auto& entry) {
    return entry.second.is_full() && load_destination(entry.first).is_full() &&
           context_.get_time() < entry.second.progress_time + kStallTimeout;
  });
}

}  // namespace exnode::meta
