#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Registers the command that changes ClusterMap.policy_demands, and the service that ends them.
void register_policy_demands(Registry& registry);

}  // namespace exnode::meta
