#pragma once

#include "meta/leader_service.h"
#include "proto/namespace_store.pb.h"

/// What a transaction reads from other shards before its decision, if its mount has not: the trash
/// period of the removed name, and the flags of the moved inodes. Mounts of release 1fbb2f0 know
/// neither, and send no pb::TrashOptions.
namespace exnode::meta {

/// Returns whether there is anything to read for `transaction`, whose entries are resolved.
bool has_lookups(const Reader& store, const pb::NamespaceTransaction& transaction);

/// Stores the results in `transaction`, which must stay valid until `done` runs.
void run_lookups(LeaderContext& context, pb::NamespaceTransaction& transaction,
                 std::function<void()> done);

}  // namespace exnode::meta
