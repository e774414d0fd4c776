#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the operations, hooks and leader services of exnodes, segments, reservations and leases.
void register_layout(Registry& registry);

}  // namespace exnode::meta
