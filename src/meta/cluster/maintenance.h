#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Registers the commands that start and stop maintenance windows, and the service that ends them.
void register_maintenance(Registry& registry);

}  // namespace exnode::meta
