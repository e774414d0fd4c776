#include "meta/backup/restored_shard.h"

#include "common/hash.h"
#include "common/recovery_rank.h"
#include "meta/backup/backup_state.h"
#include "meta/backup/keys.h"
#include "meta/layout/lineage.h"
#include "meta/layout/release_holds.h"
#include "meta/shard.h"

namespace exnode::meta {

uint64_t get_restore_id(const pb::RestorePoint& point) {
  return mix_bits(point.archive_id() + point.time_ns()) | uint64_t{1} << 62;
}

Result<raft::EntryId> prepare_restored_shard(const Registry& registry,
                                             const pb::RestorePoint& point,
                                             const pb::ArchivedShard& shard, Overlay& store) {
  pb::ChangeLogHead head;
  *head.mutable_end() = shard.end();
  head.set_cut_number(point.cut_number());
  store.store(backup_keys::make_head_key(), head);
  if (get_format_version(store) >= op::kBackupMarkFormatVersion) {
    pb::BackupState state = load_backup_state(store);
    state.set_restore_point_index(shard.cut_command_index());
    state.set_last_cut_index(shard.cut_command_index());
    // Depots may have deleted what was held only for the previous restore point.
    if (is_state_restorable(state, shard.cut_command_index()))
      set_release_hold(store, ReleaseHolder::kBackup, shard.cut_command_index());
    store.store(backup_keys::make_state_key(), state);
  }

  const uint64_t recovery_count =
      (load_lineage(store).epoch().term() >> raft::kRecoveryEpochShift) + 1;
  // The highest node ID also fences a forced recovery that followed the restore point.
  raft::EntryId last_entry{recovery_count << raft::kRecoveryEpochShift |
                               uint64_t{UINT16_MAX} << raft::kRecoveryNodeShift,
                           shard.cut_position().index() - 1};
  const auto apply_next_entry = [&](const op::Descriptor& operation,
                                    const google::protobuf::MessageLite& request) {
    pb::LogEntry entry;
    entry.set_operation(operation.id);
    entry.set_time_ns(point.time_ns());
    entry.set_body(request.SerializeAsString());
    const uint64_t command_index = ++last_entry.index + (recovery_count << kEpochIndexShift) +
                                   load_lineage(store).index_offset();
    return apply_command(registry, shard.shard(), store, command_index, entry).reply.body;
  };
  pb::BeginEpochRequest epoch;
  epoch.set_nonce(get_restore_id(point));
  epoch.set_term(last_entry.term);
  epoch.set_previous_last_index(last_entry.index);
  epoch.set_follows_forced_recovery(true);
  TRY(apply_next_entry(op::kBeginEpoch, epoch));
  pb::RecordRollbackRequest rollback;
  rollback.set_nonce(mix_bits(epoch.nonce()));
  TRY(apply_next_entry(op::kRecordRollback, rollback));
  return last_entry;
}

}  // namespace exnode::meta
