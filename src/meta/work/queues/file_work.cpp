#include "meta/work/queues/file_work.h"

#include "meta/namespace/inode_table.h"
#include "meta/work/queues/job_admission.h"

namespace exnode::meta {

pb::FileWork find_file_work(const Reader& store, const std::vector<pb::WorkQueue>& queues,
                            const pb::Inode& inode) {
  pb::FileWork work;
  for (const pb::WorkQueue& queue : queues) {
    const QueueKind kind = get_queue_kind(queue.id());
    const auto state = is_paused(queue) ? pb::FileWork::STATE_PAUSED : pb::FileWork::STATE_QUEUED;
    if ((kind == QueueKind::kJob || kind == QueueKind::kPolicy) && state > work.state() &&
        queue.policy() == inode.policy() && queue.state() != pb::WorkQueue::STATE_CANCELLED &&
        TaskReader(store, queue).find_task(inode.id())) {
      work.set_state(state);
      work.set_job(queue.spec().id());
    }
  }
  return work;
}

Result<pb::FileWork> get_file_work(QueryContext& context, const pb::GetFileWorkRequest& request) {
  const pb::Inode inode = TRY(load_inode(context.store, request.inode()));
  return find_file_work(context.store, list_queues(context.store), inode);
}

}  // namespace exnode::meta
