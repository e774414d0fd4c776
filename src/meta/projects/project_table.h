#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds shard 0's list of projects, and the service that detects the end of an assignment.
void register_project_table(Registry& registry);

}  // namespace exnode::meta
