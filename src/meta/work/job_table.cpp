#include "meta/work/job_table.h"

#include <set>

namespace exnode::meta {
namespace {

Key make_job_key(uint64_t job) { return make_work_key(WorkTable::kJobs, {job}); }

void store_job_table(CommandContext& context, pb::JobTable& table, JobId changed_job) {
  table.set_version(context.index);
  context.store.store(make_work_key(WorkTable::kJobTable), table);
  context.events.emplace_back(JobChanged{changed_job});
}

auto find_spec(pb::JobTable& table, uint64_t job) {
  return std::ranges::find(*table.mutable_jobs(), job, &pb::JobSpec::id);
}

/// Moves an active job to the history, and erases the oldest job of a full history.
void retire_job(CommandContext& context, pb::JobTable& table, pb::StoredJob& stored) {
  const auto id = static_cast<JobId>(stored.job().id());
  stored.clear_roots();
  stored.mutable_job()->set_end_time_ns(context.time_ns);
  table.mutable_jobs()->erase(find_spec(table, id));
  auto& cancelled_jobs = *table.mutable_cancelled_jobs();
  if (stored.job().state() == pb::Job::STATE_CANCELLED) cancelled_jobs.Add(id);

  pb::JobHistory history = load_job_history(context.store);
  history.add_jobs(id);
  if (history.jobs_size() > kMaxEndedJobs) {
    const JobId oldest = history.jobs(0);
    context.store.erase(make_job_key(oldest));
    history.mutable_jobs()->erase(history.jobs().begin());
    if (!cancelled_jobs.empty() && cancelled_jobs[0] == oldest) {
      cancelled_jobs.erase(cancelled_jobs.begin());
    }
  }
  context.store.store(make_work_key(WorkTable::kJobHistory), history);
}

Status validate_request(const CommandContext& context, const pb::StartJobRequest& request) {
  constexpr size_t kMaxDescriptionSize = 8192;
  if (context.shard != kRootShard) {
    return make_error(ErrorCode::kInvalidArgument, "jobs start on shard 0, not {}", context.shard);
  }
  if (request.policy() == 0) return make_error(ErrorCode::kInvalidArgument, "policy ID is 0");
  if (request.roots().empty() || request.roots_size() > op::kMaxJobRoots) {
    return make_error(ErrorCode::kInvalidArgument, "a job takes 1 to {} paths, not {}",
                      op::kMaxJobRoots, request.roots_size());
  }
  if (request.description().size() > kMaxDescriptionSize) {
    return make_error(ErrorCode::kInvalidArgument, "job description has {} bytes, the limit is {}",
                      request.description().size(), kMaxDescriptionSize);
  }
  return {};
}

Status check_job_limits(const pb::JobTable& table, uint32_t user) {
  if (table.jobs_size() >= kMaxActiveJobs) {
    return make_error(ErrorCode::kBusy, "the limit of {} active jobs is reached", kMaxActiveJobs);
  }
  if (user != 0 &&
      std::ranges::count(table.jobs(), user, &pb::JobSpec::user) >= kMaxActiveJobsPerUser) {
    return make_error(ErrorCode::kBusy, "user {} has reached the limit of {} active jobs", user,
                      kMaxActiveJobsPerUser);
  }
  return {};
}

}  // namespace

pb::JobTable load_job_table(const Reader& store) {
  return store.load<pb::JobTable>(make_work_key(WorkTable::kJobTable)).value_or(pb::JobTable());
}

pb::JobHistory load_job_history(const Reader& store) {
  return store.load<pb::JobHistory>(make_work_key(WorkTable::kJobHistory))
      .value_or(pb::JobHistory());
}

Result<pb::StoredJob> load_job(const Reader& store, const Caller& caller, uint64_t job) {
  auto stored = store.load<pb::StoredJob>(make_job_key(job));
  if (!stored) return make_error(ErrorCode::kNotFound, "job {} does not exist", job);
  if (!caller.can_access(stored->job().user())) {
    return make_error(ErrorCode::kPermissionDenied,
                      "permission denied: job {} belongs to another user", job);
  }
  return std::move(*stored);
}

Result<pb::Job> start_job(CommandContext& context, const pb::StartJobRequest& request) {
  TRY(validate_request(context, request));
  pb::JobTable table = load_job_table(context.store);
  const uint32_t user = context.caller.user.value_or(0);
  TRY(check_job_limits(table, user));
  table.set_last_job(table.last_job() + 1);

  pb::JobSpec& spec = *table.add_jobs();
  spec.set_id(table.last_job());
  spec.set_policy(request.policy());
  spec.set_user(user);
  spec.set_is_recursive(request.is_recursive());
  spec.set_bandwidth_limit(request.bandwidth_limit());
  pb::StoredJob stored;
  for (const InodeId root : std::set<InodeId>(request.roots().begin(), request.roots().end())) {
    stored.add_roots(root);
    if (spec.shards().empty() || *spec.shards().rbegin() != get_shard(root)) {
      spec.add_shards(get_shard(root));
    }
  }

  pb::Job& job = *stored.mutable_job();
  job.set_id(spec.id());
  job.set_policy(spec.policy());
  job.set_user(user);
  job.set_description(request.description());
  job.set_start_time_ns(context.time_ns);
  job.set_bandwidth_limit(request.bandwidth_limit());
  context.store.store(make_job_key(spec.id()), stored);
  store_job_table(context, table, spec.id());
  return job;
}

Result<pb::Job> update_job(CommandContext& context, const pb::UpdateJobRequest& request) {
  pb::StoredJob stored = TRY(load_job(context.store, context.caller, request.job()));
  pb::Job& job = *stored.mutable_job();
  if (has_ended(job)) return make_error(ErrorCode::kConflict, "job {} has already ended", job.id());
  if (request.has_state()) job.set_state(request.state());
  if (has_ended(job) && job.state() != pb::Job::STATE_CANCELLED) {
    return make_error(ErrorCode::kInvalidArgument,
                      "job state must be running, paused or cancelled, not {}",
                      static_cast<int>(job.state()));
  }
  if (request.has_bandwidth_limit()) job.set_bandwidth_limit(request.bandwidth_limit());

  pb::JobTable table = load_job_table(context.store);
  const auto spec = find_spec(table, job.id());
  spec->set_is_paused(job.state() == pb::Job::STATE_PAUSED);
  spec->set_bandwidth_limit(job.bandwidth_limit());
  if (has_ended(job)) retire_job(context, table, stored);
  context.store.store(make_job_key(job.id()), stored);
  store_job_table(context, table, static_cast<JobId>(job.id()));
  return job;
}

Result<pb::Empty> mark_job_discovered(CommandContext& context, const pb::JobReference& request) {
  pb::JobTable table = load_job_table(context.store);
  if (const auto spec = find_spec(table, request.job()); spec != table.jobs().end()) {
    spec->set_is_discovered(true);
    store_job_table(context, table, request.job());
  }
  return pb::Empty();
}

Result<pb::Empty> end_job(CommandContext& context, const pb::Job& result) {
  pb::StoredJob stored = TRY(load_job(context.store, Caller(), result.id()));
  pb::Job& job = *stored.mutable_job();
  job.set_found_files(result.found_files());
  job.set_found_bytes(result.found_bytes());
  job.set_finished_files(result.finished_files());
  job.set_swapped_bytes(result.swapped_bytes());
  job.set_skipped_files(result.skipped_files());
  if (!has_ended(job)) {
    job.set_state(result.state());
    job.set_reason(result.reason());
    pb::JobTable table = load_job_table(context.store);
    retire_job(context, table, stored);
    store_job_table(context, table, static_cast<JobId>(job.id()));
  }
  context.store.store(make_job_key(job.id()), stored);
  return pb::Empty();
}

}  // namespace exnode::meta
