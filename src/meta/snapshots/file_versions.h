#pragma once

#include "exnode/extent_map.h"
#include "meta/mutation.h"
#include "meta/snapshots/snapshot_reader.h"

/// The bytes that files had in snapshots. Before a range is replaced, its extents pass to a version
/// inode: a file without a name, which migrates like any other. The version also records that it
/// *covers* the range, holes included. A snapshot reads each byte from the first version under its
/// own or a later ID that covers it, or else from the live file.
namespace exnode::meta {

void preserve_replaced_range(CommandContext& context, const RangeReplaced& range);
/// Must precede the deletion of the file's exnode.
void preserve_deleted_file(CommandContext& context, const pb::Inode& file);
/// As preserve_replaced_range, for a range that the file may have lost before the latest snapshots.
/// Serves one snapshot, and returns the end of the prefix that no other needs.
uint64_t preserve_trimmed_prefix(CommandContext& context, SegmentEditor& segments, InodeId file,
                                 uint64_t begin, uint64_t end);
/// Returns the end of the longest prefix of [begin, end) in which no version of `file` covers more
/// than `range_limit` separate ranges.
uint64_t find_preservation_end(const Reader& store, InodeId file, uint64_t begin, uint64_t end,
                               size_t range_limit);

/// As scan_extents, for `file` in `snapshot`. `end` must not exceed its size there.
void scan_snapshot_extents(const Reader& live, const SnapshotReader& snapshot, InodeId file,
                           uint64_t begin, uint64_t end,
                           absl::FunctionRef<bool(const Extent&)> visitor);

/// Passes a bounded part of the versions of the deleted `snapshot` to the earlier snapshots that
/// need them, and frees the rest. All earlier snapshots must be live. Returns false if it had none.
/// Begins at `start_file`, and advances that.
bool sweep_file_versions(CommandContext& context, uint64_t snapshot, InodeId& start_file);

}  // namespace exnode::meta
