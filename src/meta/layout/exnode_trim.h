#pragma once

#include "meta/context.h"
#include "meta/layout/keys.h"

/// A truncation or deletion that removes many extents only records their range as a *trim*. Later
/// commands unmap it from its start, and pass it to the snapshots. The file cannot grow into the
/// rest meanwhile.
namespace exnode::meta {

inline constexpr uint32_t kTrimFormatVersion = 5;
/// One command unmaps this many extents of a file, and as many of its cached copies.
inline constexpr size_t kExtentsPerTrim = 2048;

/// Returns the end of the longest prefix of [begin, end) with at most `extent_limit` extents.
uint64_t find_prefix_end(const Reader& store, InodeId inode, uint64_t begin, uint64_t end,
                         size_t extent_limit, LayoutTable table = LayoutTable::kExtentPages);

bool has_trim(const Reader& store, InodeId inode);
/// Fails with kBusy if a command that changes bytes before `end` must wait for a trim.
Status check_trim(const CommandContext& context, const pb::Inode& inode, uint64_t end);
/// Returns the record of `inode`, or only its ID and policy if it is deleted and has a trim.
pb::Inode load_extent_owner(const Reader& store, InodeId inode);

/// Starts a trim of the bytes from `offset` on and subtracts them from `mapped_bytes`, unless one
/// command can unmap them.
bool try_trim_truncated_file(CommandContext& context, pb::Inode& inode, uint64_t offset);
/// Starts a trim of the whole file, unless its deletion can unmap it. The caller queues it.
bool try_trim_deleted_file(CommandContext& context, const pb::Inode& inode);
/// Runs one step. Returns true if `inode` has no trim left.
bool advance_trim(CommandContext& context, InodeId inode);

}  // namespace exnode::meta
