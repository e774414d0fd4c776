#pragma once

#include "meta/work/jobs/job_history.h"
#include "meta/work/queues/job_admission.h"

/// The replicated list of jobs on shard 0.
namespace exnode::meta {

/// The event for every change of a job.
struct JobChanged {
  JobId job = 0;
};

inline bool has_ended(const pb::Job& job) {
  return job.state() != pb::Job::STATE_RUNNING && job.state() != pb::Job::STATE_PAUSED;
}

pb::JobTable load_job_table(const Reader& store);
/// Fails with kNotFound, or with kPermissionDenied if the job is not the caller's.
Result<pb::StoredJob> load_job(const Reader& store, const Caller& caller, uint64_t job);

/// Returns whether this shard has had a forced recovery or a rollback since
/// record_rollbacks(table).
bool has_rolled_back_since(const Reader& store, const pb::JobTable& table);
void record_rollbacks(const Reader& store, pb::JobTable& table);
/// Returns the reason with which a job fails after `shard` may have lost a part of its work.
std::string describe_rollback(ShardId shard);

/// Returns whether shard 0 has had a forced recovery or a rollback since skip_lost_jobs last ran.
bool may_have_lost_jobs(const Reader& store);
/// Raises the next job ID above those of a lost history, whose stamps and queues remain on other
/// shards, and gives the table a version that replaces that history's tables. Fails the active
/// jobs.
Result<pb::Empty> skip_lost_jobs(CommandContext& context, const pb::Empty& request);
/// Raises the next job ID above one of a lost history that a shard reports.
Result<pb::Empty> raise_last_job(CommandContext& context, const pb::JobReference& request);

Result<pb::JobTable> get_job_table(QueryContext& context, const pb::Empty& request);
Result<pb::LastJobReply> get_last_job(QueryContext& context, const pb::Empty& request);
Result<pb::Job> start_job(CommandContext& context, const pb::StartJobRequest& request);
Result<pb::Job> update_job(CommandContext& context, const pb::UpdateJobRequest& request);
Result<pb::Empty> mark_job_discovered(CommandContext& context, const pb::JobReference& request);
Result<pb::Empty> set_job_stage(CommandContext& context, const pb::SetJobStageRequest& request);
/// Stores the final state and counters of a job. A cancelled job takes only the counters.
Result<pb::Empty> end_job(CommandContext& context, const pb::Job& result);
/// Stores the counters of a failed or cancelled job whose last task has ended.
Result<pb::Empty> finalize_job(CommandContext& context, const pb::Job& result);

}  // namespace exnode::meta
