#pragma once

#include "meta/store/system_keys.h"

// The backup's tables in Family::kSystem.
namespace exnode::meta::backup_keys {

/// pb::ChangeLogHead.
inline Key make_head_key() { return {Family::kSystem, '\xb0'}; }
/// pb::BackupState.
inline Key make_state_key() { return {Family::kSystem, '\xb1'}; }

/// Sequence -> pb::ChangeRecord.
inline Key make_record_prefix() { return {Family::kSystem, '\xb2'}; }
inline Key make_record_key(uint64_t sequence) { return make_record_prefix().add_number(sequence); }

/// Returns false for the keys of the change log itself, and for the applied index.
inline bool is_archived_key(Family family, std::string_view key) {
  return family != Family::kSystem || (key != make_head_key().get_bytes() &&
                                       !key.starts_with(make_record_prefix().get_bytes()) &&
                                       key != system_keys::make_applied_index_key().get_bytes());
}

}  // namespace exnode::meta::backup_keys
