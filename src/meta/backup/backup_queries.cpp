#include "meta/backup/backup_queries.h"

#include "common/buffer.h"
#include "meta/backup/backup_state.h"
#include "meta/backup/change_encoding.h"
#include "meta/backup/change_log.h"
#include "meta/backup/keys.h"
#include "meta/layout/release_holds.h"

namespace exnode::meta {
namespace {

constexpr size_t kPageSize = kMiB;
/// Far below the limit of an RPC message. Each part costs a read of the whole record.
constexpr size_t kMaxRecordPartSize = 16 * kMiB;
constexpr size_t kTablesPerFamily = 256;

Result<pb::ReadRecordsReply> read_records(QueryContext& context,
                                          const pb::ReadRecordsRequest& request) {
  std::string start = request.start();
  if (start.size() < 2) start.resize(2);
  const size_t first_table = uint8_t(start[0]) * kTablesPerFamily + uint8_t(start[1]);
  pb::ReadRecordsReply reply;
  for (size_t table = first_table;
       table < kFamilyCount * kTablesPerFamily && reply.next_start().empty(); ++table) {
    const auto family = static_cast<Family>(table / kTablesPerFamily);
    const Key prefix(family, static_cast<char>(table % kTablesPerFamily));
    if (!backup_keys::is_archived_key(family, prefix.get_bytes())) continue;
    context.store.scan_uncached(
        prefix, Key(prefix).add_bytes(table == first_table ? start.substr(2) : ""),
        [&](std::string_view key, std::string_view value) {
          if (reply.changes().size() >= kPageSize) {
            reply.set_next_start(static_cast<char>(family) + std::string(key));
            return false;
          }
          append_change(*reply.mutable_changes(), family, {key, value});
          return true;
        });
  }
  return reply;
}

Result<pb::ReadChangesReply> read_changes(QueryContext& context,
                                          const pb::ReadChangesRequest& request) {
  const pb::BackupState state = load_backup_state(context.store);
  const auto head = TRY(load_attached_head(context.store, state, request.archive_id()));
  pb::ReadChangesReply reply;
  reply.set_cut_number(head.cut_number());
  *reply.mutable_end() = head.end();
  if (is_same_cursor(request.start(), head.end())) return reply;
  // Obsolete records may precede a period in which the shard had no log.
  if (request.start().sequence() < state.obsolete_end().sequence() ||
      !find_change_record(context.store, request.start())) {
    return make_error(ErrorCode::kNotFound, "the change log does not continue from sequence {}",
                      request.start().sequence());
  }
  const auto add_record = [&](std::string_view /*key*/, std::string_view value) {
    const auto record = parse_record<pb::ChangeRecord>(value);
    const bool is_large =
        request.has_record_offset() && record.changes().size() > kMaxRecordPartSize;
    if (request.cut_number() != 0 && record.cut().number() >= request.cut_number()) {
      *reply.mutable_cut_position() = record.cut().position();
      reply.add_mark_times_ns(state.release_mark().time_ns());
      reply.add_mark_times_ns(state.loss_mark().time_ns());
      reply.set_cut_command_index(record.command_index());
      if (!is_state_restorable(state, record.command_index()))
        reply.set_outdated_cause(state.outdated_cause());
    } else if (reply.changes().size() >= kPageSize ||
               (is_large && !is_same_cursor(record.start(), request.start()))) {
      reply.set_has_more(true);
    } else if (!is_large) {
      reply.mutable_changes()->append(record.changes());
      return true;
    } else {
      const size_t offset = std::min(request.record_offset(), record.changes().size());
      reply.set_is_continuation(true);
      reply.mutable_changes()->append(record.changes(), offset, kMaxRecordPartSize);
      if (offset + kMaxRecordPartSize >= record.changes().size()) return true;
      reply.set_next_record_offset(offset + kMaxRecordPartSize);
      reply.set_has_more(true);
    }
    *reply.mutable_end() = record.start();
    return false;
  };
  context.store.scan_uncached(backup_keys::make_record_prefix(),
                              backup_keys::make_record_key(request.start().sequence()), add_record);
  return reply;
}

Result<pb::BackupStatus> get_backup_status(QueryContext& context, const pb::Empty& /*request*/) {
  pb::BackupStatus status;
  *status.mutable_state() = load_backup_state(context.store);
  for (const auto& [depot, byte_count] : list_held_bytes(context.store))
    status.set_held_bytes(status.held_bytes() + byte_count);
  for (const auto& [tier, byte_count] : sum_held_bytes(context.store, context.cluster))
    (*status.mutable_held_bytes_by_tier())[tier] = byte_count;
  status.set_unarchived_bytes(get_unarchived_bytes(context.store, status.state()));
  status.set_time_ns(context.time_ns);
  status.set_has_unsaved_mark(context.has_unsaved_backup_mark);
  pb::BackupState& state = *status.mutable_state();
  if (state.has_settings()) {
    state.set_outdated_cause(std::string(get_outdated_cause(state)));
    return status;
  }
  // Before version 5, only the time of its attachment remains of a detached archiver.
  status.set_is_declined(state.is_declined() || state.attach_time_ns() != 0);
  status.set_lacks_archiver(get_format_version(context.store) >= op::kBackupMarkFormatVersion &&
                            !status.is_declined() &&
                            context.time_ns >= state.grace_period_end_ns());
  return status;
}

}  // namespace

void register_backup_queries(Registry& registry) {
  registry.add_long_query(op::kReadRecords, read_records);
  registry.add_long_query(op::kReadChanges, read_changes);
  registry.add_long_query(op::kGetBackupStatus, get_backup_status);
}

}  // namespace exnode::meta
