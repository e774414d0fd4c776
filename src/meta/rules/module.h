#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the policy engine, which needs the namespace and work modules.
void register_rules(Registry& registry);

}  // namespace exnode::meta
