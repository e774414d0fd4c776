#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the service that carries each cross-shard transaction of its shard to the end.
void register_transaction_driver(Registry& registry);

}  // namespace exnode::meta
