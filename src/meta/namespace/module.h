#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the operations of protocol/operations/namespace.h, with their services and hooks.
void register_namespace(Registry& registry);

}  // namespace exnode::meta
