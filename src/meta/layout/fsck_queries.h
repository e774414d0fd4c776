#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the paged queries that client::run_fsck uses.
void register_fsck_queries(Registry& registry);

}  // namespace exnode::meta
