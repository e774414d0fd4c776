#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the deletion of snapshots on a shard. Its time is proportional to the changes that a
/// snapshot has preserved.
void register_snapshot_sweep(Registry& registry);

}  // namespace exnode::meta
