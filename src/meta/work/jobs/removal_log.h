#pragma once

#include "meta/mutation.h"
#include "meta/work/queues/task_queue.h"

/// Remembers the entries that leave directories, so that a sealed job can walk the tree as it was
/// at the seal. All jobs of a shard share the log, which is empty and free unless one of them needs
/// it.
namespace exnode::meta {

/// Logs from now on exactly what `queues` need.
void configure_removal_log(Transaction& store, const std::vector<pb::WorkQueue>& queues);

void log_removed_entry(CommandContext& context, const EntryRemoved& removed);

/// Visits the logged children of `directory` above `last_child`, until `visitor` returns false.
void scan_removed_entries(const Reader& store, InodeId directory, InodeId last_child,
                          absl::FunctionRef<bool(InodeId, const pb::RemovedEntry&)> visitor);

/// Erases a bounded number of the records that no job needs, for the ended job of `queue`. Returns
/// true at the end of the log.
bool purge_removal_log(Transaction& store, pb::WorkQueue& queue);

}  // namespace exnode::meta
