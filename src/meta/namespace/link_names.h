#pragma once

#include "meta/context.h"
#include "proto/namespace_store.pb.h"

// The names of a file that its inode's shard records for rules. The inode holds the newest name and
// a bounded list of others. The rest are in a table, from which the list is refilled.
namespace exnode::meta {

/// Records that a link or rename that started at `start_time_ns` has given `inode` the name of
/// `entry`, in place of that of `old_entry`. A later rename may have reached this shard first.
void record_link_name(CommandContext& context, pb::Inode& inode, const pb::TransactionEntry& entry,
                      const pb::TransactionEntry& old_entry, int64_t start_time_ns);

/// Forgets the name of `entry`. The inode's `link_count` must already exclude that link.
void remove_link_name(CommandContext& context, pb::Inode& inode, const pb::TransactionEntry& entry);

/// Returns whether `inode` records that name as one that exists.
bool has_link_name(const Reader& store, const pb::Inode& inode, const pb::TransactionEntry& entry);

/// Records an existing name that an earlier format version did not, as the oldest one.
void restore_link_name(CommandContext& context, pb::Inode& inode,
                       const pb::TransactionEntry& entry);

}  // namespace exnode::meta
