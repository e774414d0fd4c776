#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds revocation, root squash and the rotation of the capability key.
void register_security(Registry& registry);

}  // namespace exnode::meta
