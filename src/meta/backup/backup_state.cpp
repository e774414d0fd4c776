#include "meta/backup/backup_state.h"

#include "common/hash.h"
#include "common/text.h"
#include "meta/backup/change_log.h"
#include "meta/backup/keys.h"
#include "meta/layout/allocation_table.h"
#include "meta/layout/lineage.h"
#include "meta/layout/release_holds.h"

namespace exnode::meta {
namespace {

constexpr Duration kUpgradeGracePeriod = 1h;
constexpr Duration kMaxRoundDuration = 1min;
constexpr const char* kRollbackCause =
    "an accepted rollback has freed the bytes of the lost changes";

pb::Empty store_state(CommandContext& context, const pb::BackupState& state) {
  context.store.store(backup_keys::make_state_key(), state);
  return {};
}

void start_hold(CommandContext& context, pb::BackupState& state) {
  if (state.hold_start_index() != 0) return;
  state.set_hold_start_index(context.index);
  set_release_hold(context.store, ReleaseHolder::kBackup, context.index);
}

pb::OutdatedMark make_mark(const CommandContext& context, const pb::BackupState& state,
                           const pb::OutdatedMark& previous, uint64_t last_index,
                           std::string cause) {
  pb::OutdatedMark mark;
  mark.set_epoch_nonce(load_lineage(context.store).epoch().nonce());
  // The archiver's clock may be ahead, and the archive a round later than its last acknowledgment.
  const int64_t time_ns = state.restore_point_time_ns() > context.time_ns
                              ? state.restore_point_time_ns() + kMaxRoundDuration / 1ns
                              : context.time_ns;
  mark.set_time_ns(std::max(time_ns, previous.time_ns() + 1));
  mark.set_last_index(std::max(last_index, previous.last_index()));
  mark.set_cause(std::move(cause));
  return mark;
}

/// Precedes every release that the acknowledgment of a later restore point does not explain.
void raise_release_mark(const CommandContext& context, pb::BackupState& state, uint64_t last_index,
                        std::string cause, uint64_t intact_index = 0) {
  if (context.format_version < op::kBackupMarkFormatVersion) return;
  pb::OutdatedMark& mark = *state.mutable_release_mark();
  if (intact_index <= mark.last_index() && intact_index != mark.intact_index()) intact_index = 0;
  mark = make_mark(context, state, mark, last_index, std::move(cause));
  mark.set_intact_index(intact_index);
}

void end_hold(CommandContext& context, pb::BackupState& state, std::string cause) {
  raise_release_mark(context, state, context.index, std::move(cause));
  state.clear_hold_start_index();
  clear_release_hold(context.store, ReleaseHolder::kBackup);
}

/// Leaves the records for kTrimChangeLog.
void stop_change_log(CommandContext& context, pb::BackupState& state) {
  const auto head = find_change_log_head(context.store);
  if (!head) return;
  *state.mutable_obsolete_end() = head->end();
  context.store.erase(backup_keys::make_head_key());
}

/// An archiver with an empty archive succeeds one of the same name, as after the loss of its disk.
Status check_archiver(const pb::BackupSettings& current, const pb::AttachArchiverRequest& request) {
  if (current.archive_id() == request.settings().archive_id()) return {};
  if (current.archiver_name() == request.settings().archiver_name() &&
      !request.has_archived_position()) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "the backup is kept by archiver '{}' in another data_dir; to replace that "
                    "archiver, stop it and run `exnode archiver detach`",
                    escape_text(current.archiver_name()));
}

/// Compares the archive of `request` with the one that the hold is for.
void compare_archives(const CommandContext& context, pb::BackupState& state,
                      const pb::AttachArchiverRequest& request) {
  if (context.format_version < op::kBackupMarkFormatVersion || !state.has_settings()) return;
  if (!request.has_archived_position()) return state.set_replaces_archive(true);
  const uint64_t archived_index = request.archived_command_index();
  if (archived_index == 0 || archived_index >= state.restore_point_index()) return;
  state.set_outdated_cause("its archiver was started on an older copy of the archive");
  raise_release_mark(context, state, state.restore_point_index() - 1, state.outdated_cause(),
                     state.restore_point_index());
}

Result<pb::ChangeCursor> start_backup(CommandContext& context,
                                      const pb::AttachArchiverRequest& request) {
  pb::BackupState state = load_backup_state(context.store);
  if (state.has_settings()) TRY(check_archiver(state.settings(), request));
  compare_archives(context, state, request);
  if (!state.has_settings() || !request.has_archived_position()) {
    // An archiver that keeps failing its first copy attaches in every round.
    if (!state.has_settings() || state.restore_point_time_ns() != 0 ||
        context.format_version < op::kBackupMarkFormatVersion)
      state.set_attach_time_ns(context.time_ns);
    state.clear_restore_point_time_ns();
  }
  *state.mutable_settings() = request.settings();
  state.clear_is_declined();
  start_hold(context, state);
  store_state(context, state);
  if (const auto head = find_change_log_head(context.store)) return head->end();
  pb::ChangeLogHead head;
  *head.mutable_end() = state.obsolete_end();
  // No cursor from before the unlogged commands may match.
  head.mutable_end()->set_fingerprint(mix_bits(mix_bits(context.index) + context.time_ns));
  context.store.store(backup_keys::make_head_key(), head);
  return head.end();
}

void acknowledge_restore_point(CommandContext& context, pb::BackupState& state,
                               const pb::CutBackupRequest& request) {
  const auto record = find_change_record(context.store, request.archived_end());
  if (!record || record->start().sequence() < state.obsolete_end().sequence()) return;
  *state.mutable_obsolete_end() = record->start();
  state.set_restore_point_time_ns(request.restore_point_time_ns());
  if (context.format_version >= op::kBackupMarkFormatVersion)
    state.set_restore_point_index(record->command_index());
  if (!is_state_restorable(state, record->command_index())) return;
  if (state.replaces_archive()) {
    state.clear_replaces_archive();
    raise_release_mark(context, state, record->command_index() - 1,
                       "a later archive has superseded it", record->command_index());
  }
  state.clear_outdated_cause();
  set_release_hold(context.store, ReleaseHolder::kBackup, record->command_index());
}

Result<pb::Empty> cut_backup(CommandContext& context, const pb::CutBackupRequest& request) {
  pb::BackupState state = load_backup_state(context.store);
  TRY(load_attached_head(context.store, state, request.archive_id()));
  start_hold(context, state);
  if (request.has_archived_end()) acknowledge_restore_point(context, state, request);
  merge_cut_number(context, request.cut_number());
  if (context.format_version >= op::kBackupMarkFormatVersion)
    state.set_last_cut_index(context.index);
  return store_state(context, state);
}

Result<pb::Empty> expire_backup(CommandContext& context, const pb::ExpireBackupRequest& request) {
  pb::BackupState state = load_backup_state(context.store);
  if (!state.has_settings()) return pb::Empty();
  state.set_outdated_cause(request.cause());
  end_hold(context, state, request.cause());
  return store_state(context, state);
}

Result<pb::Empty> set_backup_loss(CommandContext& context,
                                  const pb::SetBackupLossRequest& request) {
  pb::BackupState state = load_backup_state(context.store);
  // If this state is an old copy, the archive has later cuts, of which this shard knows nothing.
  const uint64_t last_index = state.last_cut_index() != 0 ? state.last_cut_index() : context.index;
  *state.mutable_loss_mark() = make_mark(context, state, state.loss_mark(), last_index,
                                         std::string(select_loss_cause(context.store, request)));
  return store_state(context, state);
}

/// Depots now delete what only the lost metadata references, as its restore points may. Each
/// rollback begins an epoch, so a restore point of the current epoch is not one of those.
void outdate_lost_restore_points(CommandContext& context) {
  if (context.format_version < op::kBackupMarkFormatVersion) return;
  pb::BackupState state = load_backup_state(context.store);
  const uint64_t last_index = load_lineage(context.store).epoch().first_id();
  const uint64_t known_index = state.restore_point_index();
  raise_release_mark(context, state, last_index, kRollbackCause,
                     is_state_restorable(state, known_index) ? known_index : 0);
  if (state.hold_start_index() != 0 && known_index <= last_index) {
    state.set_outdated_cause(kRollbackCause);
    state.set_hold_start_index(std::max(state.hold_start_index(), last_index + 1));
  }
  store_state(context, state);
}

Result<pb::Empty> trim_change_log(CommandContext& context,
                                  const pb::TrimChangeLogRequest& request) {
  pb::BackupState state = load_backup_state(context.store);
  if (request.stops_log()) stop_change_log(context, state);
  const uint64_t end_sequence =
      std::min(state.obsolete_end().sequence(), state.first_sequence() + kTrimBatchSize);
  for (uint64_t sequence = state.first_sequence(); sequence < end_sequence; ++sequence)
    context.store.erase(backup_keys::make_record_key(sequence));
  state.set_first_sequence(end_sequence);
  return store_state(context, state);
}

Result<pb::BackupSettings> detach_archiver(CommandContext& context, const pb::Empty& /*request*/) {
  pb::BackupState state = load_backup_state(context.store);
  pb::BackupSettings settings = state.settings();
  if (context.format_version >= op::kBackupMarkFormatVersion) {
    state.set_is_declined(true);
    store_state(context, state);
  }
  if (!state.has_settings()) return settings;
  stop_change_log(context, state);
  end_hold(context, state, kDetachedCause);
  state.clear_replaces_archive();
  state.clear_settings();
  state.clear_restore_point_time_ns();
  state.clear_outdated_cause();
  store_state(context, state);
  return settings;
}

/// A rolling upgrade waits for the health `ok`, and a cluster of version 3 can neither start an
/// archiver nor decline one beforehand.
void start_grace_period(CommandContext& context, uint32_t previous_version) {
  if (previous_version != 3 || context.format_version < op::kBackupMarkFormatVersion) return;
  pb::BackupState state;
  state.set_grace_period_end_ns(context.time_ns + kUpgradeGracePeriod / 1ns);
  store_state(context, state);
}

}  // namespace

void register_backup_commands(Registry& registry) {
  registry.hooks.on_format_raised.emplace_back(start_grace_period);
  registry.hooks.on_rollback_accepted.emplace_back(outdate_lost_restore_points);
  registry.add_command(op::kSetBackupLoss, set_backup_loss);
  registry.add_command(op::kStartBackup, start_backup);
  registry.add_command(op::kCutBackup, cut_backup);
  registry.add_command(op::kExpireBackup, expire_backup);
  registry.add_command(op::kTrimChangeLog, trim_change_log);
  registry.add_command(op::kDetachArchiver, detach_archiver);
}

std::string_view select_loss_cause(const Reader& store, const pb::SetBackupLossRequest& request) {
  if (request.has_loss()) return has_damaged_held_allocation(store) ? kDamageCause : kLossCause;
  return request.is_degraded() ? kDegradedCause : "";
}

pb::BackupState load_backup_state(const Reader& store) {
  return store.load<pb::BackupState>(backup_keys::make_state_key()).value_or(pb::BackupState());
}

Result<pb::ChangeLogHead> load_attached_head(const Reader& store, const pb::BackupState& state,
                                             uint64_t archive_id) {
  auto head = find_change_log_head(store);
  if (head && state.settings().archive_id() == archive_id) return std::move(*head);
  return make_error(ErrorCode::kNotFound, "the shard has no change log for archive {:016x}",
                    archive_id);
}

uint64_t get_unarchived_bytes(const Reader& store, const pb::BackupState& state) {
  const auto head = find_change_log_head(store);
  return head ? head->end().byte_count() - state.obsolete_end().byte_count() : 0;
}

}  // namespace exnode::meta
