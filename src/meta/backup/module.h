#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the operations of protocol/operations/backup.h. Requires the layout module.
void register_backup(Registry& registry);

}  // namespace exnode::meta
