#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Records each change of a file, and adds the operations of protocol/operations/change_feed.h.
void register_change_feed(Registry& registry);

}  // namespace exnode::meta
