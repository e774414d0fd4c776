#include "meta/work/jobs/job_run.h"

#include <fmt/ranges.h>

#include "exnode/wait_profile.h"
#include "meta/work/jobs/job_table.h"

namespace exnode::meta {
namespace {

/// A job is sealed after this many waves in which directories entered its tree, or after
/// kMaxOpenWaves of any kind.
constexpr int kMaxLateOpenWaves = 4;
constexpr int kMaxOpenWaves = 32;
/// A sealed job follows new directories for this many waves, each of which descends about a level.
constexpr int kMaxLateSealedWaves = 32;
/// For a paused job, and for a shard that has done its part.
constexpr Duration kMaxIdlePollInterval = 60s;

}  // namespace

JobRun::JobRun(LeaderContext& context, JobTableSender& tables, pb::JobSpec spec,
               std::vector<InodeId> roots)
    : context_(context), tables_(tables), spec_(std::move(spec)) {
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
  change_time_ = context_.get_time();
  for (auto& [shard, part] : parts_) {
    if (std::exchange(part.is_table_stale, true) || !part.is_call_pending) continue;
    // A pause must not wait for the end of a long poll. send_table confirms the delivery later.
    tables_.send_table(shard, [](const Result<pb::Empty>&) {});
  }
  advance();
}

void JobRun::finalize_job() {
  if (phase_ < Phase::kFinalize) start_phase(Phase::kFinalize);
  announce_change();
}

void JobRun::announce_end() {
  if (phase_ >= Phase::kRetire) return;
  start_phase(Phase::kRetire);
  announce_change();
}

void JobRun::advance(bool is_tick) {
  if (phase_ == Phase::kWave) add_parts();  // No wave may end without a new shard.
  while (phase_ != Phase::kFinished && !is_change_pending_) {
    bool is_done = true;
    for (auto& [shard, part] : parts_) {
      if (!part.queue.failure().empty() && phase_ < Phase::kFinalize) {
        return propose_end(pb::Job::STATE_FAILED, part.queue.failure());
      }
      if (part.has_rolled_back && phase_ < Phase::kFinalize) {
        return propose_end(pb::Job::STATE_FAILED, describe_rollback(shard));
      }
      advance_part(shard, part, is_tick);
      is_done &= part.is_done;
    }
    if (!is_done) return;
    if (phase_ == Phase::kDrain) return propose_outcome();
    if (phase_ == Phase::kFinalize) return propose_finalization();
    finish_phase();
  }
}

void JobRun::advance_part(ShardId shard, Part& part, bool is_tick) {
  if (is_tick) part.has_failed_call = false;
  if (part.is_call_pending || part.has_failed_call) return;
  if (part.is_table_stale) return send_table(shard, part);
  if (phase_ == Phase::kVisitRoots && !part.unsent_roots.empty()) return send_roots(shard, part);
  if (phase_ < Phase::kWave || phase_ > Phase::kFinalize) part.is_done = true;
  // A part that waits for the others keeps its counters current.
  if (part.is_done && (!is_tick || phase_ >= Phase::kFinalize)) return;
  if ((part.is_done || part.wait_condition) && !is_poll_due(part)) return;
  if (part.wait_condition) return wait_for_part(shard, part);
  query_part(shard);
}

bool JobRun::is_poll_due(const Part& part) const {
  const bool is_idle = part.is_done || (part.queue.spec().is_paused() && phase_ < Phase::kFinalize);
  const Duration max_interval = is_idle ? kMaxIdlePollInterval : max_wait_interval_;
  return context_.get_time() >=
         part.query_time + std::min(part.query_time - change_time_, max_interval);
}

void JobRun::start_phase(Phase phase) {
  phase_ = phase;
  change_time_ = context_.get_time();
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

template <typename Request>
void JobRun::propose_change(const op::Operation<Request, pb::Empty>& operation,
                            const Request& request) {
  is_change_pending_ = true;
  context_.propose(operation, request, pb::PRIORITY_FOREGROUND,
                   [run = shared_from_this()](const Result<pb::Empty>& reply) {
                     run->is_change_pending_ = false;
                     if (reply && run->phase_ == Phase::kWave) {
                       run->stage_ = static_cast<pb::JobSpec::Stage>(run->stage_ + 1);
                       run->wave_count_ = run->late_wave_count_ = 0;
                     }
                     run->announce_change();
                   });
}

void JobRun::finish_wave() {
  uint64_t count = 0;
  bool has_pending_scans = false;
  for (const auto& [shard, part] : parts_) {
    count += part.discovery_count.value_or(0);
    has_pending_scans |= !part.discovery_count;
  }
  if (!discovery_counts_.empty() && discovery_counts_.back() != count) discovery_counts_.clear();
  discovery_counts_.push_back(count);
  if (has_pending_scans) discovery_counts_.clear();
  // The first and fourth counts enclose two waves: one that ends the pending transactions, and one
  // that delivers the forwards that those caused on any shard.
  if (discovery_counts_.size() == 4) {
    start_phase(Phase::kDrain);
    pb::JobReference request;
    request.set_job(spec_.id());
    return propose_change(op::kMarkJobDiscovered, request);
  }
  start_phase(Phase::kWave);
  if (!is_stage_over() || get_format_version(*context_.get_snapshot()) < 2) return;
  pb::SetJobStageRequest request;
  request.set_job(spec_.id());
  request.set_stage(static_cast<pb::JobSpec::Stage>(stage_ + 1));
  propose_change(op::kSetJobStage, request);
}

bool JobRun::is_stage_over() {
  uint64_t late_count = 0;
  for (const auto& [shard, part] : parts_) late_count += part.queue.late_directory_count();
  ++wave_count_;
  if (std::exchange(late_directory_count_, late_count) != late_count) ++late_wave_count_;
  if (discovery_counts_.size() > 1) return false;  // Discovery may be about to end.
  switch (stage_) {
    case pb::JobSpec::STAGE_OPEN:
      return late_wave_count_ >= kMaxLateOpenWaves || wave_count_ >= kMaxOpenWaves;
    case pb::JobSpec::STAGE_LOGGING:
      // After one wave every shard logs. The second ends the renames whose removal was not logged.
      return wave_count_ >= 2;
    case pb::JobSpec::STAGE_SEALED:
      return late_wave_count_ >= kMaxLateSealedWaves;
    default:
      return false;
  }
}

template <typename Reply, typename Handler>
auto JobRun::start_part_call(ShardId shard, Handler handler) {
  parts_.at(shard).is_call_pending = true;
  return [run = shared_from_this(), shard, handler](const Result<Reply>& reply) {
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
  };
}

template <typename Request, typename Reply, typename Handler>
void JobRun::call_part(const op::Operation<Request, Reply>& operation, ShardId shard,
                       const Request& request, Handler handler) {
  context_.call_shard(operation, shard, request, start_part_call<Reply>(shard, handler));
}

void JobRun::send_table(ShardId shard, Part& part) {
  part.is_table_stale = false;
  tables_.send_table(shard,
                     start_part_call<pb::Empty>(shard, [](Part& answered_part, const pb::Empty&) {
                       answered_part.delay_reason.clear();
                     }));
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
  if (part.awaited_forward_position) {
    request.set_forward_position(*part.awaited_forward_position);
    request.set_scan_position(part.awaited_scan_position);
  }
  request.set_busy_shard_count(std::ranges::count_if(
      parts_, [](const auto& entry) { return entry.second.queue.task_count() > 0; }));
  call_part(op::kWaitForJob, shard, request,
            [](Part& answered_part, const pb::WaitForJobReply& reply) {
              answered_part.delay_reason = reply.delay_reason();
              answered_part.bottleneck = reply.bottleneck();
            });
}

void JobRun::query_part(ShardId shard) {
  pb::JobReference request;
  request.set_job(spec_.id());
  call_part(op::kGetJobProgress, shard, request,
            [this, round = round_](Part& part, const pb::JobProgress& progress) {
              // A restored shard can answer before a depot has reported its rollback.
              part.has_rolled_back |= progress.queue().found_files() < part.queue.found_files();
              part.query_time = context_.get_time();
              if (part.queue.SerializeAsString() != progress.queue().SerializeAsString())
                change_time_ = part.query_time;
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
  const pb::FifoRange& scans = part.queue.scans();
  if (!part.awaited_forward_position) {
    part.awaited_forward_position = forwards.tail();
    part.awaited_scan_position = scans.tail();
  }
  part.is_done =
      part.queue.spec().is_discovered() || (forwards.head() >= *part.awaited_forward_position &&
                                            scans.head() >= part.awaited_scan_position);
  part.discovery_count.reset();
  if (get_length(scans) == 0) part.discovery_count = part.queue.discovery_count();
  if (!part.is_done) part.wait_condition = pb::WaitForJobRequest::CONDITION_SCANNED;
}

bool JobRun::has_counters() const {
  return phase_ > Phase::kFinalize || std::ranges::all_of(parts_, [](const auto& entry) {
           return entry.second.queue.has_spec();
         });
}

void JobRun::fill_progress(pb::Job& job) const {
  uint64_t unfinished_count = 0;
  pb::Job sum;
  for (const auto& [shard, part] : parts_) {
    const pb::WorkQueue& queue = part.queue;
    unfinished_count += queue.task_count() + queue.dropped_files() + queue.deleted_files() +
                        queue.unreadable_files();
    sum.set_unreadable_files(sum.unreadable_files() + queue.unreadable_files());
    for (const InodeId inode : queue.unreadable_inodes()) list_unreadable_inode(sum, inode);
    const uint64_t uncopied_bytes =
        queue.found_bytes() - std::min(queue.found_bytes(), queue.swapped_bytes());
    sum.set_remaining_bytes(sum.remaining_bytes() + std::min(uncopied_bytes, queue.task_bytes()));
    sum.set_deleted_files(sum.deleted_files() + queue.deleted_files());
    sum.set_found_files(sum.found_files() + queue.found_files());
    sum.set_found_bytes(sum.found_bytes() + queue.found_bytes());
    sum.set_swapped_bytes(sum.swapped_bytes() + queue.swapped_bytes());
    sum.set_skipped_files(sum.skipped_files() + queue.skipped_files());
    if (sum.reason().empty() && !has_ended(job)) sum.set_reason(part.delay_reason);
  }
  sum.set_finished_files(sum.found_files() - unfinished_count);
  if (sum.unreadable_files() != 0) job.clear_unreadable_inodes();  // MergeFrom appends.
  job.MergeFrom(sum);
}

void JobRun::fill_bottleneck(pb::Job& job) const {
  if (job.state() != pb::Job::STATE_RUNNING) return;
  WaitProfile profile;
  for (const auto& [shard, part] : parts_) {
    if (part.queue.task_count() + get_length(part.queue.scans()) > 0)
      profile.add_wait(part.bottleneck);
  }
  if (auto bottleneck = profile.find_bottleneck()) *job.mutable_bottleneck() = *bottleneck;
}

void JobRun::propose_outcome() {
  pb::Job job;
  fill_progress(job);
  if (job.unreadable_files() == 0) return propose_end(pb::Job::STATE_SUCCEEDED, {});
  const bool is_list_complete =
      std::cmp_equal(job.unreadable_files(), job.unreadable_inodes_size());
  propose_end(pb::Job::STATE_FAILED,
              fmt::format("{} files are unreadable and were not migrated: inode {}{}",
                          job.unreadable_files(), fmt::join(job.unreadable_inodes(), ", "),
                          is_list_complete ? "" : " and others, which `exnode fsck` lists"));
}

void JobRun::propose_finalization() {
  if (std::exchange(is_finalization_proposed_, true)) return;
  pb::Job result;
  result.set_id(spec_.id());
  fill_progress(result);
  context_.propose(op::kFinalizeJob, result, pb::PRIORITY_FOREGROUND,
                   [run = shared_from_this()](const Result<pb::Empty>& reply) {
                     run->is_finalization_proposed_ = reply.has_value();
                   });
}

void JobRun::propose_end(pb::Job::State state, const std::string& reason) {
  if (phase_ >= Phase::kFinalize || std::exchange(is_end_proposed_, true)) return;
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
