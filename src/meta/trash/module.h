#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the listing, purging and expiry of trash entries. Requires the namespace module.
void register_trash(Registry& registry);

}  // namespace exnode::meta
