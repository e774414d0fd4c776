#pragma once

#include "meta/namespace/usage.h"
#include "meta/work/task_queue.h"

namespace exnode::meta {

/// Returns the job that set the policy of `inode`, or 0. A new directory inherits this stamp.
JobId get_stamp_job(const pb::Inode& inode);

/// Returns the shard's copy of the job table, reduced to the jobs that run on the shard.
pb::JobTable load_shard_jobs(const Reader& store);

std::unexpected<Error> make_hold_error(JobId job, InodeId inode);

/// Changes policies within one command, and keeps the stamps and tasks of jobs consistent with
/// them. Every policy change goes through this class.
class PolicyEditor {
 public:
  explicit PolicyEditor(CommandContext& context);

  const pb::JobTable& get_jobs() const { return jobs_; }
  QueueEditor& get_queues() { return queues_; }

  bool is_stamped(const pb::JobSpec& job, const pb::Inode& inode) const;
  /// Returns a held job, active or ended, that has stamped `inode`, or null.
  const pb::JobSpec* find_hold(const pb::Inode& inode) const;
  /// Stores the stamp of `job` on `inode` in a record of its own.
  void preserve_stamp(JobId job, InodeId inode);
  /// Returns true if an active job that started after `job` has set another policy on `inode`.
  bool is_superseded(const pb::JobSpec& job, const pb::Inode& inode) const;
  /// Records that `job` cannot succeed because `inode` has another policy.
  void fail_superseded_job(JobId job, InodeId inode);

  /// Sets an explicit policy on behalf of `job`.
  void stamp_inode(const pb::JobSpec& job, pb::Inode& inode);
  /// Sets a policy outside any job; a regular file starts migrating.
  void set_policy(pb::Inode& inode, PolicyId policy, bool is_explicit);

  void flush();

 private:
  /// `stamp_job` is 0 outside any job.
  void change_policy(pb::Inode& inode, PolicyId policy, JobId stamp_job, QueueId queue);
  void add_file_task(QueueId queue, const pb::Inode& inode);

  CommandContext& context_;
  const pb::JobTable jobs_;
  QueueEditor queues_;
  PolicyUsageEditor usage_;
};

Result<pb::Empty> set_policy(CommandContext& context, const pb::SetPolicyRequest& request);

}  // namespace exnode::meta
