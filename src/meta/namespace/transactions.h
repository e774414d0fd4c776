#pragma once

#include "meta/registry.h"
#include "proto/namespace_store.pb.h"

namespace exnode::meta {

/// The event of a transaction that needs another shard or a cycle check.
struct TransactionStarted {
  pb::NamespaceTransaction transaction;
};

/// Adds create, link, remove and rename, and the command by which shards advance them.
void register_transactions(Registry& registry);

/// Forgets all transactions. The rename lock and the locks on names remain, and the callers
/// of this shard's own transactions get EIO.
void abort_transactions(CommandContext& context);

/// Returns the last stored state of each unfinished transaction that this shard coordinates.
std::vector<pb::NamespaceTransaction> list_transactions(const Reader& store);

/// Returns the IDs of those transactions. A transaction ends last on its coordinator.
std::vector<uint64_t> list_pending_transactions(const Reader& store);

}  // namespace exnode::meta
