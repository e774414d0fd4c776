#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the retention setting of shard 0, and the service that trims each shard's changes to it.
void register_change_retention(Registry& registry);

}  // namespace exnode::meta
