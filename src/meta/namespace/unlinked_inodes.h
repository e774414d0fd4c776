#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the service that deletes an unlinked inode once no mount can hold it open.
void register_unlinked_inodes(Registry& registry);

/// Lists `inode`, whose link count reached 0. At most one call per command.
void add_unlinked_inode(CommandContext& context, InodeId inode);

/// Cancels the deletion of `inode`.
void remove_unlinked_inode(Transaction& store, InodeId inode);

}  // namespace exnode::meta
