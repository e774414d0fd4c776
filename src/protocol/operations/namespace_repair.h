#pragma once

#include "proto/exnode.pb.h"
#include "proto/namespace_repair.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

/// Fails with kConflict if, since its first step, this repair was cancelled or another was
/// requested or has begun.
inline constexpr Operation<pb::RepairNamespaceRequest, pb::RepairNamespaceReply> kRepairNamespace{
    {180, "repair_namespace", Kind::kIdempotentCommand, kMeta, 3}};
inline constexpr Operation<pb::Empty, pb::NamespaceRepairState> kGetRepairState{
    {181, "get_repair_state", Kind::kQuery, kMeta}};
inline constexpr Operation<pb::ScanLinkMovesRequest, pb::ScanLinkMovesReply> kScanLinkMoves{
    {182, "scan_link_moves", Kind::kQuery, kMeta}};

}  // namespace exnode::op
