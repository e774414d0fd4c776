#include "meta/work/job_run.h"

#include "meta/work/job_table.h"

namespace exnode::meta {

JobRun::JobRun(LeaderContext& context, pb::JobSpec spec, std::vector<InodeId> roots)
    : context_(context), spec_(std::move(spec)) {
  const uint32_t shard_count = context.get_cluster()->get_shard_count();
  for (const InodeId root : roots) {
    // A root on a shard that does not exist is skipped like a deleted one.
    if (get_shard(root) < shard_count) parts_[get_shard(root)].unsent_roots.push_back(root);
  }
  add_parts();
}

void JobRun::add_parts() {
  if (!spec_.is_recursive()) return;
  const uint32_t shard_count = context_.get_cluster()->get_shard_count();
  for (ShardId shard = 0; shard < shard_count; ++shard) parts_.try_emplace(shard);
}

void JobRun::announce_change() {
  for (auto& [shard, part] : parts_) part.is_table_stale = true;
  advance();
}

void JobRun::announce_end() {
  if (phase_ >= Phase::kRetire) return;
  start_phase(Phase::kRetire);
  announce_change();
}

void JobRun::advance(bool is_tick) {
  if (is_tick && phase_ == Phase::kWave) add_parts();
  while (phase_ != Phase::kFinished) {
    bool is_done = true;
    for (auto& [shard, part] : parts_) {
      if (!part.queue.failure().empty() && phase_ != Phase::kRetire) {
        return propose_end(pb::Job::STATE_FAILED, part.queue.failure());
      }
      advance_part(shard, part, is_tick);
      is_done &= part.is_done;
    }
    if (!is_done) return;
    if (phase_ == Phase::kDrain) return propose_end(pb::Job::STATE_SUCCEEDED, {});
    finish_phase();
  }
}

void JobRun::advance_part(ShardId shard, Part& part, bool is_tick) {
  if (is_tick) part.has_failed_call = false;
  if (part.is_call_pending || part.has_failed_call) return;
  if (part.is_table_stale) return send_table(shard, part);
  if (phase_ == Phase::kVisitRoots && !part.unsent_roots.empty()) return send_roots(shard, part);
  if (phase_ != Phase::kWave && phase_ != Phase::kDrain) {
    part.is_done = true;
    return;
  }
  if (part.is_done && !is_tick) return;
  if (part.wait_condition) return wait_for_part(shard, part);
  query_part(shard);
}

void JobRun::start_phase(Phase phase) {
  phase_ = phase;
  ++round_;
  for (auto& [shard, part] : parts_) {
    part.is_done = false;
    part.wait_condition.reset();
    part.awaited_transactions.reset();
    part.awaited_forward_position.reset();
  }
}

void JobRun::finish_phase() {
  switch (phase_) {
    case Phase::kAnnounce:
      return start_phase(Phase::kVisitRoots);
    case Phase::kVisitRoots:
      return start_phase(spec_.is_recursive() && !spec_.is_discovered() ? Phase::kWave
                                                                        : Phase::kDrain);
    case Phase::kWave:
      return finish_wave();
    default:
      return start_phase(Phase::kFinished);
  }
}

void JobRun::finish_wave() {
  uint64_t count = 0;
  for (const auto& [shard, part] : parts_) count += part.discovery_count;
  if (!discovery_counts_.empty() && discovery_counts_.back() != count) discovery_counts_.clear();
  discovery_counts_.push_back(count);
  // The first and fourth counts enclose two waves: one that ends the pending transactions, and one
  // that delivers the forwards that those caused on any shard.
  if (discovery_counts_.size() < 4) return start_phase(Phase::kWave);
  start_phase(Phase::kDrain);
  pb::JobReference request;
  request.set_job(spec_.id());
  // A proposal fails only when leadership is lost, and the next leader repeats the waves.
  context_.propose(op::kMarkJobDiscovered, request, pb::PRIORITY_FOREGROUND,
                   [](const Result<pb::Empty>&) {});
}

template <typename Request, typename Reply, typename Handler>
void JobRun::call_part(const op::Operation<Request, Reply>& operation, ShardId shard,
                       const Request& request, Handler handler) {
  parts_.at(shard).is_call_pending = true;
  context_.call_shard(
      operation, shard, request, [run = shared_from_this(), shard, handler](Result<Reply> reply) {
        Part& part = run->parts_.at(shard);
        part.is_call_pending = false;
        if (reply) {
          handler(part, *reply);
        } else {
          part.has_failed_call = true;
          part.is_table_stale = true;
          part.delay_reason = fmt::format("shard {} is unavailable: {}", shard, reply.error());
        }
        run->advance();
      });
}

void JobRun::send_table(ShardId shard, Part& part) {
  part.is_table_stale = false;
  call_part(op::kSetShardJobs, shard, load_job_table(*context_.get_snapshot()),
            [](Part& answered_part, const pb::Empty&) { answered_part.delay_reason.clear(); });
}

void JobRun::send_roots(ShardId shard, const Part& part) {
  const auto count = std::min<ptrdiff_t>(std::ssize(part.unsent_roots), op::kMaxInodesPerCommand);
  pb::VisitRequest request;
  request.set_job(spec_.id());
  request.mutable_roots()->Add(part.unsent_roots.begin(), part.unsent_roots.begin() + count);
  call_part(op::kVisitInodes, shard, request, [count](Part& answered_part, const pb::Empty&) {
    auto& roots = answered_part.unsent_roots;
    roots.erase(roots.begin(), roots.begin() + count);
  });
}

void JobRun::wait_for_part(ShardId shard, Part& part) {
  pb::WaitForJobRequest request;
  request.set_job(spec_.id());
  request.set_condition(*std::exchange(part.wait_condition, std::nullopt));
  request.set_busy_shard_count(std::ranges::count_if(
      parts_, [](const auto& entry) { return entry.second.queue.task_count() > 0; }));
  call_part(op::kWaitForJob, shard, request,
            [](Part& answered_part, const pb::WaitForJobReply& reply) {
              answered_part.delay_reason = reply.delay_reason();
            });
}

void JobRun::query_part(ShardId shard) {
  pb::JobReference request;
  request.set_job(spec_.id());
  call_part(op::kGetJobProgress, shard, request,
            [this, round = round_](Part& part, const pb::JobProgress& progress) {
              part.queue = progress.queue();
              if (part.queue.task_count() == 0) part.delay_reason.clear();
              if (round != round_ || part.is_done) return;
              if (phase_ == Phase::kWave) return check_wave(part, progress);
              part.is_done = part.queue.task_count() == 0;
              if (!part.is_done) part.wait_condition = pb::WaitForJobRequest::CONDITION_DRAINED;
            });
}

void JobRun::check_wave(Part& part, const pb::JobProgress& progress) {
  const auto& pending = progress.pending_transactions();
  if (!part.awaited_transactions) part.awaited_transactions.emplace(pending.begin(), pending.end());
  std::erase_if(*part.awaited_transactions,
                [&](uint64_t id) { return std::ranges::count(pending, id) == 0; });
  if (!part.awaited_transactions->empty()) {
    part.wait_condition = pb::WaitForJobRequest::CONDITION_NEXT_TICK;
    return;
  }
  const pb::FifoRange& forwards = part.queue.forwards();
  if (!part.awaited_forward_position) part.awaited_forward_position = forwards.tail();
  part.is_done =
      part.queue.spec().is_discovered() ||
      (forwards.head() >= *part.awaited_forward_position && get_length(part.queue.scans()) == 0);
  part.discovery_count = part.queue.discovery_count();
  if (!part.is_done) part.wait_condition = pb::WaitForJobRequest::CONDITION_SCANNED;
}

void JobRun::fill_progress(pb::Job& job) const {
  uint64_t task_count = 0;
  pb::Job sum;
  for (const auto& [shard, part] : parts_) {
    task_count += part.queue.task_count();
    sum.set_found_files(sum.found_files() + part.queue.found_files());
    sum.set_found_bytes(sum.found_bytes() + part.queue.found_bytes());
    sum.set_swapped_bytes(sum.swapped_bytes() + part.queue.swapped_bytes());
    sum.set_skipped_files(sum.skipped_files() + part.queue.skipped_files());
    if (sum.reason().empty() && !has_ended(job)) sum.set_reason(part.delay_reason);
  }
  sum.set_finished_files(sum.found_files() - task_count);
  job.MergeFrom(sum);
}

void JobRun::propose_end(pb::Job::State state, const std::string& reason) {
  if (std::exchange(is_end_proposed_, true)) return;
  pb::Job result;
  result.set_id(spec_.id());
  result.set_state(state);
  result.set_reason(reason);
  fill_progress(result);
  context_.propose(op::kEndJob, result, pb::PRIORITY_FOREGROUND,
                   [run = shared_from_this()](const Result<pb::Empty>& reply) {
                     run->is_end_proposed_ = reply.has_value();
                   });
}

}  // namespace exnode::meta
