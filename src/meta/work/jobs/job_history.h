#pragma once

#include "meta/work/queues/task_queue.h"

/// The records of ended jobs. Each user has two accounts, for the outcomes that a command still
/// awaits and for the rest, and a record is evicted by later ones of its own account.
namespace exnode::meta {

inline constexpr int kMaxEndedJobs = 256;  ///< For one account.
/// Beyond this many records in all, the largest account loses its oldest.
inline constexpr int kMaxHistoryLength = 16384;

inline Key make_job_key(uint64_t job) { return make_work_key(WorkTable::kJobs, {job}); }

/// Returns the caller's own jobs, for root also the latest of all users, and those whose owner the
/// history does not record.
std::vector<JobId> list_ended_jobs(const Reader& store, const Caller& caller);
/// May erase the record of another job, and remove that job from `table`.
void add_to_history(CommandContext& context, pb::JobTable& table, const pb::StoredJob& stored);
/// Moves the job, if it is in the history, to the account that `stored` now belongs to.
void update_history_account(CommandContext& context, const pb::StoredJob& stored);

}  // namespace exnode::meta
