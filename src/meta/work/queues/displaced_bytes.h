#pragma once

#include <vector>

#include "meta/registry.h"
#include "meta/work/queues/task_queue.h"

/// Usage counters charge a file to its policy, and a swap may not change them (I5). The bytes that
/// are on another tier are found when asked for, among the files that have a task and the
/// *abandoned* files, whose task a cancelled job dropped.
namespace exnode::meta {

/// Records that `inode` may have displaced bytes although its task has ended. Requires format
/// version 2.
void abandon_file(CommandContext& context, InodeId inode);

void register_displaced_bytes(Registry& registry);

/// Maintains the index of abandoned files. `generations` are those of the tasks, by inode, that the
/// command erased from `queue`.
void update_abandoned_files(CommandContext& context, const pb::WorkQueue& queue,
                            const std::vector<std::pair<InodeId, uint64_t>>& generations);

}  // namespace exnode::meta
