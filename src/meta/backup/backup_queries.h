#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the queries with which an archiver reads a shard, and kGetBackupStatus.
void register_backup_queries(Registry& registry);

}  // namespace exnode::meta
