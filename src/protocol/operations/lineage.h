#pragma once

#include "proto/exnode.pb.h"
#include "proto/lineage.pb.h"
#include "protocol/operations/operation.h"

// Detection of a metadata rollback. Every shard serves these.
namespace exnode::op {

inline constexpr Operation<pb::BeginEpochRequest, pb::Empty> kBeginEpoch{
    {240, "begin_epoch", Kind::kIdempotentCommand, kInternal, 2}};
inline constexpr Operation<pb::RecordRollbackRequest, pb::Empty> kRecordRollback{
    {241, "record_rollback", Kind::kIdempotentCommand, kInternal, 2}};
/// Lets depots delete what only the lost metadata referenced. Replies with the earlier state.
inline constexpr Operation<pb::Empty, pb::RollbackState> kAcceptRollback{
    {242, "accept_rollback", Kind::kCommand, kAdmin | kRootUser, 2}};
inline constexpr Operation<pb::Empty, pb::RollbackState> kGetRollbackState{
    {243, "get_rollback_state", Kind::kQuery, kMeta | kMount | kAdmin}, kCacheNeutral};
/// Skips the inode IDs that a lost future of the shard may have issued ahead of the clock.
inline constexpr Operation<pb::SkipInodeIdsRequest, pb::Empty> kSkipInodeIds{
    {244, "skip_inode_ids", Kind::kIdempotentCommand, kInternal, 3}};

}  // namespace exnode::op
