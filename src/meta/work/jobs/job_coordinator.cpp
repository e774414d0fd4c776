#include "meta/work/jobs/job_coordinator.h"

#include "meta/work/jobs/job_discovery.h"
#include "meta/work/jobs/job_table.h"
#include "meta/work/jobs/policy_editor.h"

namespace exnode::meta {
namespace {

constexpr Duration kMaxWait = 1s;
constexpr size_t kMaxWaiterCount = 4096;
/// With more jobs than this, those without progress poll less often, which bounds the total rate.
constexpr ptrdiff_t kMaxPromptJobCount = 16;
constexpr Duration kWaitIntervalPerJob = 20ms;

}  // namespace

JobCoordinator::JobCoordinator(LeaderContext& context)
    : context_(context), counter_deadline_(context.get_time() + kMaxWait) {}

bool JobCoordinator::should_defer_call() const {
  return context_.get_shard_id() == kRootShard && !has_counters_ &&
         deferred_calls_.size() < kMaxWaiterCount;
}

void JobCoordinator::tick() {
  report_lost_job();
  if (context_.get_shard_id() != kRootShard) return reconcile_shard_jobs();
  if (!std::exchange(has_resumed_, true)) resume_jobs();
  end_lost_jobs();
  const Duration max_wait_interval =
      std::max<ptrdiff_t>(std::ssize(runs_) - kMaxPromptJobCount, 0) * kWaitIntervalPerJob;
  for (const auto& [id, run] : runs_) {
    run->set_max_wait_interval(max_wait_interval);
    run->advance(/*is_tick=*/true);
  }
  std::erase_if(runs_, [](const auto& entry) { return entry.second->is_finished(); });
  answer_waiters(0);
  has_counters_ =
      has_counters_ || context_.get_time() >= counter_deadline_ ||
      std::ranges::all_of(runs_, [](const auto& entry) { return entry.second->has_counters(); });
  if (!has_counters_) return;
  for (auto& call : std::exchange(deferred_calls_, {})) call();
}

void JobCoordinator::handle_event(const std::any& event) {
  const auto snapshot = context_.get_snapshot();
  update_run(std::any_cast<const JobChanged&>(event).job, *snapshot, load_job_table(*snapshot));
}

void JobCoordinator::resume_jobs() {
  const auto snapshot = context_.get_snapshot();
  const pb::JobTable table = load_job_table(*snapshot);
  for (const pb::JobSpec& spec : table.jobs()) update_run(spec.id(), *snapshot, table);
  for (const pb::JobSpec& spec : table.ended_jobs()) update_run(spec.id(), *snapshot, table);
  if (table.last_job() == 0) return;
  // The previous leader may have ended a job without telling its shards.
  pb::JobSpec all_shards;
  all_shards.set_is_recursive(true);
  runs_[0] = std::make_shared<JobRun>(context_, tables_, all_shards, std::vector<InodeId>());
  runs_[0]->announce_end();
}

void JobCoordinator::end_lost_jobs() {
  if (is_skipping_jobs_ || !may_have_lost_jobs(*context_.get_snapshot())) return;
  is_skipping_jobs_ = true;
  context_.propose(op::kSkipLostJobs, {}, pb::PRIORITY_FOREGROUND,
                   [this](const Result<pb::Empty>& reply) {
                     is_skipping_jobs_ = false;
                     if (reply) resume_jobs();
                   });
}

void JobCoordinator::reconcile_shard_jobs() {
  if (is_reconciling_ ||
      !needs_job_reconciliation(*context_.get_snapshot(), context_.get_shard_id())) {
    return;
  }
  is_reconciling_ = true;
  context_.call_shard(
      op::kGetJobTable, kRootShard, pb::Empty(), [this](const Result<pb::JobTable>& table) {
        is_reconciling_ = table.has_value();
        if (!table) return;
        context_.propose(op::kReconcileJobs, *table, pb::PRIORITY_FOREGROUND,
                         [this](const Result<pb::Empty>&) { is_reconciling_ = false; });
      });
}

void JobCoordinator::report_lost_job() {
  const pb::JobTable table = load_shard_jobs(*context_.get_snapshot());
  if (table.last_lost_job() == 0 || table.version() == reported_table_version_) return;
  reported_table_version_ = table.version();
  pb::JobReference request;
  request.set_job(table.last_lost_job());
  context_.call_shard(op::kRaiseLastJob, kRootShard, request,
                      [this](const Result<pb::Empty>& reply) {
                        if (!reply) reported_table_version_ = 0;
                      });
}

void JobCoordinator::update_run(JobId id, const Reader& snapshot, const pb::JobTable& table) {
  const auto spec = std::ranges::find(table.jobs(), id, &pb::JobSpec::id);
  const auto run = runs_.find(id);
  if (spec == table.jobs().end()) {
    answer_waiters(id);
    const auto ended_spec = std::ranges::find(table.ended_jobs(), id, &pb::JobSpec::id);
    if (ended_spec != table.ended_jobs().end()) {
      if (run == runs_.end()) {
        runs_[id] =
            std::make_shared<JobRun>(context_, tables_, *ended_spec, std::vector<InodeId>());
      }
      return runs_[id]->finalize_job();
    }
    if (run == runs_.end()) return resume_jobs();
    run->second->propose_end(pb::Job::STATE_CANCELLED, {});
    return run->second->announce_end();
  }
  if (run != runs_.end()) return run->second->announce_change();
  const pb::StoredJob stored = load_job(snapshot, Caller(), id).value();
  std::vector<InodeId> roots(stored.roots().begin(), stored.roots().end());
  runs_[id] = std::make_shared<JobRun>(context_, tables_, *spec, std::move(roots));
  runs_[id]->advance();
}

Result<pb::Job> JobCoordinator::describe_job(const Caller& caller, uint64_t id) const {
  pb::Job job = TRY(load_job(*context_.get_snapshot(), caller, id)).job();
  const auto run = runs_.find(static_cast<JobId>(id));
  // Under format version 1, the counters of a cancelled job follow in a later command.
  const bool has_final_counters = has_ended(job) && !job.is_settling() && job.found_files() != 0;
  if (run != runs_.end() && !has_final_counters) run->second->fill_progress(job);
  if (run != runs_.end()) run->second->fill_bottleneck(job);
  return job;
}

void JobCoordinator::answer_waiters(JobId ended_job) {
  const TimePoint now = context_.get_time();
  waiters_.remove_if([&](Waiter& waiter) {
    if (waiter.job != ended_job && waiter.deadline > now) return false;
    waiter.callback(describe_job(Caller(), waiter.job));
    return true;
  });
}

void JobCoordinator::get_job(const Caller& caller, pb::GetJobRequest request,
                             ReplyCallback<pb::Job> callback) {
  if (should_defer_call()) {
    return deferred_calls_.push_back([=, this, callback = std::move(callback)]() mutable {
      get_job(caller, request, std::move(callback));
    });
  }
  Result<pb::Job> job = describe_job(caller, request.job());
  if (const auto run = runs_.find(static_cast<JobId>(request.job())); job && run != runs_.end())
    run->second->record_interest();
  if (!job || has_ended(*job) || request.wait_ms() == 0 || waiters_.size() >= kMaxWaiterCount) {
    return callback(std::move(job));
  }
  const Duration wait = std::min<Duration>(std::chrono::milliseconds(request.wait_ms()), kMaxWait);
  waiters_.push_back(
      {static_cast<JobId>(job->id()), context_.get_time() + wait, std::move(callback)});
}

void JobCoordinator::list_jobs(const Caller& caller, pb::Empty /*request*/,
                               ReplyCallback<pb::ListJobsReply> callback) {
  if (should_defer_call()) {
    return deferred_calls_.push_back([=, this, callback = std::move(callback)]() mutable {
      list_jobs(caller, {}, std::move(callback));
    });
  }
  const auto snapshot = context_.get_snapshot();
  const pb::JobTable table = load_job_table(*snapshot);
  std::vector<JobId> ids = list_ended_jobs(*snapshot, caller);
  for (const pb::JobSpec& spec : table.ended_jobs()) ids.push_back(spec.id());
  for (const pb::JobSpec& spec : table.jobs()) ids.push_back(spec.id());
  std::ranges::sort(ids);
  pb::ListJobsReply reply;
  for (const JobId id : ids) {
    if (auto job = describe_job(caller, id)) *reply.add_jobs() = std::move(*job);
  }
  callback(std::move(reply));
}

}  // namespace exnode::meta
