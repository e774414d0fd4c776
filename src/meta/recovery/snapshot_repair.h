#pragma once

#include "client/meta/meta_client.h"
#include "proto/namespace_repair.pb.h"

namespace exnode::meta {

/// Compares the catalog with the shards' snapshots, and returns the fields of
/// pb::RepairNamespaceRequest::STEP_CHECK_SNAPSHOTS. If `may_catalog_return`, the shards keep the
/// snapshots that it lacks.
Result<pb::RepairNamespaceRequest> compare_snapshots(client::MetaClient& client,
                                                     const client::CallOptions& options,
                                                     bool may_catalog_return);

}  // namespace exnode::meta
