#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the operations on fcntl and flock locks.
void register_file_locks(Registry& registry);

void erase_file_locks(Transaction& store, InodeId inode);

}  // namespace exnode::meta
