#pragma once

#include "meta/registry.h"
#include "protocol/operations/backup.h"

// The commands that start, acknowledge, expire and end the backup of a shard.
namespace exnode::meta {

/// The most records that one kTrimChangeLog erases.
inline constexpr uint64_t kTrimBatchSize = 512;

void register_backup_commands(Registry& registry);

pb::BackupState load_backup_state(const Reader& store);

/// Returns the head of the change log, or kNotFound unless the shard keeps it for `archive_id`.
Result<pb::ChangeLogHead> load_attached_head(const Reader& store, const pb::BackupState& state,
                                             uint64_t archive_id);

/// Returns whether the depots still store all that the state before `command_index` references.
inline bool is_state_restorable(const pb::BackupState& state, uint64_t command_index) {
  return state.hold_start_index() != 0 && state.hold_start_index() <= command_index;
}

uint64_t get_unarchived_bytes(const Reader& store, const pb::BackupState& state);

}  // namespace exnode::meta
