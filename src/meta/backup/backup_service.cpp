#include "meta/backup/backup_service.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "common/units.h"
#include "exnode/capacity.h"
#include "exnode/segment_health.h"
#include "meta/backup/backup_state.h"
#include "meta/layout/lineage.h"
#include "meta/layout/release_holds.h"

namespace exnode::meta {
namespace {

constexpr Duration kCheckInterval = 500ms;
/// An archiver that has acknowledged no restore point for this long counts as stopped.
constexpr Duration kStallTimeout = 3s;
/// After an outage of the cluster, the archiver has this long to return before its hold expires.
constexpr Duration kReturnTimeout = 10min;
/// So a long LossScan runs for a quarter of the ticks.
constexpr Duration kScanTimePerStep = 4 * kTickInterval;

prometheus::Gauge& get_shard_gauge(const char* name, const char* help, ShardId shard) {
  return get_gauge(name, help, {{"shard", std::to_string(shard)}});
}

/// Then the metadata nodes are likelier to be cut off than the disks to be lost.
bool has_silent_majority(const ClusterView& cluster) {
  int balance = 0;
  for (const pb::DepotInfo& depot : cluster.get_map().depots()) {
    if (!is_retired(depot)) balance += depot.state() == pb::DEPOT_STATE_UP ? -1 : 1;
  }
  return balance > 0;
}

}  // namespace

BackupService::BackupService(LeaderContext& context)
    : context_(context),
      progress_time_(context.get_time()),
      age_gauge_(get_shard_gauge("exnode_meta_backup_age_seconds",
                                 "Time since the last restore point; 0 without an archiver",
                                 context.get_shard_id())),
      outdated_gauge_(get_shard_gauge("exnode_meta_backup_outdated",
                                      "1 if the restore point may reference released allocations",
                                      context.get_shard_id())),
      held_bytes_gauge_(get_shard_gauge("exnode_meta_held_bytes",
                                        "Raw bytes whose release waits for the archiver",
                                        context.get_shard_id())) {}

BackupService::~BackupService() {
  for (auto* gauge : {&age_gauge_, &outdated_gauge_, &held_bytes_gauge_}) gauge->Set(0);
}

void BackupService::tick() {
  const TimePoint now = context_.get_time();
  continue_loss_scan();
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  trim_change_log();
  const pb::BackupState state = load_backup_state(*context_.get_snapshot());
  if (restore_point_time_ns_ != state.restore_point_time_ns()) progress_time_ = now;
  restore_point_time_ns_ = state.restore_point_time_ns();
  const Duration age = op::get_backup_age(state, context_.get_wall_time_ns());
  const HeldBytes held_bytes =
      state.has_settings() ? sum_held_bytes(*context_.get_snapshot(), *context_.get_cluster())
                           : HeldBytes();
  uint64_t total_held_bytes = 0;
  for (const auto& [tier, byte_count] : held_bytes) total_held_bytes += byte_count;
  age_gauge_.Set(get_seconds(age));
  outdated_gauge_.Set(!state.has_settings() || get_outdated_cause(state).empty() ? 0 : 1);
  held_bytes_gauge_.Set(static_cast<double>(total_held_bytes));
  if (state.hold_start_index() == 0) return;
  start_loss_scan(state);
  if (const auto cause = find_expiry_cause(state, age, held_bytes)) request_expiry(*cause);
}

void BackupService::attach_archiver(const Caller& /*caller*/, pb::AttachArchiverRequest request,
                                    ReplyCallback<pb::ChangeCursor> callback) {
  // Read first, so that it cannot belong to a later epoch than the snapshot's.
  const uint64_t applied_index = context_.get_applied_index();
  const auto snapshot = context_.get_snapshot();
  if (get_format_version(*snapshot) < op::kStartBackup.format_version) {
    return callback(make_error(ErrorCode::kUnsupportedVersion,
                               "a backup needs metadata version {}; upgrade every metadata node",
                               op::kStartBackup.format_version));
  }
  const pb::Lineage lineage = load_lineage(*snapshot);
  const pb::LineagePosition& archived = request.archived_position();
  if (!request.has_archived_position() ||
      descends_from(*snapshot, make_lineage_position(lineage, applied_index), archived)) {
    return context_.propose(op::kStartBackup, request, pb::PRIORITY_FOREGROUND,
                            std::move(callback));
  }
  // The archive may be the only copy of the lost changes, so only an operator may discard it.
  if (!lineage.is_rolled_back() || archived.generation() > lineage.reported_generation()) {
    spdlog::error("the metadata of shard {} was rolled back: the archive has position [{}]",
                  context_.get_shard_id(), archived.ShortDebugString());
    pb::RecordRollbackRequest command;
    command.set_nonce(context_.generate_random());
    command.set_generation(archived.generation());
    command.set_highest_id(make_id(context_.get_shard_id(), archived.epoch_first_id()));
    context_.propose(op::kRecordRollback, command, pb::PRIORITY_FOREGROUND, [](auto) {});
  }
  callback(make_error(ErrorCode::kConflict,
                      "the archive has changes that the shard has lost; restore it, or discard "
                      "them with `exnode meta resume-reclamation --accept-data-loss`"));
}

std::optional<std::string> BackupService::find_expiry_cause(const pb::BackupState& state,
                                                            Duration age,
                                                            const HeldBytes& held_bytes) const {
  const Duration stall_time = context_.get_time() - progress_time_;
  if (stall_time < kStallTimeout) return std::nullopt;
  const Duration hold_limit = std::chrono::milliseconds(
      std::min<uint64_t>(state.settings().hold_limit_ms(), Duration::max() / 1ms));
  if (age > hold_limit && stall_time >= std::min(hold_limit, kReturnTimeout)) {
    return fmt::format("the archiver stored no restore point within its hold_limit of {}",
                       format_duration(hold_limit));
  }
  const auto cluster = context_.get_cluster();
  for (const auto& [tier, byte_count] : held_bytes) {
    // Each shard may hold an equal part, so together they hold less than a tier has left.
    const TierCapacity capacity = get_tier_capacity(*cluster, tier);
    const uint64_t remaining_bytes =
        capacity.available_bytes + (capacity.unused_bytes - capacity.free_bytes);
    const PlaceableSpace placeable = get_placeable_space(*cluster, tier);
    const auto lacks_space = [&](uint64_t left_bytes, uint64_t total_bytes) {
      return left_bytes < total_bytes / 4 && byte_count > left_bytes / cluster->get_shard_count();
    };
    if (lacks_space(remaining_bytes, capacity.capacity_bytes) ||
        lacks_space(placeable.available_bytes, placeable.used_bytes + placeable.free_bytes)) {
      return fmt::format("tier '{}' needed the space that was held for the stopped archiver", tier);
    }
  }
  return std::nullopt;
}

/// Depots free nothing while any shard is rolled back, and the archive may be newer than that
/// shard.
void BackupService::request_expiry(const std::string& cause) {
  if (pending_call_count_ > 0 || context_.get_time() < next_expiry_time_ ||
      load_lineage(*context_.get_snapshot()).is_rolled_back())
    return;
  const uint32_t shard_count = context_.get_cluster()->get_shard_count();
  pending_call_count_ = shard_count;
  has_found_rollback_ = false;
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    context_.call_shard(
        op::kGetRollbackState, shard, {},
        [this, cause, time = progress_time_](const Result<pb::RollbackState>& reply) {
          has_found_rollback_ |= reply && reply->is_rolled_back();
          if (--pending_call_count_ > 0 || time != progress_time_) return;
          if (has_found_rollback_) {
            next_expiry_time_ = context_.get_time() + kStallTimeout;
          } else {
            expire_backup(cause);
          }
        });
  }
}

void BackupService::expire_backup(const std::string& cause) {
  spdlog::error("the backup of shard {} is outdated: {}", context_.get_shard_id(), cause);
  progress_time_ = context_.get_time();
  pb::ExpireBackupRequest command;
  command.set_cause(cause);
  context_.propose(op::kExpireBackup, command, pb::PRIORITY_FOREGROUND, [](auto) {});
}

void BackupService::start_loss_scan(const pb::BackupState& state) {
  const TimePoint now = context_.get_time();
  const auto snapshot = context_.get_snapshot();
  if (loss_scan_ || now < next_scan_time_ || now - progress_time_ < kStallTimeout ||
      (state.restore_point_time_ns() == 0 && !state.replaces_archive()) ||
      has_silent_majority(*context_.get_cluster()) ||
      get_format_version(*snapshot) < op::kSetBackupLoss.format_version)
    return;
  loss_scan_.emplace(*snapshot, *context_.get_cluster());
  next_scan_time_ = now;
  continue_loss_scan();
}

void BackupService::continue_loss_scan() {
  if (!loss_scan_) return;
  const auto snapshot = context_.get_snapshot();
  next_scan_time_ += kScanTimePerStep;
  if (loss_scan_->continue_scan(*snapshot, *context_.get_cluster())) return;
  pb::SetBackupLossRequest command;
  command.set_has_loss(loss_scan_->has_found_loss());
  command.set_is_degraded(loss_scan_->has_found_degradation());
  loss_scan_.reset();
  const pb::BackupState state = load_backup_state(*snapshot);
  const std::string_view cause = select_loss_cause(*snapshot, command);
  const bool is_current = has_loss_mark(state)
                              ? cause == state.loss_mark().cause() &&
                                    state.last_cut_index() <= state.loss_mark().last_index()
                              : cause.empty();
  // Only depots that return withdraw the mark, and not the release of what they have lost.
  if (is_current || state.hold_start_index() == 0) return;
  if (command.has_loss()) {
    spdlog::error("the backup of shard {} is outdated: too many of its fragments are lost",
                  context_.get_shard_id());
  }
  context_.propose(op::kSetBackupLoss, command, pb::PRIORITY_FOREGROUND, [](auto) {});
}

void BackupService::trim_change_log() {
  if (is_trimming_) return;
  const auto snapshot = context_.get_snapshot();
  const pb::BackupState state = load_backup_state(*snapshot);
  pb::TrimChangeLogRequest command;
  const uint64_t limit = state.settings().change_log_limit_bytes();
  command.set_stops_log(get_unarchived_bytes(*snapshot, state) > limit);
  if (command.stops_log()) {
    spdlog::warn("shard {} exceeds the change_log_limit of {}, so the archiver must copy it again",
                 context_.get_shard_id(), format_byte_count(limit));
  } else if (state.obsolete_end().sequence() - state.first_sequence() <
             (state.has_settings() ? kTrimBatchSize : 1)) {
    return;
  }
  is_trimming_ = true;
  context_.propose(op::kTrimChangeLog, command, pb::PRIORITY_REPAIR,
                   [this](const Result<pb::Empty>& reply) {
                     is_trimming_ = false;
                     if (reply) trim_change_log();
                   });
}

}  // namespace exnode::meta
