#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the commands that change the cluster map's depots.
void register_depot_table(Registry& registry);

}  // namespace exnode::meta
