#pragma once

#include "client/operations/namespace_repair.h"
#include "meta/registry.h"

// If the shard of a rename's target loses it, neither name has an entry. The shards of the inode
// and of the source therefore keep a pb::LinkMove, from which the namespace repair restores the
// link.
namespace exnode::meta {

/// On the inode's shard: keeps `move` until the link is renamed again or removed, unless the link
/// has never been renamed into another shard.
void store_latest_link_move(Transaction& store, const pb::LinkMove& move);
void erase_latest_link_move(Transaction& store, InodeId inode, uint64_t link_id);

/// On the source's shard, if that lacks the inode: adds `move` to a ring of the most recent ones.
void append_outgoing_link_move(Transaction& store, const pb::LinkMove& move);

/// Returns a page of the records of both kinds.
Result<pb::ScanLinkMovesReply> scan_link_moves(QueryContext& context,
                                               const pb::ScanLinkMovesRequest& request);

}  // namespace exnode::meta
