#pragma once

#include "meta/work/queues/task_queue.h"

namespace exnode::meta {

/// Finds the task that will migrate a file to its current policy, preferring one that is not
/// paused.
pb::FileWork find_file_work(const Reader& store, const std::vector<pb::WorkQueue>& queues,
                            const pb::Inode& inode);
Result<pb::FileWork> get_file_work(QueryContext& context, const pb::GetFileWorkRequest& request);

}  // namespace exnode::meta
