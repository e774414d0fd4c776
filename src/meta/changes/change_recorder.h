#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Subscribes to the mutations, and appends those that applications can see to the change table.
void register_change_recorder(Registry& registry);

}  // namespace exnode::meta
