#pragma once

#include "meta/namespace/trash_table.h"
#include "proto/namespace_store.pb.h"

/// The trash's part of the stages of a namespace transaction.
namespace exnode::meta {

/// A shard that joined after the trash was started learns that from the creation of a directory.
/// The first runs on the parent's shard, and the second on the new inode's.
void forward_trash_use(const CommandContext& context, pb::NamespaceTransaction& transaction);
void adopt_trash_use(CommandContext& context, const pb::NamespaceTransaction& transaction);

/// Decides until when the removed name of `inode`, which may be null, is kept. A directory stays
/// for at least as long as the entries that were removed from it, since their paths lead through
/// it.
void decide_trash_expiry(CommandContext& context, pb::NamespaceTransaction& transaction,
                         const pb::Inode* inode);

/// Records in the removed name's `directory` how long the trash keeps that, and who can see it.
void record_trash_entry(CommandContext& context, const pb::NamespaceTransaction& transaction,
                        pb::Inode& directory);

/// Keeps the removed `entry` of the local `inode`, if the decision says so.
void move_to_trash(CommandContext& context, const pb::NamespaceTransaction& transaction,
                   const pb::TransactionEntry& entry, pb::Inode& inode);

/// Returns the entry that a link of `inode`, which may be null, restores; nothing for a plain link.
Result<std::optional<pb::TrashEntry>> find_restored_entry(
    const CommandContext& context, const pb::NamespaceTransaction& transaction,
    const pb::Inode* inode);

/// Returns true if a file that has other names gets `entry` back in its former directory. That name
/// may have been outside the file's project.
bool restores_link_in_place(const CommandContext& context,
                            const pb::NamespaceTransaction& transaction,
                            const pb::TrashEntry& entry, const pb::Inode& inode);

/// Checks a new link of `inode`, whose removal would add an entry. Its entries count against its
/// limit of links, and here against its inode quotas.
Status check_trash_entry_count(CommandContext& context, const pb::Inode& inode);

/// Erases `entry`, and prepares `inode` for the increment of its link count.
void take_from_trash(CommandContext& context, const pb::NamespaceTransaction& transaction,
                     const pb::TrashEntry& entry, pb::Inode& inode);

}  // namespace exnode::meta
