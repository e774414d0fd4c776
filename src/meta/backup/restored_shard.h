#pragma once

#include "meta/registry.h"
#include "meta/store/overlay.h"
#include "proto/backup.pb.h"
#include "raft/types.h"

namespace exnode::meta {

/// Returns a nonzero ID that is equal on all nodes that restore `point`.
uint64_t get_restore_id(const pb::RestorePoint& point);

/// Turns `store`, which has the archived records of `shard`, into the state after a forced recovery
/// that lost changes: IDs jump, the shard is marked as rolled back, and its change log continues
/// from the archive's end. Deterministic. Returns the last Raft entry that the result reflects.
Result<raft::EntryId> prepare_restored_shard(const Registry& registry,
                                             const pb::RestorePoint& point,
                                             const pb::ArchivedShard& shard, Overlay& store);

}  // namespace exnode::meta
