#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the operations that store and return the policy engine's rules.
void register_rule_table(Registry& registry);

}  // namespace exnode::meta
