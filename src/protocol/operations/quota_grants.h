#pragma once

#include "proto/quota_grants.pb.h"
#include "protocol/operations/project.h"

namespace exnode::op {

/// On shard 0. Replies before the demand is met; the refused command's retry repeats the demand.
inline constexpr Operation<pb::GrantDemand, pb::Empty> kDemandGrant{
    {1482, "demand_grant", Kind::kLeaderCall, kMeta}, kCacheNeutral};
/// On shard 0. Fails with kConflict unless the ledger's version is 1 above the stored one.
inline constexpr Operation<pb::GrantLedger, pb::Empty> kStoreGrantLedger{
    {1483, "store_grant_ledger", Kind::kIdempotentCommand, kInternal, kProjectFormatVersion},
    kCacheNeutral};
/// Has no effect if the shard has a grant of this or a higher version.
inline constexpr Operation<pb::SetGrantRequest, pb::Empty> kSetGrant{
    {1484, "set_grant", Kind::kIdempotentCommand, kMeta, kProjectFormatVersion}, kCacheNeutral};

}  // namespace exnode::op
