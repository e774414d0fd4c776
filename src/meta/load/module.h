#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the operations of protocol/operations/load.h that shard 0 serves.
void register_load(Registry& registry);

}  // namespace exnode::meta
