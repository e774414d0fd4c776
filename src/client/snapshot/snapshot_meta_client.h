#pragma once

#include "client/meta/meta_client.h"
#include "proto/snapshot.pb.h"

namespace exnode::client {

/// Returns a client whose queries of files and directories read `snapshot`, and that refuses every
/// change with EROFS. A snapshot never changes, so the client opens no session and grants itself
/// all leases. `live` must outlive the result.
std::unique_ptr<MetaClient> create_snapshot_client(MetaClient& live, uint64_t snapshot);

/// Finds a snapshot by name.
Result<pb::SnapshotInfo> find_snapshot(const pb::SnapshotCatalog& catalog, std::string_view name);

}  // namespace exnode::client
