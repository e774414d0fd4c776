#pragma once

#include "client/operations/operation.h"
#include "proto/data_changes.pb.h"
#include "proto/exnode.pb.h"

namespace exnode::op {

/// From this version on, shards record data changes and check the conditions of commits.
inline constexpr uint32_t kDataChangesFormatVersion = 3;

inline constexpr Operation<pb::ListDataChangesRequest, pb::ListDataChangesReply> kListDataChanges{
    {230, "list_data_changes", Kind::kQuery, kMount}};
inline constexpr Operation<pb::WaitForRevocationsRequest, pb::Empty> kWaitForRevocations{
    {231, "wait_for_revocations", Kind::kQuery, kMount}};

}  // namespace exnode::op
