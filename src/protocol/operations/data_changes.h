#pragma once

#include "proto/data_changes.pb.h"
#include "proto/exnode.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

/// From this version on, shards record data changes and check the conditions of commits.
inline constexpr uint32_t kDataChangesFormatVersion = 3;
/// From this version on, shards tell exact changes from commits of whole pages.
inline constexpr uint32_t kExactChangesFormatVersion = 4;
/// From this version on, shards honor a commit's `allows_disjoint_changes` and `clears_privileges`.
inline constexpr uint32_t kLateCommitFormatVersion = 5;

inline constexpr Operation<pb::ListDataChangesRequest, pb::ListDataChangesReply> kListDataChanges{
    {230, "list_data_changes", Kind::kQuery, kMount}};
inline constexpr Operation<pb::WaitForRevocationsRequest, pb::Empty> kWaitForRevocations{
    {231, "wait_for_revocations", Kind::kQuery, kMount}};
inline constexpr Operation<pb::MarkSharedRangeRequest, pb::Empty> kMarkSharedRange{
    {1149, "mark_shared_range", Kind::kCommand, kMount, kExactChangesFormatVersion},
    {.intent = Intent::kNone, .confirmation = Confirmation::kNone, .is_cache_neutral = true}};

}  // namespace exnode::op
