#include "meta/work/queues/task_queue.h"

#include "exnode/extent_map.h"
#include "meta/layout/segment_swap.h"
#include "meta/layout/swap.h"
#include "meta/layout_changes.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/retained_charges.h"
#include "meta/work/queues/displaced_bytes.h"

namespace exnode::meta {
namespace {

void count_swapped_bytes(CommandContext& context, QueueId id, uint64_t byte_count) {
  if (get_queue_kind(id) != QueueKind::kJob) return;
  QueueEditor editor(context);
  if (pb::WorkQueue* queue = editor.edit_queue(id)) {
    queue->set_swapped_bytes(queue->swapped_bytes() + byte_count);
  }
  editor.flush();
}

/// Counts the ended task of a job, unless its file reached the policy.
void count_unfinished_file(const Reader& store, pb::WorkQueue& queue, InodeId id, bool is_dropped) {
  // A change of the file's policy would have failed an active job.
  if (!is_dropped && queue.state() == pb::WorkQueue::STATE_ACTIVE && queue.failure().empty())
    return;
  const auto inode = find_inode(store, id);
  if (!inode) {
    queue.set_deleted_files(queue.deleted_files() + 1);
  } else if (is_dropped || inode->policy() != queue.policy()) {
    queue.set_dropped_files(queue.dropped_files() + 1);
  }
}

}  // namespace

bool is_obsolete(const pb::WorkQueue& queue) {
  return queue.task_count() == 0 &&
         (get_queue_kind(queue.id()) != QueueKind::kJob || queue.is_purged());
}

std::optional<pb::WorkQueue> find_queue(const Reader& store, QueueId id) {
  return store.load<pb::WorkQueue>(make_work_key(WorkTable::kQueues, {id}));
}

std::vector<pb::WorkQueue> list_queues(const Reader& store) {
  std::vector<pb::WorkQueue> queues;
  const Key prefix = make_work_key(WorkTable::kQueues);
  store.scan(prefix, prefix, [&](std::string_view, std::string_view value) {
    queues.push_back(parse_record<pb::WorkQueue>(value));
    return true;
  });
  return queues;
}

pb::WorkQueue* QueueEditor::edit_queue(QueueId id) {
  if (!edits_.contains(id)) {
    auto queue = find_queue(context_.store, id);
    if (!queue) return nullptr;
    edits_[id].queue = std::move(*queue);
  }
  return &edits_.at(id).queue;
}

pb::WorkQueue& QueueEditor::create_queue(QueueId id, PolicyId policy) {
  pb::WorkQueue& queue = edits_[id].queue;
  queue.set_id(id);
  queue.set_policy(policy);
  const QueueKind kind = get_queue_kind(id);
  queue.set_has_task_pages(context_.format_version >= 4 &&
                           (kind == QueueKind::kJob || kind == QueueKind::kPolicy));
  return queue;
}

void QueueEditor::add_task(QueueId id, const pb::Inode& inode, uint64_t start, uint64_t end) {
  const bool was_edited = edits_.contains(id);
  pb::WorkQueue* queue = edit_queue(id);
  if (queue == nullptr) queue = &create_queue(id, inode.policy());
  auto task = tasks_.find_task(*queue, inode.id());
  const bool is_new = !task;
  if (is_new) {
    task.emplace();
    task->set_start(start);
    task->set_counted_bytes(std::min(end - start, inode.mapped_bytes()));
    task->set_first_time_ns(context_.time_ns);
    queue->set_task_count(queue->task_count() + 1);
    queue->set_task_bytes(queue->task_bytes() + task->counted_bytes());
    InodeId& first_added_inode = edits_[id].first_added_inode;
    first_added_inode = std::min(first_added_inode, inode.id());
  }
  task->set_start(std::min(task->start(), start));
  task->set_end(std::max(task->end(), end));
  task->set_generation(context_.index);
  task->set_last_time_ns(context_.time_ns);
  tasks_.store_task(*queue, inode.id(), *task);
  if (!is_new && !was_edited) edits_.erase(id);  // The queue's record is unchanged.
}

void QueueEditor::flush() {
  tasks_.flush();
  for (auto& [id, edit] : edits_) {
    const Key key = make_work_key(WorkTable::kQueues, {id});
    edit.is_erased = is_obsolete(edit.queue);
    if (edit.is_erased) {
      context_.store.erase(key);
    } else {
      context_.store.store(key, edit.queue);
    }
    context_.events.emplace_back(std::move(edit));
  }
  edits_.clear();
}

Result<pb::InodeBatch> complete_tasks(CommandContext& context,
                                      const pb::CompleteTasksRequest& request) {
  CHECK(request.inodes_size() == request.generations_size());
  pb::InodeBatch changed;
  if (request.has_swapped_segment()) {
    for (const InodeId id : request.inodes()) add_layout_change(context, {id, 0, 0, kEndOfOffsets});
  }
  QueueEditor editor(context);
  pb::WorkQueue* queue = editor.edit_queue(request.queue());
  if (queue == nullptr) return changed;
  std::vector<std::pair<InodeId, uint64_t>> erased_generations;
  const QueueKind kind = get_queue_kind(queue->id());
  const bool covers_whole_files = kind == QueueKind::kJob || kind == QueueKind::kPolicy;
  RetainedChargeEditor retained_charges;
  for (int index = 0; index < request.inodes_size(); ++index) {
    const InodeId inode = request.inodes(index);
    auto task = editor.get_tasks().find_task(*queue, inode);
    if (!task) continue;
    if (task->generation() == request.generations(index)) {
      editor.get_tasks().erase_task(*queue, inode);
      queue->set_task_count(queue->task_count() - 1);
      queue->set_task_bytes(queue->task_bytes() - task->counted_bytes());
      if (context.format_version >= 2 &&
          std::ranges::count(request.unreadable_inodes(), inode) > 0 &&
          find_inode(context.store, inode)) {
        queue->set_unreadable_files(queue->unreadable_files() + 1);
        list_unreadable_inode(*queue, inode);
        abandon_file(context, inode);
        continue;
      }
      erased_generations.emplace_back(inode, task->generation());
      const bool is_dropped = std::ranges::count(request.dropped_inodes(), inode) > 0;
      if (context.format_version >= 2 && queue->has_spec())
        count_unfinished_file(context.store, *queue, inode, is_dropped);
      if (covers_whole_files && !is_dropped)
        retained_charges.release_charge(context.store, inode, task->generation());
    } else {
      task->set_first_time_ns(context.time_ns);
      editor.get_tasks().store_task(*queue, inode, *task);
      changed.add_inodes(inode);
    }
  }
  update_abandoned_files(context, *queue, erased_generations);
  retained_charges.flush(context.store);
  editor.flush();
  return changed;
}

Result<pb::SwapReply> swap_claim(CommandContext& context, const pb::SwapClaimRequest& request) {
  pb::SwapReply reply = TRY(apply_swap(context, request.swap()));
  uint64_t byte_count = 0;
  for (const pb::FileSwapResult& file : reply.files()) byte_count += file.swapped_bytes();
  count_swapped_bytes(context, request.queue(), byte_count);
  return reply;
}

Result<pb::SwapSegmentReply> swap_segment(CommandContext& context,
                                          const pb::SwapSegmentRequest& request) {
  pb::SwapSegmentReply reply = TRY(apply_segment_swap(context, request));
  count_swapped_bytes(context, request.queue(), reply.swapped_bytes());
  return reply;
}

Result<pb::Empty> add_rewrite_tasks(CommandContext& context,
                                    const pb::AddRewriteTasksRequest& request) {
  QueueEditor editor(context);
  for (const pb::AddRewriteTasksRequest::File& file : request.files()) {
    const auto inode = find_inode(context.store, file.inode());
    if (!inode || file.start() >= inode->size()) continue;
    editor.add_task(make_queue_id(QueueKind::kRewrite, inode->policy()), *inode, file.start(),
                    std::min(file.end(), inode->size()));
  }
  editor.flush();
  return pb::Empty();
}

void add_staged_task(CommandContext& context, const pb::Inode& inode, uint64_t offset,
                     uint64_t length) {
  QueueEditor editor(context);
  editor.add_task(make_queue_id(QueueKind::kStaged, inode.policy()), inode, offset,
                  offset + length);
  editor.flush();
}

}  // namespace exnode::meta
