#include "meta/work/jobs/job_scanner.h"

#include <thread>

#include "meta/namespace/file_summaries.h"
#include "meta/namespace/inode_reader.h"
#include "meta/work/jobs/job_discovery.h"

namespace exnode::meta {
namespace {

/// Scan steps in flight for the jobs of one owner, so that a scan is not limited by the log's
/// latency.
constexpr int kMaxPendingScanSteps = 8;
/// The entries that the rounds of all jobs hold, at 8 bytes each.
constexpr size_t kMaxScannedEntryCount = 1 << 19;
/// A scan that is this many tasks, and a second of its job's bandwidth limit, ahead of the copies
/// takes only kLimitedStepsPerTick.
constexpr uint64_t kMinLeadTaskCount = 8192;
constexpr int kLimitedStepsPerTick = 1;
/// A request's thread that shares the core waits for at most this many files, about 0.1 ms.
constexpr int kFilesPerYield = 64;

bool is_ahead_of_limit(const pb::WorkQueue& queue) {
  const uint64_t limit = queue.spec().bandwidth_limit();
  return limit != 0 && queue.task_count() >= kMinLeadTaskCount && queue.task_bytes() >= limit;
}

int count_inodes(const pb::VisitRequest& request) {
  return request.files_size() + request.directories_size();
}

void add_file_summaries(const LeaderContext& context, pb::VisitRequest& request) {
  FileSummaryWriter summaries(context.get_applied_index());
  const auto store = context.get_snapshot();
  InodeReader inodes(*store);
  for (int index = 0; index < request.files_size(); ++index) {
    if (get_shard(request.files(index)) != context.get_shard_id()) continue;
    if (const pb::Inode* file = inodes.find_inode(request.files(index))) summaries.add_file(*file);
    if (index % kFilesPerYield == 0) std::this_thread::yield();
  }
  request.set_file_summaries(summaries.serialize_summaries());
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
    propose_visits(id, kLimitedStepsPerTick);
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
    job.round.reset();
    pb::JobReference request;
    request.set_job(id);
    if (!queue.is_purged() && !queue.is_retained() && job.pending_step_count == 0)
      propose_step(id, op::kPurgeJob, request);
    return;
  }
  if (!is_discovering(queue) || queue.spec().is_paused()) {
    job.round.reset();  // Its inodes may leave the tree before the job resumes.
    return;
  }
  advance_scan(id);
  if (get_length(queue.forwards()) > 0 && job.pending_forward_count == 0) send_forwards(id);
}

void JobScanner::advance_scan(JobId id) {
  Job& job = jobs_.at(id);
  const auto round_count = !job.round ? 1 : std::ranges::count_if(jobs_, [&](const auto& entry) {
    return entry.second.round && entry.second.queue.spec().user() == job.queue.spec().user();
  });

  if (!is_ahead_of_limit(job.queue))
    propose_visits(id, std::max<ptrdiff_t>(kMaxPendingScanSteps / round_count, 1));
  if (job.pending_step_count > 0) return;
  if (job.round && job.round->has_ended_level()) {
    job.round->descend(*context_.get_snapshot());
    advance_scan(id);
  } else if (job.round && !job.round->is_reading()) {
    if (job.round->has_visits()) return;
    while (const auto finish = job.round->take_finish())
      propose_step(id, op::kFinishScans, *finish);
    job.round.reset();
  } else if (get_length(job.queue.scans()) > 0) {
    read_round(id);
  }
}

void JobScanner::propose_visits(JobId id, ptrdiff_t max_step_count) {
  Job& job = jobs_.at(id);
  while (job.round && !job.round->is_reading() && job.pending_step_count < max_step_count) {
    auto visit = job.round->take_visit();
    if (!visit) break;
    add_file_summaries(context_, *visit);
    propose_step(id, op::kVisitInodes, *visit);
  }
}

void JobScanner::read_round(JobId id) {
  Job& job = jobs_.at(id);
  const auto snapshot = context_.get_snapshot();
  if (!job.round) {
    const auto queue = find_queue(*snapshot, make_job_queue_id(id));
    if (!queue || get_length(queue->scans()) == 0) return;
    job.round.emplace(*queue, kMaxScannedEntryCount / jobs_.size());
  }
  job.round->read_entries(*snapshot);
  ++job.pending_step_count;
  context_.post([this, id] { finish_step(id, /*has_succeeded=*/true); });
}

template <typename Request>
void JobScanner::propose_step(JobId id, const op::Operation<Request, pb::Empty>& operation,
                              const Request& request) {
  ++jobs_.at(id).pending_step_count;
  context_.propose(
      operation, request, pb::PRIORITY_MIGRATION,
      [this, id](const Result<pb::Empty>& reply) { finish_step(id, reply.has_value()); });
}

void JobScanner::finish_step(JobId id, bool has_succeeded) {
  Job* job = find_job(id);
  if (job == nullptr) return;
  --job->pending_step_count;
  if (!has_succeeded) {
    job->has_failed_call = true;
    job->round.reset();  // The next round repeats its visits.
  }
  advance(id);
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
    // One forward can exceed this limit, but not that of the visit which stored it.
    if (count_inodes(request) > 0 &&
        count_inodes(request) + count_inodes(forward) > op::kMaxInodesPerCommand) {
      break;
    }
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
