#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the queries that read inodes and directory entries.
void register_namespace_queries(Registry& registry);

}  // namespace exnode::meta
