#pragma once

#include "meta/registry.h"
#include "proto/snapshot.pb.h"

/// The names and schedules of the snapshots, on shard 0. A snapshot exists exactly while the
/// catalog lists it.
namespace exnode::meta {

/// The event of a change of the snapshots, the schedules or `last_id`.
struct SnapshotCatalogChanged {};

pb::SnapshotCatalog load_snapshot_catalog(const Reader& store);

/// Fails unless `snapshot` may be added to `catalog`.
Status check_new_snapshot(const pb::SnapshotCatalog& catalog, const pb::SnapshotInfo& snapshot);

void register_snapshot_catalog(Registry& registry);

}  // namespace exnode::meta
