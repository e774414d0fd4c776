#pragma once

#include <algorithm>

#include "common/clock.h"
#include "proto/backup.pb.h"
#include "proto/exnode.pb.h"
#include "protocol/operations/operation.h"

// The continuous metadata backup. Every shard serves these.
namespace exnode::op {

/// From this version, a shard records a declined backup and every outdated restore point.
inline constexpr uint32_t kBackupMarkFormatVersion = 5;

inline constexpr Properties kBackupProperties{.is_cache_neutral = true,
                                              .latency_class = LatencyClass::kIgnored};

/// Starts the change log and the hold on releases, and replies with the end of the log. kConflict
/// if the shard has another archiver, or has lost changes that the archive holds.
inline constexpr Operation<pb::AttachArchiverRequest, pb::ChangeCursor> kAttachArchiver{
    {1300, "attach_archiver", Kind::kLeaderCall, kArchiver}, kBackupProperties};
inline constexpr Operation<pb::AttachArchiverRequest, pb::ChangeCursor> kStartBackup{
    {1301, "start_backup", Kind::kIdempotentCommand, kInternal, 4}, kBackupProperties};
/// Returns one page of all records of the shard. Each page is from another snapshot.
inline constexpr Operation<pb::ReadRecordsRequest, pb::ReadRecordsReply> kReadRecords{
    {1302, "read_records", Kind::kQuery, kArchiver}, kBackupProperties};
/// kNotFound if the change log does not continue from the request's cursor.
inline constexpr Operation<pb::ReadChangesRequest, pb::ReadChangesReply> kReadChanges{
    {1303, "read_changes", Kind::kQuery, kArchiver}, kBackupProperties};
/// Marks the next restore point in the change log, and acknowledges the previous one.
inline constexpr Operation<pb::CutBackupRequest, pb::Empty> kCutBackup{
    {1304, "cut_backup", Kind::kIdempotentCommand, kArchiver, 4}, kBackupProperties};
/// Marks the backup as outdated, and ends its hold.
inline constexpr Operation<pb::ExpireBackupRequest, pb::Empty> kExpireBackup{
    {1305, "expire_backup", Kind::kIdempotentCommand, kInternal, 4}, kBackupProperties};
inline constexpr Operation<pb::TrimChangeLogRequest, pb::Empty> kTrimChangeLog{
    {1306, "trim_change_log", Kind::kIdempotentCommand, kInternal, 4}, kBackupProperties};
/// Declines a backup, and ends the change log and the hold. Replies with the earlier settings.
inline constexpr Operation<pb::Empty, pb::BackupSettings> kDetachArchiver{
    {1307, "detach_archiver", Kind::kCommand, kAdmin | kRootUser, 4}, kBackupProperties};
inline constexpr Operation<pb::Empty, pb::BackupStatus> kGetBackupStatus{
    {1308, "get_backup_status", Kind::kQuery, kAdmin | kUser | kMeta}, kBackupProperties};
/// Marks the backup as outdated because of lost disks, or withdraws that mark. The hold stays.
inline constexpr Operation<pb::SetBackupLossRequest, pb::Empty> kSetBackupLoss{
    {1310, "set_backup_loss", Kind::kIdempotentCommand, kInternal, kBackupMarkFormatVersion},
    kBackupProperties};

/// Returns the age at `time_ns` of the restore point, or else of the archiver's attempt to store
/// one. It is zero without an archiver.
inline Duration get_backup_age(const pb::BackupState& state, int64_t time_ns) {
  if (!state.has_settings()) return {};
  const int64_t start_ns =
      state.restore_point_time_ns() != 0 ? state.restore_point_time_ns() : state.attach_time_ns();
  return Duration(time_ns - std::clamp<int64_t>(start_ns, 0, time_ns));
}

}  // namespace exnode::op
