#include "meta/work/policy_editor.h"

#include <sys/stat.h>

#include "meta/namespace/inode_table.h"

namespace exnode::meta {

pb::JobTable load_shard_jobs(const Reader& store) {
  return store.load<pb::JobTable>(make_work_key(WorkTable::kShardJobs)).value_or(pb::JobTable());
}

PolicyEditor::PolicyEditor(CommandContext& context)
    : context_(context), jobs_(load_shard_jobs(context.store)), queues_(context) {}

bool PolicyEditor::is_stamped(const pb::JobSpec& job, const pb::Inode& inode) const {
  if (inode.policy() != job.policy()) return false;
  return inode.policy_epoch() == get_job_epoch(job.id()) ||
         context_.store.get(make_work_key(WorkTable::kStamps, {job.id(), inode.id()})).has_value();
}

void PolicyEditor::preserve_stamp(JobId job, InodeId inode) {
  context_.store.put(make_work_key(WorkTable::kStamps, {job, inode}), {});
}

bool PolicyEditor::is_superseded(const pb::JobSpec& job, const pb::Inode& inode) const {
  return inode.policy() != job.policy() &&
         std::ranges::any_of(jobs_.jobs(), [&](const pb::JobSpec& other) {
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
  inode.set_is_policy_explicit(true);
  change_policy(inode, job.policy(), get_job_epoch(job.id()), make_job_queue_id(job.id()));
}

void PolicyEditor::set_policy(pb::Inode& inode, PolicyId policy, bool is_explicit) {
  inode.set_is_policy_explicit(is_explicit);
  const uint32_t epoch = (inode.policy_epoch() + 1) & ~get_job_epoch(0);
  change_policy(inode, policy, epoch, make_queue_id(QueueKind::kPolicy, policy));
}

void PolicyEditor::change_policy(pb::Inode& inode, PolicyId policy, uint32_t epoch, QueueId queue) {
  for (const pb::JobSpec& job : jobs_.jobs()) {
    if (get_job_epoch(job.id()) == epoch || !is_stamped(job, inode)) continue;
    if (job.policy() == policy) {
      preserve_stamp(job.id(), inode.id());
    } else {
      fail_superseded_job(job.id(), inode.id());
    }
  }
  usage_.set_policy(inode, policy);
  inode.set_policy_epoch(epoch);
  store_inode_policy(context_, inode);
  if (S_ISREG(inode.mode()) && inode.mapped_bytes() > 0) {
    queues_.add_task(queue, inode, 0, inode.size());
  }
}

void PolicyEditor::flush() {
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
  editor.set_policy(inode, request.policy(), /*is_explicit=*/true);
  editor.flush();
  return pb::Empty();
}

}  // namespace exnode::meta
