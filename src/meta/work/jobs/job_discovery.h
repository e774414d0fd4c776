#pragma once

#include "meta/mutation.h"
#include "meta/work/queues/task_queue.h"

/// The replicated half of a job on each shard: it turns roots into tasks.
namespace exnode::meta {

/// Returns true while the job of `queue` may still visit inodes.
bool is_discovering(const pb::WorkQueue& queue);

/// Creates, updates and ends the shard's job queues to match `table`, unless it is outdated.
Result<pb::Empty> set_shard_jobs(CommandContext& context, const pb::JobTable& table);
/// Returns whether `shard`, if not shard 0, has rolled back since reconcile_jobs last ran.
bool needs_job_reconciliation(const Reader& store, ShardId shard);
/// Applies `table`, which was read after that rollback, and fails the jobs that are active here.
Result<pb::Empty> reconcile_jobs(CommandContext& context, const pb::JobTable& table);
Result<pb::Empty> visit_inodes(CommandContext& context, const pb::VisitRequest& request);
/// Erases the directory scans whose entries a ScanRound has had visited.
Result<pb::Empty> finish_scans(CommandContext& context, const pb::FinishScansRequest& request);
/// Erases the forwards that their shards have acknowledged.
Result<pb::Empty> trim_forwards(CommandContext& context, const pb::TrimForwardsRequest& request);
/// Erases a bounded number of the scan, forward and stamp records of an ended job.
Result<pb::Empty> purge_job(CommandContext& context, const pb::JobReference& request);
Result<pb::JobProgress> get_job_progress(QueryContext& context, const pb::JobReference& request);

/// A child that enters a stamped directory is visited.
void visit_added_entry(CommandContext& context, const EntryAdded& entry);
/// Keeps the stamps of a deleted directory for the jobs that are still discovering.
void preserve_directory_stamps(CommandContext& context, const InodeDeleted& deleted);

}  // namespace exnode::meta
