#include "cli/backup_health.h"

#include "common/text.h"
#include "common/units.h"
#include "protocol/operations/backup.h"

namespace exnode::cli {
namespace {

/// A running archiver keeps the age under about 1 s.
constexpr Duration kMaxCurrentAge = 5s;

std::string_view get_state_name(const BackupHealth& backup) {
  if (backup.archiver_name.empty()) return backup.is_known ? "none" : "unknown";
  if (!backup.has_restore_point) return "copying";
  if (!backup.outdated_cause.empty()) return "outdated";
  return backup.age > kMaxCurrentAge ? "lagging" : "current";
}

}  // namespace

BackupHealth fetch_backup_health(mount::ControlClient& client, uint32_t shard_count,
                                 const pb::MetadataHealth& metadata) {
  BackupHealth backup{.is_known = metadata.unavailable_shards().empty()};
  const std::vector<ShardId> shards = list_available_shards(shard_count, metadata);
  const auto replies = client.call_shards(op::kGetBackupStatus, shards, {}, 2s);
  for (size_t index = 0; index < shards.size(); ++index) {
    const auto& status = replies[index];
    if (!status) {  // Also if an older mount or shard lacks the operation.
      backup.is_known = false;
      break;
    }
    if (shards[index] == kRootShard) {
      backup.is_declined = status->is_declined();
      backup.lacks_archiver = status->lacks_archiver();
    }
    const pb::BackupState& state = status->state();
    if (state.has_settings()) backup.archiver_name = escape_text(state.settings().archiver_name());
    // The restore point needs no shard that was added after it.
    const bool is_added_shard =
        shards[index] != kRootShard && state.attach_time_ns() == 0 && !state.has_release_mark();
    backup.has_restore_point &= is_added_shard || state.restore_point_time_ns() != 0;
    backup.age = std::max(backup.age, op::get_backup_age(state, status->time_ns()));
    if (backup.outdated_cause.empty()) backup.outdated_cause = escape_text(state.outdated_cause());
    backup.has_unsaved_mark |= status->has_unsaved_mark();
    backup.held_bytes += status->held_bytes();
    backup.unarchived_bytes += status->unarchived_bytes();
  }
  return backup;
}

std::string describe_backup(const BackupHealth& backup) {
  if (backup.archiver_name.empty() && backup.is_declined) return "none, as an operator has chosen";
  if (backup.archiver_name.empty())
    return backup.is_known ? "none; run `exnode archiver` to back up the metadata" : "unknown";
  return fmt::format(
      "{}, {} on {}, {} held", get_state_name(backup),
      backup.has_restore_point ? format_duration(backup.age) + " old" : "no restore point",
      backup.archiver_name, format_byte_count(backup.held_bytes));
}

Json convert_backup(const BackupHealth& backup) {
  const bool has_archiver = !backup.archiver_name.empty();
  return {{"state", get_state_name(backup)},
          {"archiver", has_archiver ? Json(backup.archiver_name) : Json()},
          {"age_seconds",
           has_archiver && backup.has_restore_point ? Json(get_seconds(backup.age)) : Json()},
          {"held_bytes", backup.held_bytes},
          {"unarchived_bytes", backup.unarchived_bytes}};
}

std::optional<Diagnosis> diagnose_backup(const BackupHealth& backup) {
  if (backup.has_unsaved_mark) {
    return Diagnosis{
        "no space is freed, because a metadata node cannot record that the backup is outdated",
        "Make its credentials_dir writable; its log names the file."};
  }
  if (backup.archiver_name.empty()) {
    if (!backup.lacks_archiver) return std::nullopt;
    return Diagnosis{
        "the metadata has no backup, so the loss of its disks loses every file; a copy of a "
        "data_dir is not a backup",
        "Start `exnode archiver`. To do without a backup, run `exnode archiver detach`."};
  }
  const std::string action = fmt::format(
      "Start {}, or read its log if it runs. To do without a backup, run `exnode archiver detach`.",
      backup.archiver_name);
  if (!backup.has_restore_point) {
    return Diagnosis{
        "the metadata backup has no intact restore point until the archiver has copied "
        "every shard",
        action};
  }
  if (!backup.outdated_cause.empty()) {
    return Diagnosis{"the metadata backup is outdated, and restoring it would lose files: " +
                         backup.outdated_cause,
                     action};
  }
  if (backup.age <= kMaxCurrentAge) return std::nullopt;
  return Diagnosis{fmt::format("the metadata backup is {} old, and depots hold {} for it",
                               format_duration(backup.age), format_byte_count(backup.held_bytes)),
                   action};
}

}  // namespace exnode::cli
