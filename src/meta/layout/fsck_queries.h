#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the queries with which client::run_fsck and depots check allocations.
void register_fsck_queries(Registry& registry);

}  // namespace exnode::meta
