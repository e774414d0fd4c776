#pragma once

#include "client/operations/operation.h"
#include "proto/exnode.pb.h"
#include "proto/namespace_repair.pb.h"

namespace exnode::op {

/// Fails with kConflict if another repair was requested or has begun since this one's first step.
inline constexpr Operation<pb::RepairNamespaceRequest, pb::RepairNamespaceReply> kRepairNamespace{
    {180, "repair_namespace", Kind::kIdempotentCommand, kMeta, 3}};
inline constexpr Operation<pb::Empty, pb::NamespaceRepairState> kGetRepairState{
    {181, "get_repair_state", Kind::kQuery, kMeta}};

}  // namespace exnode::op
