#pragma once

#include "meta/registry.h"
#include "protocol/operations/backup.h"

// The commands that start, acknowledge, expire and end the backup of a shard.
namespace exnode::meta {

/// The most records that one kTrimChangeLog erases.
inline constexpr uint64_t kTrimBatchSize = 512;

inline constexpr const char* kDetachedCause = "its archiver was detached";
// The causes of a loss mark. With the first, no segment is known to be unreadable.
inline constexpr std::string_view kDegradedCause =
    "lost or damaged disks had some of its fragments, so it tolerates fewer further losses";
inline constexpr std::string_view kLossCause =
    "lost or damaged disks had too many fragments of one of its segments, unless they return";
inline constexpr std::string_view kDamageCause =
    "lost or damaged disks had too many fragments of one of its segments";

/// Returns whether the depots' listings can disprove `cause`. They may omit damage that only a
/// reader has seen.
inline bool is_refutable_cause(std::string_view cause) {
  return cause == kDegradedCause || cause == kLossCause;
}

/// Returns the cause that `request` gives the loss mark; it is empty if that withdraws the mark.
std::string_view select_loss_cause(const Reader& store, const pb::SetBackupLossRequest& request);

void register_backup_commands(Registry& registry);

pb::BackupState load_backup_state(const Reader& store);

/// Returns the head of the change log, or kNotFound unless the shard keeps it for `archive_id`.
Result<pb::ChangeLogHead> load_attached_head(const Reader& store, const pb::BackupState& state,
                                             uint64_t archive_id);

/// Returns whether the depots still store all that the state before `command_index` references.
inline bool is_state_restorable(const pb::BackupState& state, uint64_t command_index) {
  return state.hold_start_index() != 0 && state.hold_start_index() <= command_index;
}

/// Returns whether the loss mark covers the acknowledged restore point.
inline bool has_loss_mark(const pb::BackupState& state) {
  return !state.loss_mark().cause().empty() &&
         state.restore_point_index() <= state.loss_mark().last_index();
}

/// Returns why the acknowledged restore point would lose files, or an empty string.
inline const std::string& get_outdated_cause(const pb::BackupState& state) {
  return has_loss_mark(state) && state.loss_mark().cause() != kDegradedCause
             ? state.loss_mark().cause()
             : state.outdated_cause();
}

uint64_t get_unarchived_bytes(const Reader& store, const pb::BackupState& state);

}  // namespace exnode::meta
