#pragma once

#include <algorithm>

#include "common/clock.h"
#include "proto/cluster_map.pb.h"
#include "proto/meta.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

/// Returns the heartbeat age after which a shard evicts a session.
inline Duration get_session_timeout(Duration lease_period) {
  return std::max<Duration>(20s, 4 * lease_period);
}

/// The number of commands that one session may have outstanding.
inline constexpr uint64_t kCommandSlotCount = 256;

/// A shard's first command. Shard 0 stores the map that it carries.
inline constexpr Operation<pb::ClusterMap, pb::Empty> kInitializeShard{
    {50, "initialize_shard", Kind::kIdempotentCommand, kInternal}, kCacheNeutral};
inline constexpr Operation<pb::Session, pb::OpenSessionReply> kOpenSession{
    {51, "open_session", Kind::kIdempotentCommand, kMount | kMigrator | kAdmin},
    {.is_cache_neutral = true, .session_use = SessionUse::kNever}};
/// Closes the caller's session.
inline constexpr Operation<pb::Empty, pb::Empty> kCloseSession{
    {52, "close_session", Kind::kIdempotentCommand, kMount | kMigrator | kAdmin},
    {.is_cache_neutral = true, .session_use = SessionUse::kAlways}};
inline constexpr Operation<pb::EvictSessionRequest, pb::Empty> kEvictSession{
    {53, "evict_session", Kind::kIdempotentCommand, kInternal}, kCacheNeutral};
/// Does nothing but deliver MetaRequest.abandoned_sequences.
inline constexpr Operation<pb::Empty, pb::Empty> kFenceCommands{
    {54, "fence_commands", Kind::kCommand, kMount | kMigrator | kAdmin},
    {.intent = Intent::kNone, .confirmation = Confirmation::kNone, .is_cache_neutral = true}};
/// Does nothing but require an open session.
inline constexpr Operation<pb::Empty, pb::Empty> kCheckSession{
    {55, "check_session", Kind::kQuery, kMount | kMigrator | kAdmin},
    {.is_cache_neutral = true, .session_use = SessionUse::kAlways}};
/// Replies once the index is confirmed; see raft::Group::confirm_entry.
inline constexpr Operation<pb::ConfirmedIndex, pb::ConfirmedIndex> kConfirmIndex{
    {63, "confirm_index", Kind::kQuery, kMount},
    {.is_cache_neutral = true, .latency_class = LatencyClass::kIgnored}};
inline constexpr Operation<pb::SuspendSessionRequest, pb::Empty> kSuspendSession{
    {56, "suspend_session", Kind::kIdempotentCommand, kInternal}, kCacheNeutral};
inline constexpr Operation<pb::SessionHeartbeatAge, pb::Empty> kRecordHeartbeatAge{
    {59, "record_silence", Kind::kIdempotentCommand, kInternal, 3}, kCacheNeutral};
/// Changes the effect of the shard's later commands. Never lowers the version.
inline constexpr Operation<pb::FormatVersion, pb::Empty> kRaiseShardFormat{
    {57, "raise_shard_format", Kind::kIdempotentCommand, kInternal}, kCacheNeutral};

}  // namespace exnode::op
