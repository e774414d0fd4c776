#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the service through which jobs' latency limits the migrators (docs/internals/pacing.md).
void register_pace(Registry& registry);

}  // namespace exnode::meta
