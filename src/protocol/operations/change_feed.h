#pragma once

#include "proto/change_feed.pb.h"
#include "proto/exnode.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

inline constexpr uint32_t kChangeFeedFormatVersion = 4;
inline constexpr uint32_t kMaxChangePageSize = 4096;

/// Fails with kConflict if the position has expired or precedes a restore.
inline constexpr Operation<pb::ReadChangeFeedRequest, pb::ReadChangeFeedReply> kReadChangeFeed{
    {1500, "read_change_feed", Kind::kQuery, kAdmin | kRootUser},
    {.latency_class = LatencyClass::kIgnored}};
inline constexpr Operation<pb::TrimChangesRequest, pb::Empty> kTrimChanges{
    {1501, "trim_changes", Kind::kIdempotentCommand, kInternal, kChangeFeedFormatVersion},
    kCacheNeutral};

// These go to shard 0.
inline constexpr Operation<pb::ChangeRetention, pb::Empty> kSetChangeRetention{
    {1502, "set_change_retention", Kind::kCommand, kAdmin | kRootUser, kChangeFeedFormatVersion},
    kCacheNeutral};
inline constexpr Operation<pb::Empty, pb::ChangeRetention> kGetChangeRetention{
    {1503, "get_change_retention", Kind::kQuery, kMeta | kAdmin | kRootUser}, kCacheNeutral};

}  // namespace exnode::op
