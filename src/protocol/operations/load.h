#pragma once

#include "common/clock.h"
#include "proto/exnode.pb.h"
#include "proto/load.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

inline constexpr Duration kLoadReportInterval = 1s;
/// Of a mount without calls.
inline constexpr Duration kIdleLoadReportInterval = 5s;
inline constexpr int kMaxLoadSampleCount = 64;
inline constexpr uint32_t kMaxLoadRowCount = 5000;
inline constexpr int kMaxUserLimitCount = 256;

// These go to shard 0.
inline constexpr Operation<pb::ReportLoadRequest, pb::ReportLoadReply> kReportLoad{
    {1450, "report_load", Kind::kLeaderCall, kMount}, kCacheNeutral};
inline constexpr Operation<pb::GetLoadRequest, pb::GetLoadReply> kGetLoad{
    {1451, "get_load", Kind::kLeaderCall, kAdmin | kRootUser}, kCacheNeutral};
inline constexpr Operation<pb::Empty, pb::ListMountsReply> kListMounts{
    {1452, "list_mounts", Kind::kLeaderCall, kAdmin | kRootUser}, kCacheNeutral};
inline constexpr Operation<pb::SetUserLimitRequest, pb::Empty> kSetUserLimit{
    {1453, "set_user_limit", Kind::kCommand, kAdmin | kRootUser, 4}, kCacheNeutral};
/// A user other than root gets only the user's own limit.
inline constexpr Operation<pb::Empty, pb::UserLimits> kListUserLimits{
    {1454, "list_user_limits", Kind::kQuery, kAdmin | kUser}, kCacheNeutral};

/// Goes to the inode's shard.
inline constexpr Operation<pb::ListLocksRequest, pb::ListLocksReply> kListLocks{
    {1455, "list_locks", Kind::kQuery, kAdmin | kOwner}};

}  // namespace exnode::op
