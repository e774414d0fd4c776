#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the quota table of shard 0, and the service that turns quotas into per-shard allowances.
void register_quotas(Registry& registry);

}  // namespace exnode::meta
