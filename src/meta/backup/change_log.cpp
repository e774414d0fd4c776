#include "meta/backup/change_log.h"

#include "common/hash.h"
#include "meta/backup/change_encoding.h"
#include "meta/backup/keys.h"
#include "meta/layout/lineage.h"

namespace exnode::meta {

std::optional<pb::ChangeLogHead> find_change_log_head(const Reader& store) {
  return store.load<pb::ChangeLogHead>(backup_keys::make_head_key());
}

std::optional<pb::ChangeRecord> find_change_record(const Reader& store,
                                                   const pb::ChangeCursor& cursor) {
  auto record = store.load<pb::ChangeRecord>(backup_keys::make_record_key(cursor.sequence()));
  if (record && !is_same_cursor(record->start(), cursor)) return std::nullopt;
  return record;
}

void log_command_changes(Overlay& store, uint64_t command_index, int64_t time_ns) {
  auto head = find_change_log_head(store);
  if (!head) return;
  pb::ChangeRecord record;
  store.visit_command_changes([&](Family family, const KeyChange& change) {
    if (backup_keys::is_archived_key(family, change.key))
      append_change(*record.mutable_changes(), family, change);
  });
  if (record.changes().empty() && !head->has_unlogged_cut()) return;
  record.set_allocated_cut(head->release_unlogged_cut());
  record.set_command_index(command_index);
  pb::ChangeCursor& end = *head->mutable_end();
  *record.mutable_start() = end;
  store.store(backup_keys::make_record_key(end.sequence()), record);
  end.set_sequence(end.sequence() + 1);
  end.set_byte_count(end.byte_count() + record.GetCachedSize());
  end.set_fingerprint(mix_bits(mix_bits(end.fingerprint() + command_index) + time_ns));
  store.store(backup_keys::make_head_key(), *head);
}

uint64_t load_cut_number(const Reader& store) {
  const auto head = find_change_log_head(store);
  return head ? head->cut_number() : 0;
}

uint64_t merge_cut_number(CommandContext& context, uint64_t cut_number) {
  auto head = find_change_log_head(context.store);
  if (!head) return cut_number;
  if (cut_number > head->cut_number()) {
    head->set_cut_number(cut_number);
    head->mutable_unlogged_cut()->set_number(cut_number);
    *head->mutable_unlogged_cut()->mutable_position() = get_command_position(context);
    context.store.store(backup_keys::make_head_key(), *head);
  }
  return head->cut_number();
}

}  // namespace exnode::meta
