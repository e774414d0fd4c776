#pragma once

#include "common/clock.h"
#include "proto/exnode.pb.h"
#include "proto/namespace_check.pb.h"
#include "proto/snapshot.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

inline constexpr uint32_t kSnapshotFormatVersion = 4;
/// A read of a snapshot costs one get for each later snapshot.
inline constexpr int kMaxSnapshotCount = 256;
inline constexpr int kMaxScheduleCount = 16;
inline constexpr Duration kMinSnapshotInterval = 1s;
inline constexpr Duration kMaxSnapshotInterval = std::chrono::days(3650);
/// The user and group of the bytes that only snapshots hold. chown cannot set this value.
inline constexpr uint32_t kSnapshotOwner = UINT32_MAX;

/// Returns whether `operation` is a user's change, or a step of one.
constexpr bool is_paused_for_snapshot(const Descriptor& operation) {
  const Properties& properties = operation.properties;
  return properties.intent == Intent::kRequired || properties.intent == Intent::kForwarded ||
         properties.changes_file_data;
}

inline constexpr Properties kSnapshotProperties{.is_cache_neutral = true,
                                                .latency_class = LatencyClass::kIgnored};

// The catalog, on shard 0.
/// Takes `name` and `nonce`. Fails with kConflict, and no effect, if the cut does not succeed.
inline constexpr Operation<pb::SnapshotInfo, pb::SnapshotInfo> kCreateSnapshot{
    {1400, "create_snapshot", Kind::kLeaderCall, kAdmin | kRootUser}, kSnapshotProperties};
/// Takes `name`.
inline constexpr Operation<pb::SnapshotInfo, pb::Empty> kDeleteSnapshot{
    {1401, "delete_snapshot", Kind::kCommand, kAdmin | kRootUser, kSnapshotFormatVersion},
    kSnapshotProperties};
inline constexpr Operation<pb::SnapshotSchedule, pb::Empty> kSetSnapshotSchedule{
    {1402, "set_snapshot_schedule", Kind::kCommand, kAdmin | kRootUser, kSnapshotFormatVersion},
    kSnapshotProperties};
inline constexpr Operation<pb::Empty, pb::SnapshotCatalog> kListSnapshots{
    {1403, "list_snapshots", Kind::kQuery, kMeta | kMount | kAdmin | kUser}, kSnapshotProperties};
/// Aborts any pending creation. Unless the ID is 0, it becomes the pending one.
inline constexpr Operation<pb::SnapshotId, pb::Empty> kSetPendingSnapshot{
    {1404, "set_pending_snapshot", Kind::kIdempotentCommand, kInternal, kSnapshotFormatVersion},
    kSnapshotProperties};
inline constexpr Operation<pb::FinishSnapshotRequest, pb::SnapshotInfo> kFinishSnapshot{
    {1405, "finish_snapshot", Kind::kIdempotentCommand, kInternal, kSnapshotFormatVersion},
    kSnapshotProperties};

// Every shard serves these.
inline constexpr Operation<pb::Empty, pb::ShardSnapshots> kGetShardSnapshots{
    {1406, "get_shard_snapshots", Kind::kQuery, kMeta}, kSnapshotProperties};
/// Logs kStartSnapshotDrain, and replies once the shard has no pending transaction. After the
/// request's timeout or a second, it replies with those that remain.
inline constexpr Operation<pb::SnapshotPause, pb::ListTransactionsReply> kDrainForSnapshot{
    {1412, "drain_for_snapshot", Kind::kLeaderCall, kMeta}, kSnapshotProperties};
inline constexpr Operation<pb::SnapshotPause, pb::Empty> kStartSnapshotDrain{
    {1413, "start_snapshot_drain", Kind::kIdempotentCommand, kInternal, kSnapshotFormatVersion},
    kSnapshotProperties};
/// Proposes kStartSnapshotPause, and replies with that request before it is committed.
inline constexpr Operation<pb::SnapshotPause, pb::SnapshotPause> kPauseForSnapshot{
    {1414, "pause_for_snapshot", Kind::kLeaderCall, kMeta}, kSnapshotProperties};
inline constexpr Operation<pb::SnapshotPause, pb::Empty> kStartSnapshotPause{
    {1407, "start_snapshot_pause", Kind::kIdempotentCommand, kInternal, kSnapshotFormatVersion},
    kSnapshotProperties};
/// Fails with kConflict unless one of the request's pauses is in effect.
inline constexpr Operation<pb::CutSnapshotRequest, pb::CutSnapshotReply> kCutSnapshot{
    {1408, "cut_snapshot", Kind::kIdempotentCommand, kMeta, kSnapshotFormatVersion},
    kSnapshotProperties};
inline constexpr Operation<pb::RetainSnapshotsRequest, pb::Empty> kRetainSnapshots{
    {1409, "retain_snapshots", Kind::kIdempotentCommand, kMeta, kSnapshotFormatVersion},
    kSnapshotProperties};
/// Does a bounded part of the deletion of the oldest deleted snapshot.
inline constexpr Operation<pb::Empty, pb::Empty> kSweepSnapshot{
    {1410, "sweep_snapshot", Kind::kIdempotentCommand, kInternal, kSnapshotFormatVersion},
    kSnapshotProperties};
/// Fails with kIo if the shard lacks the snapshot.
inline constexpr Operation<pb::SnapshotQuery, pb::SnapshotQueryReply> kQuerySnapshot{
    {1411, "query_snapshot", Kind::kQuery, kMount | kUser},
    {.session_use = SessionUse::kNever, .latency_class = LatencyClass::kIgnored}};

}  // namespace exnode::op
