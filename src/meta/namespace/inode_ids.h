// Archive formats identify hard links by the low 32 bits of the inode ID. From format version 3 on,
// the low 6 bits are those of the shard, and each shard keeps the other 26, the ID's slot, unique
// among its inodes. IDs ascend within a shard, and jump with the log index at each epoch (I1).
#pragma once

#include "meta/context.h"

namespace exnode::meta {

/// Returns the ID for an inode that this command creates.
InodeId make_inode_id(const CommandContext& context);
/// Returns an ID above those of the shard's existing inodes, and not above any later one.
InodeId get_min_new_inode_id(const CommandContext& context);
/// Returns an ID that no inode exceeds which `shard` created before the epoch that begins at
/// `index`.
InodeId get_max_inode_id(ShardId shard, uint64_t index);
/// Returns the least index at which an epoch may begin, given the inode IDs issued so far.
uint64_t get_inode_high_water_mark(const Reader& store, ShardId shard);
void raise_inode_high_water_mark(CommandContext& context, uint64_t index);

void reserve_inode_id(CommandContext& context, InodeId id);
/// Frees the slot of `id`, which reserve_inode_id has taken. The ID itself is never issued again.
void release_inode_slot(Transaction& store, InodeId id);

}  // namespace exnode::meta
