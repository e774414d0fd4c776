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

/// From this version on, a namespace repair compares the catalog with the shards' snapshots.
inline constexpr uint32_t kSnapshotRepairFormatVersion = 5;

/// Marks exactly `damaged_ids` as damaged, and raises the catalog's `last_id` to `last_id`.
void repair_snapshot_catalog(CommandContext& context,
                             const google::protobuf::RepeatedField<uint64_t>& damaged_ids,
                             uint64_t last_id);

void register_snapshot_catalog(Registry& registry);

}  // namespace exnode::meta
