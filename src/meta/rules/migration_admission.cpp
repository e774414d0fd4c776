#include "meta/rules/migration_admission.h"

#include "exnode/cached_copies.h"
#include "exnode/capacity.h"
#include "exnode/placement.h"
#include "exnode/policy.h"
#include "meta/work/queues/job_admission.h"
#include "meta/work/queues/task_queue.h"

namespace exnode::meta {
namespace {

struct FillLimit {
  double fraction = 0;
  std::string_view name;
};

/// Returns how far a move may fill `tier`. Only an eviction may exceed the tier's high watermark.
FillLimit get_fill_limit(const pb::RuleSet& rules, const std::string& tier, bool is_eviction,
                         const std::vector<bool>& is_evicting) {
  const FillLimit limit{rules.max_fill() > 0 ? rules.max_fill() : kDefaultMaxFill, "max_fill"};
  for (int index = 0; index < rules.watermarks_size(); ++index) {
    const pb::Watermark& watermark = rules.watermarks(index);
    if (watermark.tier() != tier || (is_eviction && watermark.high() < limit.fraction)) continue;
    return {is_evicting[index] && !is_eviction ? 0 : watermark.high(), "its high watermark"};
  }
  return limit;
}

}  // namespace

void MigrationAdmission::refresh_state() {
  for (auto& [policy, destination] : destinations_) destination.is_loaded = false;
  incoming_bytes_.clear();
}

void MigrationAdmission::finish_pass() {
  for (auto& [tier, announcement] : announcements_) {
    // Shards whose announcements have blocked each other withdraw them at random.
    const bool withdraws = announcement.usable_bytes > 0 && context_.generate_random() % 2 == 0;
    announcement = {.usable_bytes = withdraws ? 0 : announcement.new_bytes};
  }
}

uint64_t MigrationAdmission::get_incoming_bytes(const std::string& tier) {
  return static_cast<uint64_t>(load_incoming_bytes(tier) + announcements_[tier].usable_bytes);
}

bool MigrationAdmission::reserve_space(const Destination& destination, int action, double max_fill,
                                       double file_bytes) {
  const auto fits = [&](double byte_count) {
    TierSpace space = destination.space;
    space.used_bytes += static_cast<uint64_t>(byte_count);
    return !space.has_reached(max_fill) && byte_count <= destination.placeable_bytes;
  };
  const double own_bytes = load_incoming_bytes(destination.tier) + file_bytes;
  const bool fits_beside_others =
      fits(own_bytes + static_cast<double>(foreign_bytes_.empty() ? 0 : foreign_bytes_[action]));
  // Every other shard may queue as much at the same time.
  const uint32_t shard_count = context_.get_cluster()->get_shard_count();
  if (fits(file_bytes * shard_count)) return fits_beside_others && fits(own_bytes * shard_count);
  if (foreign_bytes_.empty()) return false;
  Announcement& announcement = announcements_[destination.tier];
  const bool is_announced = file_bytes <= announcement.usable_bytes;
  if (is_announced && fits_beside_others) {
    announcement.usable_bytes -= file_bytes;
    return true;
  }
  if (announcement.new_bytes == 0 && (fits_beside_others || (is_announced && fits(own_bytes)))) {
    announcement.new_bytes = file_bytes;
  }
  return false;
}

void MigrationAdmission::start_pass(std::vector<uint64_t> foreign_bytes, uint64_t cached_bytes) {
  cached_bytes_ = cached_bytes;
  refresh_state();
  foreign_bytes_ = std::move(foreign_bytes);
  for (auto& [policy, destination] : destinations_) destination.has_eviction = false;
}

double& MigrationAdmission::load_incoming_bytes(const std::string& tier) {
  const auto [entry, is_new] = incoming_bytes_.try_emplace(tier);
  if (!is_new) return entry->second;
  const auto cluster = context_.get_cluster();
  for (const pb::WorkQueue& queue : list_queues(*context_.get_snapshot())) {
    const QueueKind kind = get_queue_kind(queue.id());
    const pb::Policy* policy = cluster->find_policy(queue.policy());
    if ((kind == QueueKind::kPolicy || kind == QueueKind::kJob) && policy != nullptr &&
        policy->tier() == tier && queue.state() != pb::WorkQueue::STATE_CANCELLED &&
        !is_paused(queue)) {
      entry->second += static_cast<double>(queue.task_bytes()) * get_fragment_count(*policy) /
                       policy->data_count();
    }
  }
  return entry->second;
}

MigrationAdmission::Destination& MigrationAdmission::load_destination(PolicyId id) {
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
  destination.placeable_bytes =
      destination.space_factor *
      static_cast<double>(get_placeable_bytes(policy, *cluster, SpaceClass::kMigration));
  if (policy.tier() == kCacheTier) {
    const uint64_t cached_bytes = std::min(cached_bytes_, destination.space.used_bytes);
    destination.space.used_bytes -= cached_bytes;
    destination.placeable_bytes += static_cast<double>(cached_bytes);
  }

  const auto queue = find_queue(*context_.get_snapshot(), make_queue_id(QueueKind::kPolicy, id))
                         .value_or(pb::WorkQueue());
  if (!destination.is_full() || queue.task_count() < destination.backlog_files) {
    destination.progress_time = context_.get_time();
  }
  destination.backlog_files = queue.task_count();
  destination.backlog_bytes = queue.task_bytes();
  return destination;
}

bool MigrationAdmission::accept_move(const RulePass::Move& move, const pb::RuleSet& rules,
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
  const bool is_eviction = move.action >= rules.rules_size();
  const bool yields_to_evictions = !is_eviction && std::ranges::count(is_evicting, true) != 0;
  // One watermark's backlog must not hold up the pass that another needs.
  if ((yields_to_evictions && destination.is_half_full()) ||
      (destination.is_full() && std::ranges::count(is_evicting, true) > 1) ||
      (destination.is_full() && context_.get_time() >= destination.progress_time + kStallTimeout)) {
    if (!delay_reason_.empty()) return false;
    delay_reason_ = fmt::format("the backlog of policy '{}' is full", destination.name);
    return false;
  }
  double& incoming_bytes = load_incoming_bytes(destination.tier);
  const double file_bytes =
      static_cast<double>(move.file.mapped_bytes()) * destination.space_factor;
  const FillLimit limit = get_fill_limit(rules, destination.tier, is_eviction, is_evicting);
  if (!reserve_space(destination, move.action, limit.fraction, file_bytes)) {
    if (!delay_reason_.empty()) return false;
    delay_reason_ = fmt::format("tier '{}' has no room below {}", destination.tier, limit.name);
    return false;
  }
  destination.backlog_files += move.file.mapped_bytes() > 0 ? 1 : 0;
  destination.backlog_bytes += move.file.mapped_bytes();
  destination.has_eviction |= is_eviction;
  incoming_bytes += file_bytes;
  return true;
}

bool MigrationAdmission::must_wait(const std::vector<bool>& is_evicting) {
  const auto eviction_count = std::ranges::count(is_evicting, true);
  if (eviction_count > 1) return false;
  return std::ranges::any_of(destinations_, [&](const auto& entry) {
    return (eviction_count == 0 || entry.second.has_eviction) && entry.second.is_full() &&
           load_destination(entry.first).is_full() &&
           context_.get_time() < entry.second.progress_time + kStallTimeout;
  });
}

}  // namespace exnode::meta
