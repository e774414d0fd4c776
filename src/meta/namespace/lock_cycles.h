#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the search for cycles among the lock waits of all shards, which mounts report to shard 0.
void register_lock_cycles(Registry& registry);

}  // namespace exnode::meta
