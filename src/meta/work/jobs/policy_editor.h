#pragma once

#include "meta/layout/prepared_swaps.h"
#include "meta/namespace/bulk_policy_editor.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/usage.h"
#include "meta/work/queues/task_queue.h"

namespace exnode::meta {

/// Returns the job that set the policy of `inode`, or 0. A new directory inherits this stamp.
JobId get_policy_job_id(const pb::Inode& inode);

/// Returns the shard's copy of the job table, reduced to the jobs that run on the shard.
pb::JobTable load_shard_jobs(const Reader& store);

/// Removes the inherited stamp of a new directory if its shard has not received that job. Such a
/// shard does not visit the entries that are added, so the job has to scan the directory.
void drop_unknown_stamp(CommandContext& context, pb::Inode& inode);

/// Returns the jobs of `table`, active or ended, that an administrator has paused or limited.
std::vector<pb::JobSpec> list_held_jobs(const pb::JobTable& table);

/// Returns true if `job` has not scanned its whole tree, and may have to migrate bytes of `inode`.
bool may_await_scan(const pb::JobSpec& job, const pb::Inode& inode);

/// Changes policies within one command, and keeps the stamps and tasks of jobs consistent with
/// them. Every policy change goes through this class.
class PolicyEditor {
 public:
  explicit PolicyEditor(CommandContext& context);
  /// For a bulk change, which must read inodes through find_inode until flush. That returns only a
  /// regular file's summary; see BulkPolicyEditor.
  PolicyEditor(CommandContext& context, std::string_view file_summaries);

  std::optional<pb::Inode> find_inode(InodeId id);

  const pb::JobTable& get_jobs() const { return jobs_; }
  QueueEditor& get_queues() { return queues_; }

  bool is_stamped(const pb::JobSpec& job, const pb::Inode& inode) const;
  /// Returns true if a held job, active or ended, has stamped `inode` or may still find it.
  bool is_inode_held(const pb::Inode& inode) const;
  /// Fails if an administrator's hold forbids `user` to change the policy of `inode`, directly or
  /// through `job`. While a held job's discovery is incomplete, any inode of its owner may be in
  /// its tree, or have been moved out of it, so the hold covers them all.
  Status check_holds(const pb::Inode& inode, uint32_t user, std::optional<JobId> job) const;
  /// Applies check_holds to the command's caller, unless that is an administrator.
  Status check_caller_holds(const pb::Inode& inode) const;
  /// For a user's change of policy. Rules and administrators are exempt.
  Status check_tier_quotas(const pb::Inode& inode, PolicyId policy) const {
    return usage_.check_tier_quotas(context_, inode, policy);
  }
  /// Stores the stamp of `job` on `inode` in a record of its own.
  void preserve_stamp(JobId job, InodeId inode);
  /// Returns true if another policy was chosen for `inode` after the start of `job`.
  bool is_superseded(const pb::JobSpec& job, const pb::Inode& inode) const;
  /// Records that `job` cannot succeed because `inode` has another policy.
  void fail_superseded_job(JobId job, InodeId inode);

  /// Sets an explicit policy on behalf of `job`.
  void stamp_inode(const pb::JobSpec& job, pb::Inode& inode);
  /// Sets a policy outside any job; a regular file starts migrating.
  void set_policy(pb::Inode& inode, PolicyId policy, bool is_explicit);

  void flush();

 private:
  /// `policy_job_id` is 0 outside any job.
  void change_policy(pb::Inode& inode, PolicyId policy, JobId policy_job_id, QueueId queue);
  void add_file_task(QueueId queue, const pb::Inode& inode);

  CommandContext& context_;
  const pb::JobTable jobs_;
  std::vector<pb::JobSpec> held_jobs_;
  QueueEditor queues_;
  PolicyUsageEditor usage_;
  std::optional<BulkPolicyEditor> bulk_editor_;
  PreparedSwapEditor prepared_swaps_{context_};
};

Result<pb::Empty> set_policy(CommandContext& context, const pb::SetPolicyRequest& request);

}  // namespace exnode::meta
