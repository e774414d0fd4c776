#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the operations on cached copies, and drops a copy in the command that outdates it.
void register_copies(Registry& registry);

}  // namespace exnode::meta
