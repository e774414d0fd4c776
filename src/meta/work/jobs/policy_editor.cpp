#include "meta/work/jobs/policy_editor.h"

#include <sys/stat.h>

#include "meta/layout_changes.h"
#include "meta/namespace/inode_table.h"
#include "meta/work/queues/job_admission.h"

namespace exnode::meta {
namespace {

/// Format version 1 stores a stamp as the policy epoch: this bit, plus the job's ID.
constexpr uint32_t kStampEpochBit = uint32_t{1} << 31;

void advance_epoch(pb::Inode& inode, JobId policy_job_id, uint32_t format_version) {
  const uint32_t next_epoch = inode.policy_epoch() + 1;
  if (format_version >= 2) {
    inode.set_policy_epoch(next_epoch);
    inode.set_policy_job_id(policy_job_id);
    return;
  }
  inode.set_policy_epoch(policy_job_id != 0 ? kStampEpochBit | policy_job_id
                                            : next_epoch & ~kStampEpochBit);
  inode.clear_policy_job_id();  // A directory may have inherited one from a shard at version 2.
}

/// Returns the last job that must not replace the policy of `inode`, or 0.
JobId get_last_job_before_policy(const pb::Inode& inode) {
  return std::max(inode.last_job_before_policy(), get_policy_job_id(inode));
}

bool has_unscanned_tree(const pb::JobSpec& job) {
  return job.is_recursive() && !job.is_discovered();
}

}  // namespace

JobId get_policy_job_id(const pb::Inode& inode) {
  if (inode.has_policy_job_id()) return inode.policy_job_id();
  return (inode.policy_epoch() & kStampEpochBit) != 0 ? inode.policy_epoch() & ~kStampEpochBit : 0;
}

pb::JobTable load_shard_jobs(const Reader& store) {
  return store.load<pb::JobTable>(make_work_key(WorkTable::kShardJobs)).value_or(pb::JobTable());
}

void drop_unknown_stamp(CommandContext& context, pb::Inode& inode) {
  const JobId job = get_policy_job_id(inode);
  if (context.format_version >= 3 && job != 0 && job > load_shard_jobs(context.store).last_job())
    inode.set_policy_job_id(0);
}

std::vector<pb::JobSpec> list_held_jobs(const pb::JobTable& table) {
  std::vector<pb::JobSpec> held_jobs;
  std::ranges::copy_if(table.jobs(), std::back_inserter(held_jobs), is_held);
  std::ranges::copy_if(table.ended_jobs(), std::back_inserter(held_jobs), is_held);
  return held_jobs;
}

bool may_await_scan(const pb::JobSpec& job, const pb::Inode& inode) {
  return has_unscanned_tree(job) && can_change(job, inode) && inode.mapped_bytes() > 0;
}

PolicyEditor::PolicyEditor(CommandContext& context)
    : context_(context),
      jobs_(load_shard_jobs(context.store)),
      held_jobs_(list_held_jobs(jobs_)),
      queues_(context) {}

PolicyEditor::PolicyEditor(CommandContext& context, std::string_view file_summaries)
    : PolicyEditor(context) {
  bulk_editor_.emplace(context, file_summaries);
}

std::optional<pb::Inode> PolicyEditor::find_inode(InodeId id) {
  return bulk_editor_ ? bulk_editor_->find_inode(id) : meta::find_inode(context_.store, id);
}

bool PolicyEditor::is_stamped(const pb::JobSpec& job, const pb::Inode& inode) const {
  if (inode.policy() != job.policy()) return false;
  return get_policy_job_id(inode) == job.id() ||
         context_.store.get(make_work_key(WorkTable::kStamps, {job.id(), inode.id()})).has_value();
}

bool PolicyEditor::is_inode_held(const pb::Inode& inode) const {
  return std::ranges::any_of(held_jobs_, [&](const pb::JobSpec& job) {
    return may_await_scan(job, inode) || (can_change(job, inode) && is_stamped(job, inode));
  });
}

Status PolicyEditor::check_holds(const pb::Inode& inode, uint32_t user,
                                 std::optional<JobId> job) const {
  const bool may_copy_bytes = job || inode.mapped_bytes() > 0;
  for (const pb::JobSpec& holder : held_jobs_) {
    if (!can_change(holder, inode) || (job && *job <= holder.last_job_before_hold())) continue;
    if (is_stamped(holder, inode)) {
      return make_error(ErrorCode::kPermissionDenied,
                        "permission denied: inode {} belongs to job {}, which an administrator has "
                        "paused or limited",
                        inode.id(), holder.id());
    }
    if (has_unscanned_tree(holder) && may_copy_bytes &&
        (holder.user() == user || holder.user() == inode.uid())) {
      return make_error(
          ErrorCode::kPermissionDenied,
          "permission denied: inode {} may belong to job {}, which an administrator has "
          "paused or limited before the end of its scan",
          inode.id(), holder.id());
    }
  }
  return {};
}

Status PolicyEditor::check_caller_holds(const pb::Inode& inode) const {
  if (context_.caller.is_administrator()) return {};
  return check_holds(inode, context_.caller.user.value_or(0), std::nullopt);
}

void PolicyEditor::preserve_stamp(JobId job, InodeId inode) {
  context_.store.put(make_work_key(WorkTable::kStamps, {job, inode}), {});
}

bool PolicyEditor::is_superseded(const pb::JobSpec& job, const pb::Inode& inode) const {
  if (inode.policy() == job.policy()) return false;
  if (context_.format_version >= 3 && get_last_job_before_policy(inode) >= job.id()) return true;
  return std::ranges::any_of(jobs_.jobs(), [&](const pb::JobSpec& other) {
    return other.id() > job.id() && is_stamped(other, inode);
  });
}

void PolicyEditor::fail_superseded_job(JobId job, InodeId inode) {
  pb::WorkQueue* queue = queues_.edit_queue(make_job_queue_id(job));
  if (queue->failure().empty()) {
    queue->set_failure(fmt::format("superseded: another policy was set on inode {}", inode));
  }
}

void PolicyEditor::stamp_inode(const pb::JobSpec& job, pb::Inode& inode) {
  if (context_.format_version >= 3) {
    inode.set_last_job_before_policy(std::max(get_last_job_before_policy(inode), job.id()));
  }
  // Joining an active job of the same policy costs the same however many have joined before.
  if (context_.format_version >= 2 && inode.policy() == job.policy() &&
      inode.is_policy_explicit() &&
      std::ranges::binary_search(jobs_.jobs(), get_policy_job_id(inode), {}, &pb::JobSpec::id)) {
    preserve_stamp(job.id(), inode.id());
    if (context_.format_version >= 3)
      bulk_editor_ ? bulk_editor_->store_record(inode) : store_inode_policy(context_, inode);
    return add_file_task(make_job_queue_id(job.id()), inode);
  }
  if (job.id() > inode.last_job_before_unset()) inode.set_is_policy_explicit(true);
  change_policy(inode, job.policy(), job.id(), make_job_queue_id(job.id()));
}

void PolicyEditor::set_policy(pb::Inode& inode, PolicyId policy, bool is_explicit) {
  inode.set_is_policy_explicit(is_explicit);
  change_policy(inode, policy, /*policy_job_id=*/0, make_queue_id(QueueKind::kPolicy, policy));
}

void PolicyEditor::change_policy(pb::Inode& inode, PolicyId policy, JobId policy_job_id,
                                 QueueId queue) {
  for (const pb::JobSpec& job : jobs_.jobs()) {
    if (job.id() == policy_job_id || !is_stamped(job, inode)) continue;
    if (job.policy() == policy) {
      preserve_stamp(job.id(), inode.id());
    } else {
      fail_superseded_job(job.id(), inode.id());
    }
  }
  if (policy != inode.policy()) add_layout_change(context_, {inode.id(), policy});
  usage_.set_policy(context_, inode, policy);
  prepared_swaps_.cancel_conflicting_swaps(inode);
  advance_epoch(inode, policy_job_id, context_.format_version);
  bulk_editor_ ? bulk_editor_->store_policy(inode) : store_inode_policy(context_, inode);
  add_file_task(queue, inode);
}

void PolicyEditor::add_file_task(QueueId queue, const pb::Inode& inode) {
  if (S_ISREG(inode.mode()) && inode.mapped_bytes() > 0) {
    queues_.add_task(queue, inode, 0, inode.size());
  }
}

void PolicyEditor::flush() {
  if (bulk_editor_) bulk_editor_->flush();
  queues_.flush();
  usage_.flush(context_.store);
}

Result<pb::Empty> set_policy(CommandContext& context, const pb::SetPolicyRequest& request) {
  if (request.policy() == 0) return make_error(ErrorCode::kInvalidArgument, "policy ID is 0");
  pb::Inode inode = TRY(load_inode(context.store, request.inode()));
  if (!S_ISREG(inode.mode()) && !S_ISDIR(inode.mode())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "inode {} is neither a regular file nor a directory", inode.id());
  }
  PolicyEditor editor(context);
  TRY(editor.check_caller_holds(inode));
  if (!context.caller.is_administrator()) TRY(editor.check_tier_quotas(inode, request.policy()));
  if (context.format_version >= 3) {
    inode.set_last_job_before_policy(std::max(request.last_job(), editor.get_jobs().last_job()));
  }
  editor.set_policy(inode, request.policy(), /*is_explicit=*/true);
  editor.flush();
  return pb::Empty();
}

}  // namespace exnode::meta
