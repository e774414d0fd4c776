#include "meta/work/job_scanner.h"

#include "meta/work/job_discovery.h"

namespace exnode::meta {
namespace {

/// Scan steps in flight for one job, so that a scan is not limited by the log's latency.
constexpr int kMaxPendingScanSteps = 6;

int count_inodes(const pb::VisitRequest& request) {
  return request.files_size() + request.directories_size();
}

}  // namespace

JobScanner::JobScanner(LeaderContext& context) : context_(context) {
  for (pb::WorkQueue& queue : list_queues(*context.get_snapshot())) {
    if (queue.has_spec()) jobs_[queue.spec().id()].queue.Swap(&queue);
  }
}

void JobScanner::tick() {
  for (auto& [id, job] : jobs_) {
    if (job.pending_forward_count == 0) job.has_failed_call = false;
    advance(id);
  }
}

void JobScanner::handle_event(const std::any& event) {
  const auto& change = std::any_cast<const QueueChanged&>(event);
  if (!change.queue.has_spec()) return;
  const JobId id = change.queue.spec().id();
  if (change.is_erased) {
    jobs_.erase(id);
    return;
  }
  jobs_[id].queue = change.queue;
  advance(id);
}

JobScanner::Job* JobScanner::find_job(JobId id) {
  const auto entry = jobs_.find(id);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

void JobScanner::advance(JobId id) {
  Job& job = jobs_.at(id);
  const pb::WorkQueue& queue = job.queue;
  if (job.has_failed_call) return;
  if (queue.state() != pb::WorkQueue::STATE_ACTIVE) {
    if (!queue.is_purged() && job.pending_step_count == 0) propose_step(id, op::kPurgeJob);
    return;
  }
  if (!is_discovering(queue) || queue.spec().is_paused()) return;
  while (get_length(queue.scans()) > 0 && job.pending_step_count < kMaxPendingScanSteps) {
    propose_step(id, op::kScanDirectories);
  }
  if (get_length(queue.forwards()) > 0 && job.pending_forward_count == 0) send_forwards(id);
}

void JobScanner::propose_step(JobId id,
                              const op::Operation<pb::JobReference, pb::Empty>& operation) {
  pb::JobReference request;
  request.set_job(id);
  ++jobs_.at(id).pending_step_count;
  context_.propose(operation, request, pb::PRIORITY_MIGRATION, [this, id](Result<pb::Empty> reply) {
    Job* job = find_job(id);
    if (job == nullptr) return;
    --job->pending_step_count;
    job->has_failed_call |= !reply;
    advance(id);
  });
}

void JobScanner::send_forwards(JobId id) {
  const auto snapshot = context_.get_snapshot();
  const auto queue = find_queue(*snapshot, make_job_queue_id(id));
  if (!queue) return;
  std::map<ShardId, pb::VisitRequest> requests;
  uint64_t head = queue->forwards().head();
  const uint64_t end = std::min(queue->forwards().tail(), head + op::kMaxInodesPerCommand);
  for (; head < end; ++head) {
    const auto forward =
        snapshot->load<pb::VisitRequest>(make_work_key(WorkTable::kForwards, {id, head})).value();
    pb::VisitRequest& request = requests[forward.shard()];
    if (count_inodes(request) + count_inodes(forward) > op::kMaxInodesPerCommand) break;
    request.MergeFrom(forward);
  }
  jobs_.at(id).pending_forward_count = static_cast<int>(requests.size());
  for (const auto& [shard, request] : requests) {
    context_.call_shard(
        op::kVisitInodes, shard, request,
        [this, id, head](Result<pb::Empty> reply) { finish_forward(id, head, reply.has_value()); });
  }
}

void JobScanner::finish_forward(JobId id, uint64_t head, bool is_delivered) {
  Job* job = find_job(id);
  if (job == nullptr) return;
  job->has_failed_call |= !is_delivered;
  if (--job->pending_forward_count > 0 || job->has_failed_call) return;
  pb::TrimForwardsRequest request;
  request.set_job(id);
  request.set_head(head);
  job->pending_forward_count = 1;
  context_.propose(op::kTrimForwards, request, pb::PRIORITY_MIGRATION,
                   [this, id](Result<pb::Empty> reply) {
                     Job* trimmed_job = find_job(id);
                     if (trimmed_job == nullptr) return;
                     trimmed_job->pending_forward_count = 0;
                     trimmed_job->has_failed_call |= !reply;
                     advance(id);
                   });
}

}  // namespace exnode::meta
