#pragma once

#include "common/clock.h"
#include "proto/trash.pb.h"
#include "protocol/operations/operation.h"

// Every shard serves these. Removals and restores are namespace operations with pb::TrashOptions.
namespace exnode::op {

inline constexpr uint32_t kTrashFormatVersion = 4;
/// Entries record their removal, and follow the owner of their inode.
inline constexpr uint32_t kTrashRemovalFormatVersion = 5;
/// The namespace repair repeats kStartTrash.
inline constexpr uint32_t kTrashRepairFormatVersion = 5;
inline constexpr Duration kMinTrashPeriod = 1s;
inline constexpr Duration kMaxTrashPeriod = std::chrono::days(3650);
/// In place of a new period, removes the directory's own, so that its parent's applies.
inline constexpr uint64_t kInheritedTrashPeriodMs = UINT64_MAX;
inline constexpr uint32_t kInheritedTrashPeriodFormatVersion = 5;
/// Begins the name of a copy that is still being written. The trash does not keep such a name, and
/// from kPartialCopyFormatVersion an append-only directory may lose it.
inline constexpr std::string_view kPartialCopyPrefix = ".exnode-partial-";
inline constexpr uint32_t kPartialCopyFormatVersion = 5;
/// Bounds PurgeTrashRequest, ExpireTrashRequest and TrashControl.Restore.
inline constexpr int kMaxTrashBatch = 128;

/// Must reach every shard before the first directory gets a trash period.
inline constexpr Operation<pb::Empty, pb::Empty> kStartTrash{
    {1350, "start_trash", Kind::kIdempotentCommand, kMount | kMeta, kTrashFormatVersion},
    kCacheNeutral};
inline constexpr Operation<pb::Empty, pb::TrashState> kGetTrashState{
    {1351, "get_trash_state", Kind::kQuery, kMount | kMeta}};
inline constexpr Operation<pb::ListTrashRequest, pb::ListTrashReply> kListTrash{
    {1352, "list_trash", Kind::kQuery, kUser}, {.latency_class = LatencyClass::kIgnored}};
/// Erases the entries that the caller owns. A key without an entry is ignored.
inline constexpr Operation<pb::PurgeTrashRequest, pb::PurgeTrashReply> kPurgeTrash{
    {1353, "purge_trash", Kind::kCommand, kUser, kTrashFormatVersion}};
inline constexpr Operation<pb::ExpireTrashRequest, pb::Empty> kExpireTrash{
    {1354, "expire_trash", Kind::kIdempotentCommand, kInternal, kTrashFormatVersion},
    kCacheNeutral};

}  // namespace exnode::op
