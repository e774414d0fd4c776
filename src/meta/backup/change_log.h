#pragma once

#include "meta/context.h"
#include "meta/store/overlay.h"
#include "proto/backup.pb.h"

// While a shard has an archiver, it stores the writes of each command in a replicated table until
// the archive has them. So the archiver continues after any failover or restart.
namespace exnode::meta {

/// Returns nullopt unless the shard logs its changes.
std::optional<pb::ChangeLogHead> find_change_log_head(const Reader& store);

/// Returns the record that follows `cursor`, if it is stored and `cursor` is of this history.
std::optional<pb::ChangeRecord> find_change_record(const Reader& store,
                                                   const pb::ChangeCursor& cursor);

inline bool is_same_cursor(const pb::ChangeCursor& left, const pb::ChangeCursor& right) {
  return left.sequence() == right.sequence() && left.fingerprint() == right.fingerprint();
}

/// Appends the writes since Overlay::begin_command() to the log, if the shard has one.
void log_command_changes(Overlay& store, uint64_t command_index, int64_t time_ns);

/// Returns 0 unless the shard logs its changes.
inline uint64_t get_cut_number(const Reader& store) {
  return find_change_log_head(store).value_or(pb::ChangeLogHead()).cut_number();
}

/// Raises the shard's cut number to `cut_number`, and returns the higher of the two. Restore point
/// N is the state of each shard before the command that raised its number to N or above. A message
/// that carries its sender's number to this function is therefore never received before a cut and
/// sent after it.
uint64_t merge_cut_number(CommandContext& context, uint64_t cut_number);

/// Returns 0 if the shard has no change log.
uint64_t load_cut_number(const Reader& store);

}  // namespace exnode::meta
