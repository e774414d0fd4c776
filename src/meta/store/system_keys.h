#pragma once

#include "common/ids.h"
#include "meta/store/store.h"

// The tables of Family::kSystem.
namespace exnode::meta::system_keys {

inline Key make_applied_index_key() { return {Family::kSystem, 'a'}; }
/// In decimal; absent means 1.
inline Key make_format_version_key() { return {Family::kSystem, 'v'}; }
inline Key make_initialized_key() { return {Family::kSystem, 'i'}; }
inline Key make_cluster_map_key() { return {Family::kSystem, 'm'}; }

/// Disk ID -> pb::RegisterDepotReply.
inline Key make_disk_key(uint64_t disk_id) { return Key(Family::kSystem, 'd').add_number(disk_id); }

/// Session ID -> pb::Session.
inline Key make_session_prefix() { return {Family::kSystem, 's'}; }
inline Key make_session_key(SessionId session) { return make_session_prefix().add_number(session); }

/// Nonce -> pb::OpenSessionReply.
inline Key make_nonce_key(uint64_t nonce) { return Key(Family::kSystem, 'n').add_number(nonce); }

/// (session ID, slot) -> pb::CommandSlot.
inline Key make_slot_prefix(SessionId session) {
  return Key(Family::kSystem, 'r').add_number(session);
}
inline Key make_slot_key(SessionId session, uint64_t slot) {
  return make_slot_prefix(session).add_number(slot);
}
/// On shard 0: the policy engine's pb::RulesDocument.
inline Key make_rules_key() { return {Family::kSystem, 'R'}; }

}  // namespace exnode::meta::system_keys
