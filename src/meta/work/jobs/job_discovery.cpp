#include "meta/work/jobs/job_discovery.h"

#include <sys/stat.h>

#include "meta/namespace/inode_table.h"
#include "meta/namespace/transactions.h"
#include "meta/work/jobs/job_table.h"
#include "meta/work/jobs/policy_editor.h"
#include "meta/work/jobs/removal_log.h"
#include "meta/work/queues/job_admission.h"

namespace exnode::meta {
namespace {

/// Added to an inode's ID in the stamp table, it marks the inode as counted among the skipped ones.
constexpr uint64_t kSkipMarkBit = uint64_t{1} << 63;

/// Visits inodes for one job within one command.
class JobVisitor {
 public:
  JobVisitor(CommandContext& context, PolicyEditor& editor, pb::WorkQueue& queue)
      : context_(context), editor_(editor), queue_(queue), job_(queue.spec()) {}

  /// A file that awaits a part of its project's quota then sets `status`, with which the command
  /// must fail. Otherwise such a file is forwarded to its own shard.
  void set_command_status(Status& status) { command_status_ = &status; }

  void visit_root(InodeId id) {
    auto inode = editor_.find_inode(id);
    if (!inode) return;
    if (can_change(job_, *inode)) return visit_inode(*inode);
    queue_.set_failure(fmt::format("permission denied: inode {} belongs to user {}, not to user {}",
                                   id, inode->uid(), job_.user()));
  }

  /// `type` holds the S_IFMT bits. A child on another shard is forwarded.
  void visit_child(InodeId id, uint32_t type) {
    if (!S_ISREG(type) && !S_ISDIR(type)) return;
    if (get_shard(id) != context_.shard) {
      pb::VisitRequest& forward = forwards_[get_shard(id)];
      return S_ISDIR(type) ? forward.add_directories(id) : forward.add_files(id);
    }
    if (auto inode = editor_.find_inode(id)) return visit_inode(*inode);
    // The children of a directory that was deleted unstamped may be on their way to other shards.
    if (S_ISDIR(type) && !context_.store.get(make_work_key(WorkTable::kStamps, {job_.id(), id}))) {
      if (job_.stage() == pb::JobSpec::STAGE_OPEN) return count_discovery();
      editor_.preserve_stamp(job_.id(), id);
      add_scan(id);
    }
  }

  void visit_added_child(InodeId id, uint32_t type) {
    if (S_ISDIR(type)) count_late_directory();
    visit_child(id, type);
  }

  void store_forwards() {
    for (auto& [shard, forward] : forwards_) {
      forward.set_job(job_.id());
      forward.set_shard(shard);
      push(WorkTable::kForwards, *queue_.mutable_forwards(), forward);
    }
  }

 private:
  void count_discovery() { queue_.set_discovery_count(queue_.discovery_count() + 1); }

  void count_late_directory() {
    if (context_.format_version < 2) return;
    queue_.set_late_directory_count(queue_.late_directory_count() + 1);
  }

  /// Renames, links and repeated scans present an inode more than once.
  void count_skipped_inode(InodeId id) {
    if (context_.format_version >= 2) {
      const Key key = make_work_key(WorkTable::kStamps, {job_.id(), kSkipMarkBit | id});
      if (context_.store.get(key)) return;
      context_.store.put(key, {});
    }
    queue_.set_skipped_files(queue_.skipped_files() + 1);
  }

  void add_scan(InodeId directory) {
    if (queue_.first_new_inode() != 0 && directory >= queue_.first_new_inode()) {
      if (job_.stage() == pb::JobSpec::STAGE_BOUNDED) return;
      count_late_directory();
    }
    pb::DirectoryScan scan;
    scan.set_directory(directory);
    push(WorkTable::kScans, *queue_.mutable_scans(), scan);
    count_discovery();
  }

  void push(WorkTable table, pb::FifoRange& fifo, const google::protobuf::MessageLite& record) {
    context_.store.store(make_work_key(table, {job_.id(), fifo.tail()}), record);
    fifo.set_tail(fifo.tail() + 1);
  }

  void visit_inode(pb::Inode& inode) {
    if (!S_ISREG(inode.mode()) && !S_ISDIR(inode.mode())) return;
    if (!queue_.failure().empty() || editor_.is_stamped(job_, inode)) return;
    if (!can_change(job_, inode)) return count_skipped_inode(inode.id());
    if (editor_.is_superseded(job_, inode)) {
      return editor_.fail_superseded_job(job_.id(), inode.id());
    }
    if (!is_administrator_job(job_)) {
      Status status = editor_.check_holds(inode, job_.user(), job_.id());
      if (status) status = editor_.check_tier_quotas(inode, job_.policy());
      if (!status && status.error().code != ErrorCode::kBusy)
        return queue_.set_failure(status.error().message);
      if (!status && command_status_ == nullptr)
        return forwards_[context_.shard].add_files(inode.id());
      if (!status) *command_status_ = std::move(status);
    }
    editor_.stamp_inode(job_, inode);
    if (S_ISREG(inode.mode())) {
      queue_.set_found_files(queue_.found_files() + 1);
      queue_.set_found_bytes(queue_.found_bytes() + inode.mapped_bytes());
    } else if (job_.is_recursive()) {
      add_scan(inode.id());
    }
  }

  CommandContext& context_;
  PolicyEditor& editor_;
  pb::WorkQueue& queue_;
  const pb::JobSpec& job_;
  std::map<ShardId, pb::VisitRequest> forwards_;
  Status* command_status_ = nullptr;
};

/// Calls `function` with a visitor for `job`, if that job is discovering.
void run_visitor(CommandContext& context, PolicyEditor& editor, JobId job,
                 absl::FunctionRef<void(JobVisitor&)> function) {
  pb::WorkQueue* queue = editor.get_queues().edit_queue(make_job_queue_id(job));
  if (queue == nullptr || !is_discovering(*queue)) return;
  JobVisitor visitor(context, editor, *queue);
  function(visitor);
  visitor.store_forwards();
}

/// Erases up to kMaxInodesPerCommand elements before position `end`.
void erase_fifo_elements(Transaction& store, WorkTable table, JobId job, pb::FifoRange& fifo,
                         uint64_t end) {
  end = std::min({end, fifo.tail(), fifo.head() + op::kMaxInodesPerCommand});
  for (; fifo.head() < end; fifo.set_head(fifo.head() + 1)) {
    store.erase(make_work_key(table, {job, fifo.head()}));
  }
}

/// Returns true if no stamp record remains.
bool erase_stamps(Transaction& store, JobId job, pb::WorkQueue& queue) {
  std::vector<InodeId> inodes;
  store.scan(make_work_key(WorkTable::kStamps, {job}),
             make_work_key(WorkTable::kStamps, {job, queue.purge_cursor()}),
             [&](std::string_view key, std::string_view) {
               inodes.push_back(get_key_number(key, 1));
               return inodes.size() < op::kMaxInodesPerCommand;
             });
  for (const InodeId inode : inodes) {
    store.erase(make_work_key(WorkTable::kStamps, {job, inode}));
    queue.set_purge_cursor(inode);
  }
  return inodes.size() < op::kMaxInodesPerCommand;
}

/// Makes `queue` follow `spec`, which is in the table's active or ended jobs.
void apply_spec(const CommandContext& context, const pb::JobSpec& spec, bool has_ended,
                pb::WorkQueue& queue) {
  *queue.mutable_spec() = spec;
  if (has_ended) {
    queue.set_is_retained(true);
    return queue.set_state(spec.is_cancelled() ? pb::WorkQueue::STATE_CANCELLED
                                               : pb::WorkQueue::STATE_DETACHED);
  }
  if (spec.stage() >= pb::JobSpec::STAGE_LOGGING && queue.log_start_index() == 0) {
    queue.set_log_start_index(context.index);
  }
  if (spec.stage() >= pb::JobSpec::STAGE_SEALED && queue.first_new_inode() == 0) {
    queue.set_first_new_inode(get_min_new_inode_id(context));
  }
}

void release_queue(const pb::JobTable& table, pb::WorkQueue& queue) {
  queue.set_is_retained(false);
  if (queue.state() != pb::WorkQueue::STATE_ACTIVE) return;
  const bool is_cancelled = std::ranges::count(table.cancelled_jobs(), queue.spec().id()) > 0;
  queue.set_state(is_cancelled ? pb::WorkQueue::STATE_CANCELLED : pb::WorkQueue::STATE_DETACHED);
}

std::vector<pb::WorkQueue> list_logging_queues(const Reader& store, const pb::JobTable& table) {
  std::vector<pb::WorkQueue> queues;
  for (const pb::JobSpec& spec : table.jobs()) {
    if (spec.stage() >= pb::JobSpec::STAGE_LOGGING && !spec.is_discovered()) {
      queues.push_back(find_queue(store, make_job_queue_id(spec.id())).value());
    }
  }
  return queues;
}

/// A file without bytes that already has the job's policy is usually a new one, and needs nothing.
bool needs_visit(const CommandContext& context, const pb::JobSpec& job, InodeId child,
                 uint32_t type) {
  if (S_ISDIR(type)) return job.stage() < pb::JobSpec::STAGE_SEALED;
  if (!S_ISREG(type) || get_shard(child) != context.shard) return true;
  const auto inode = find_inode(context.store, child);
  return inode && (inode->mapped_bytes() > 0 || inode->policy() != job.policy());
}

}  // namespace

bool is_discovering(const pb::WorkQueue& queue) {
  return queue.state() == pb::WorkQueue::STATE_ACTIVE && queue.failure().empty() &&
         !queue.spec().is_discovered();
}

Result<pb::Empty> set_shard_jobs(CommandContext& context, const pb::JobTable& table) {
  const pb::JobTable previous = load_shard_jobs(context.store);
  if (table.version() <= previous.version()) return pb::Empty();
  pb::JobTable current;
  current.set_version(table.version());
  current.set_last_job(table.last_job());
  const JobId highest_job = std::max(previous.last_job(), previous.last_lost_job());
  if (context.format_version >= 3 && highest_job > table.last_job()) {
    current.set_last_lost_job(highest_job);
  }
  current.set_recovery_rank(previous.recovery_rank());
  current.set_rollback_count(previous.rollback_count());
  QueueEditor editor(context);
  // The previous specs that `table` has not matched yet, and whether their jobs had ended.
  std::map<JobId, std::pair<const pb::JobSpec*, bool>> unmatched;
  for (const pb::JobSpec& spec : previous.jobs()) unmatched[spec.id()] = {&spec, false};
  for (const pb::JobSpec& spec : previous.ended_jobs()) unmatched[spec.id()] = {&spec, true};
  for (const bool has_ended : {false, true}) {
    for (const pb::JobSpec& spec : has_ended ? table.ended_jobs() : table.jobs()) {
      if (!spec.is_recursive() && std::ranges::count(spec.shards(), context.shard) == 0) continue;
      *(has_ended ? current.add_ended_jobs() : current.add_jobs()) = spec;
      const auto match = unmatched.extract(spec.id());
      if (match && match.mapped().second == has_ended &&
          match.mapped().first->SerializeAsString() == spec.SerializeAsString()) {
        continue;
      }
      const QueueId id = make_job_queue_id(spec.id());
      apply_spec(context, spec, has_ended,
                 match ? *editor.edit_queue(id) : editor.create_queue(id, spec.policy()));
    }
  }
  for (const auto& [job, match] : unmatched) {
    release_queue(table, *editor.edit_queue(make_job_queue_id(job)));
  }
  editor.flush();
  configure_removal_log(context.store, list_logging_queues(context.store, current));
  context.store.store(make_work_key(WorkTable::kShardJobs), current);
  return pb::Empty();
}

bool needs_job_reconciliation(const Reader& store, ShardId shard) {
  return shard != kRootShard && has_rolled_back_since(store, {}) &&
         get_format_version(store) >= 3 && has_rolled_back_since(store, load_shard_jobs(store));
}

Result<pb::Empty> reconcile_jobs(CommandContext& context, const pb::JobTable& table) {
  if (!needs_job_reconciliation(context.store, context.shard)) return pb::Empty();
  TRY(set_shard_jobs(context, table));
  pb::JobTable current = load_shard_jobs(context.store);
  record_rollbacks(context.store, current);
  context.store.store(make_work_key(WorkTable::kShardJobs), current);
  QueueEditor editor(context);
  for (const pb::JobSpec& spec : current.jobs()) {
    editor.edit_queue(make_job_queue_id(spec.id()))->set_failure(describe_rollback(context.shard));
  }
  editor.flush();
  return pb::Empty();
}

Result<pb::Empty> visit_inodes(CommandContext& context, const pb::VisitRequest& request) {
  PolicyEditor editor(context, request.file_summaries());
  if (request.job() > editor.get_jobs().last_job()) {
    return make_error(ErrorCode::kBusy, "shard {} has not received job {} yet", context.shard,
                      request.job());
  }
  Status status;
  run_visitor(context, editor, request.job(), [&](JobVisitor& visitor) {
    visitor.set_command_status(status);
    for (const InodeId id : request.roots()) visitor.visit_root(id);
    for (const InodeId id : request.files()) visitor.visit_child(id, S_IFREG);
    for (const InodeId id : request.directories()) visitor.visit_child(id, S_IFDIR);
  });
  TRY(status);
  editor.flush();
  return pb::Empty();
}

Result<pb::Empty> finish_scans(CommandContext& context, const pb::FinishScansRequest& request) {
  QueueEditor editor(context);
  pb::WorkQueue* queue = editor.edit_queue(make_job_queue_id(request.job()));
  if (queue == nullptr || !is_discovering(*queue)) return pb::Empty();
  erase_fifo_elements(context.store, WorkTable::kScans, request.job(), *queue->mutable_scans(),
                      request.head());
  const Key key = make_work_key(WorkTable::kScans, {request.job(), request.head()});
  auto scan = context.store.load<pb::DirectoryScan>(key);
  if (scan && scan->cookie() < request.cookie()) {
    scan->set_cookie(request.cookie());
    context.store.store(key, *scan);
  }
  editor.flush();
  return pb::Empty();
}

Result<pb::Empty> trim_forwards(CommandContext& context, const pb::TrimForwardsRequest& request) {
  QueueEditor editor(context);
  if (pb::WorkQueue* queue = editor.edit_queue(make_job_queue_id(request.job()))) {
    erase_fifo_elements(context.store, WorkTable::kForwards, request.job(),
                        *queue->mutable_forwards(), request.head());
  }
  editor.flush();
  return pb::Empty();
}

Result<pb::Empty> purge_job(CommandContext& context, const pb::JobReference& request) {
  QueueEditor editor(context);
  const JobId job = request.job();
  pb::WorkQueue* queue = editor.edit_queue(make_job_queue_id(job));
  if (queue == nullptr || queue->state() == pb::WorkQueue::STATE_ACTIVE || queue->is_retained())
    return pb::Empty();
  erase_fifo_elements(context.store, WorkTable::kScans, job, *queue->mutable_scans(), UINT64_MAX);
  erase_fifo_elements(context.store, WorkTable::kForwards, job, *queue->mutable_forwards(),
                      UINT64_MAX);
  queue->set_is_purged(erase_stamps(context.store, job, *queue) &&
                       purge_removal_log(context.store, *queue) &&
                       get_length(queue->scans()) == 0 && get_length(queue->forwards()) == 0);
  editor.flush();
  return pb::Empty();
}

Result<pb::JobProgress> get_job_progress(QueryContext& context, const pb::JobReference& request) {
  if (needs_job_reconciliation(context.store, context.shard)) {
    return make_error(ErrorCode::kBusy, "shard {} has rolled back", context.shard);
  }
  auto queue = find_queue(context.store, make_job_queue_id(request.job()));
  if (!queue) {
    return make_error(ErrorCode::kNotFound, "job {} does not run on shard {}", request.job(),
                      context.shard);
  }
  pb::JobProgress progress;
  if (queue->spec().is_recursive() && is_discovering(*queue)) {
    for (const uint64_t id : list_pending_transactions(context.store)) {
      progress.add_pending_transactions(id);
    }
  }
  *progress.mutable_queue() = std::move(*queue);
  return progress;
}

void visit_added_entry(CommandContext& context, const EntryAdded& entry) {
  PolicyEditor editor(context);
  if (editor.get_jobs().jobs().empty()) return;
  const auto parent = find_inode(context.store, entry.directory);
  if (!parent) return;
  for (const pb::JobSpec& job : editor.get_jobs().jobs()) {
    if (job.is_recursive() && !job.is_discovered() && editor.is_stamped(job, *parent) &&
        needs_visit(context, job, entry.child, entry.type)) {
      run_visitor(context, editor, job.id(),
                  [&](JobVisitor& visitor) { visitor.visit_added_child(entry.child, entry.type); });
    }
  }
  editor.flush();
}

void preserve_directory_stamps(CommandContext& context, const InodeDeleted& deleted) {
  const pb::Inode& inode = deleted.inode;
  if (!S_ISDIR(inode.mode())) return;
  PolicyEditor editor(context);
  for (const pb::JobSpec& job : editor.get_jobs().jobs()) {
    if (!job.is_discovered() && editor.is_stamped(job, inode)) {
      editor.preserve_stamp(job.id(), inode.id());
    }
  }
}

}  // namespace exnode::meta
