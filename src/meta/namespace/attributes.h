#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the commands that change modes, owners and times.
void register_attributes(Registry& registry);

}  // namespace exnode::meta
