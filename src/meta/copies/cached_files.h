#pragma once

#include "meta/layout/keys.h"
#include "meta/mutation.h"
#include "protocol/operations/copies.h"

/// The replicated records of which files have cached copies, and the commands that change them.
namespace exnode::meta {

// Command events.
struct PrefetchQueued {};
struct CopyExpirySet {
  int64_t expiry_ns;
};

std::optional<pb::CachedFile> find_cached_file(const Reader& store, InodeId inode);
/// Returns the command index of the last request of the file's unfinished prefetch, or 0.
uint64_t get_prefetch_index(const Reader& store, InodeId inode);
/// Returns the space that the shard's closed, live segments of copies take.
uint64_t get_cached_bytes(const Reader& store);

Result<pb::Empty> prefetch_files(CommandContext& context, const pb::PrefetchRequest& request);
Result<pb::Empty> finish_prefetches(CommandContext& context,
                                    const pb::FinishPrefetchesRequest& request);
Result<pb::EvictReply> evict_files(CommandContext& context, const pb::EvictRequest& request);
Result<pb::Empty> expire_copies(CommandContext& context, const pb::ExpireCopiesRequest& request);
Result<pb::Empty> drop_copy_segments(CommandContext& context,
                                     const pb::DropCopySegmentsRequest& request);
Result<pb::GetCopiesReply> get_copies(QueryContext& context, const pb::GetCopiesRequest& request);

void drop_replaced_copies(CommandContext& context, const RangeReplaced& range);
void drop_deleted_copies(CommandContext& context, const InodeDeleted& deleted);

}  // namespace exnode::meta
