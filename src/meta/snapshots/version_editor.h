#pragma once

#include <span>

#include "meta/layout/segment_editor.h"
#include "meta/mutation.h"

/// Changes version inodes, and keeps their usage, segment references and tasks in step.
namespace exnode::meta {

/// Returns the version inode of `file` under `snapshot`, or 0.
InodeId find_version(const Reader& store, uint64_t snapshot, InodeId file);

/// Returns the ID of an exnode without an inode that maps each range which `version` covers to
/// itself. The low bits of an inode ID are those of its shard, so no inode has the next ID.
constexpr InodeId get_coverage_id(InodeId version) { return version + 1; }

/// Covers `ranges`, and gives the version of `file` its own reference to each extent that `source`
/// has in them. `file` is the record in `snapshot`. Creates the version if it is absent.
void add_to_version(CommandContext& context, SegmentEditor& segments, uint64_t snapshot,
                    const pb::Inode& file, InodeId source,
                    std::span<const std::pair<uint64_t, uint64_t>> ranges);

/// Unmaps and uncovers [begin, end).
void remove_from_version(CommandContext& context, SegmentEditor& segments, InodeId version,
                         uint64_t begin, uint64_t end);

/// Moves the whole version of `file` to `new_snapshot`, which has none and in which `file` is its
/// record. Returns false, with no effect, if the version may have bytes past that record's size.
bool try_reassign_version(Transaction& store, uint64_t snapshot, uint64_t new_snapshot,
                          const pb::Inode& file);

/// Deletes a version that covers nothing.
void erase_version(CommandContext& context, uint64_t snapshot, InodeId file);

}  // namespace exnode::meta
