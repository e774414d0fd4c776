#pragma once

// Namespace operations that shards and the namespace check use.

#include "proto/namespace_check.pb.h"
#include "proto/namespace_store.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

inline constexpr Operation<pb::AdvanceTransactionRequest, pb::NamespaceTransaction>
    kAdvanceTransaction{{130, "advance_transaction", Kind::kIdempotentCommand, kMeta},
                        {.intent = Intent::kForwarded,
                         .issues_inode_ids = true,
                         .repeats_invalidations = true,
                         .latency_class = LatencyClass::kForeground}};
inline constexpr uint32_t kAbandonMkdirFormatVersion = 5;
/// Refuses a mkdir for which the new directory's shard has not answered, and unlocks its name. The
/// transaction continues, only to remove the inode.
inline constexpr Operation<pb::NamespaceTransaction, pb::Empty> kAbandonMkdir{
    {136, "abandon_mkdir", Kind::kIdempotentCommand, kInternal, kAbandonMkdirFormatVersion}};
inline constexpr Operation<pb::GetAncestorsRequest, pb::GetAncestorsReply> kGetAncestors{
    {131, "get_ancestors", Kind::kQuery, kMeta | kMount | kAdmin | kRootUser}};
inline constexpr Operation<pb::DeleteUnlinkedRequest, pb::Empty> kDeleteUnlinked{
    {132, "delete_unlinked", Kind::kIdempotentCommand, kInternal}};
inline constexpr Operation<pb::ScanInodesRequest, pb::ScanInodesReply> kScanInodes{
    {133, "scan_inodes", Kind::kQuery, kMeta | kMount | kAdmin | kRootUser}};
inline constexpr Operation<pb::ScanEntriesRequest, pb::ScanEntriesReply> kScanEntries{
    {134, "scan_entries", Kind::kQuery, kMeta | kMount | kAdmin | kRootUser}};
inline constexpr Operation<pb::Empty, pb::ListTransactionsReply> kListTransactions{
    {135, "list_transactions", Kind::kQuery, kMeta | kMount | kAdmin | kRootUser}};

}  // namespace exnode::op
