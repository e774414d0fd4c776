#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the service that runs a shard's scans and forwards.
void register_assignment_scanner(Registry& registry);

}  // namespace exnode::meta
