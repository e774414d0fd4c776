#pragma once

#include "meta/registry.h"
#include "protocol/operations/namespace_repair.h"

// If the shard of a rename's target loses it, neither name has an entry. The shards of the inode
// and of the source therefore keep a pb::LinkMove, from which the namespace repair restores the
// link.
namespace exnode::meta {

inline constexpr uint32_t kOrderedMovesFormatVersion = 4;

/// Returns the least rename count of a link that is renamed or removed now. It exceeds every count
/// from before the last repair, which a link whose shard has lost renames would otherwise repeat.
/// Returns 0 before kOrderedMovesFormatVersion.
uint64_t get_min_rename_count(const CommandContext& context);
/// Returns whether the rename count of `move` exceeds those of all earlier moves of its link.
bool is_ordered_move(const pb::LinkMove& move);

/// Returns whether `move` is later than all that have reached `inode`, by its start time or among
/// those of its coordinator.
bool follows_applied_moves(const pb::LinkMove& move, const pb::Inode& inode);

/// On the shard of `inode`, which the caller must store: keeps the latest rename or the removal of
/// a link, if a repair may need it.
void store_latest_link_move(Transaction& store, pb::Inode& inode, const pb::LinkMove& move);
/// Erases the records of the removed links of `inode`, when it loses its last link.
void erase_removed_links(Transaction& store, pb::Inode& inode);
/// Returns false if the shard may have discarded the record of a removed link of `inode`.
bool records_all_removed_links(const pb::Inode& inode);
void erase_latest_link_move(Transaction& store, InodeId inode, uint64_t link_id);

/// On the source's shard, if that lacks the inode: adds `move` to a ring of the most recent ones.
void append_outgoing_link_move(Transaction& store, const pb::LinkMove& move);

/// Returns a page of the records of both kinds.
Result<pb::ScanLinkMovesReply> scan_link_moves(QueryContext& context,
                                               const pb::ScanLinkMovesRequest& request);

}  // namespace exnode::meta
