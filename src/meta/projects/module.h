#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the operations and services of protocol/operations/project.h.
void register_projects(Registry& registry);

}  // namespace exnode::meta
