#include "meta/work/jobs/job_table.h"

#include <set>

#include "common/recovery_rank.h"
#include "meta/cluster/rule_table.h"
#include "meta/layout/lineage.h"

namespace exnode::meta {
namespace {

constexpr JobId kMinJobIdJump = JobId{1} << 20;
/// Makes two restores of one copy differ, before format version 3.
constexpr JobId kMaxRandomJobIdJump = JobId{1} << 23;
/// Leaves half of the IDs however many rollbacks there are.
constexpr JobId kMaxJobIdJumpTarget = JobId{1} << 30;
/// One job ID for every 4 s, and 212,992 for each mark of a rollback.
constexpr int kIndexToJobIdShift = 18;

/// From format version 3, accepting a rollback does not change the count.
uint64_t count_rollbacks(const Reader& store, const pb::Lineage& lineage) {
  if (!lineage.is_rolled_back()) return lineage.generation();
  return 1 + std::max(lineage.generation(),
                      get_format_version(store) >= 3 ? lineage.reported_generation() : 0);
}

/// Returns the last job ID after a jump. Job IDs order the choices of policy, so the jump derives
/// from the rollback count and the command's index, which both rise across restores (I1). It is
/// linear in both, so it does not matter in how many jumps they are reached.
JobId get_job_id_jump_target(const CommandContext& context, const pb::JobTable& table,
                             const pb::Lineage& lineage) {
  if (table.last_job() >= kMaxJobIdJumpTarget) return table.last_job();
  if (context.format_version < 3) {
    return table.last_job() + kMinJobIdJump + lineage.epoch().nonce() % kMaxRandomJobIdJump;
  }
  uint64_t step_count =
      std::min<uint64_t>(count_rollbacks(context.store, lineage) - table.rollback_count(),
                         kMaxJobIdJumpTarget / kMinJobIdJump);
  if (table.recovery_rank() != raft::get_recovery_rank(lineage.epoch().term())) ++step_count;
  const uint64_t jump =
      step_count * kMinJobIdJump + ((context.index - table.version()) >> kIndexToJobIdShift);
  return std::min<uint64_t>(table.last_job() + jump, kMaxJobIdJumpTarget);
}

void store_job_table(CommandContext& context, pb::JobTable& table, JobId changed_job) {
  table.set_version(context.index);
  context.store.store(make_work_key(WorkTable::kJobTable), table);
  context.events.emplace_back(JobChanged{changed_job});
}

using JobSpecs = google::protobuf::RepeatedPtrField<pb::JobSpec>;

pb::JobSpec* find_spec(JobSpecs& specs, uint64_t job) {
  const auto spec = std::ranges::find(specs, job, &pb::JobSpec::id);
  return spec == specs.end() ? nullptr : &*spec;
}

void erase_spec(JobSpecs& specs, uint64_t job) {
  specs.erase(std::ranges::find(specs, job, &pb::JobSpec::id));
}

/// Maintains the time that the job's rate excludes.
void record_pause(const CommandContext& context, pb::Job& job, bool is_paused) {
  if (context.format_version < 2 || is_paused == job.has_pause_time_ns()) return;
  if (is_paused) return job.set_pause_time_ns(context.time_ns);
  job.set_paused_ns(job.paused_ns() + std::max<int64_t>(0, context.time_ns - job.pause_time_ns()));
  job.clear_pause_time_ns();
}

/// Ends an active job. One that may have tasks stays in the table until it is finalized.
void retire_job(CommandContext& context, pb::JobTable& table, pb::StoredJob& stored) {
  pb::Job& job = *stored.mutable_job();
  stored.clear_roots();
  job.set_end_time_ns(context.time_ns);
  const bool has_failed = job.state() == pb::Job::STATE_FAILED;
  const bool is_paused =
      job.is_paused_by_administrator() || (context.format_version >= 3 && has_failed &&
                                           find_spec(*table.mutable_jobs(), job.id())->is_paused());
  record_pause(context, job, has_failed && is_paused);
  if (context.format_version >= 2 && job.state() != pb::Job::STATE_SUCCEEDED) {
    pb::JobSpec& spec = *table.add_ended_jobs() = *find_spec(*table.mutable_jobs(), job.id());
    spec.set_is_cancelled(job.state() == pb::Job::STATE_CANCELLED);
    spec.set_is_paused(is_paused);
    job.set_is_settling(true);
  } else {
    job.clear_is_paused_by_administrator();
    job.clear_administrator_limit();
    add_to_history(context, table, stored);
  }
  erase_spec(*table.mutable_jobs(), job.id());
}

/// Moves an ended job from the table to the history, once it is finalized and not held.
void archive_job(CommandContext& context, pb::JobTable& table, const pb::JobSpec& spec,
                 const pb::StoredJob& stored) {
  if (!spec.is_finalized() || is_held(spec)) return;
  erase_spec(*table.mutable_ended_jobs(), spec.id());
  add_to_history(context, table, stored);
}

void copy_counters(const pb::Job& source, pb::Job& job) {
  job.set_found_files(source.found_files());
  job.set_found_bytes(source.found_bytes());
  job.set_finished_files(source.finished_files());
  job.set_swapped_bytes(source.swapped_bytes());
  job.set_skipped_files(source.skipped_files());
}

/// Copies the counters that format version 1 lacks.
void copy_unfinished_files(const pb::Job& source, pb::Job& job) {
  job.set_deleted_files(source.deleted_files());
  job.set_unreadable_files(source.unreadable_files());
  *job.mutable_unreadable_inodes() = source.unreadable_inodes();
}

/// Refuses what only an administrator may change.
Status check_user_update(const pb::JobSpec& spec, const pb::Job& job,
                         const pb::UpdateJobRequest& request) {
  if (is_administrator_job(spec)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "permission denied: an administrator started job {}", job.id());
  }
  if (job.is_paused_by_administrator() && request.has_state() &&
      request.state() == pb::Job::STATE_RUNNING) {
    return make_error(ErrorCode::kPermissionDenied,
                      "permission denied: an administrator paused job {}", job.id());
  }
  if (job.administrator_limit() != 0 && request.has_bandwidth_limit() &&
      (request.bandwidth_limit() == 0 || request.bandwidth_limit() > job.administrator_limit())) {
    return make_error(ErrorCode::kPermissionDenied,
                      "permission denied: an administrator limited job {} to {} bytes a second",
                      job.id(), job.administrator_limit());
  }
  return {};
}

/// Records an administrator's `request` on another user's job. A cancellation lifts the hold.
void update_hold(const pb::JobTable& table, const pb::UpdateJobRequest& request, pb::JobSpec& spec,
                 pb::Job& job) {
  if (request.has_state())
    job.set_is_paused_by_administrator(request.state() == pb::Job::STATE_PAUSED);
  if (request.has_bandwidth_limit()) job.set_administrator_limit(request.bandwidth_limit());
  if (request.state() == pb::Job::STATE_CANCELLED) job.clear_administrator_limit();
  if (!job.is_paused_by_administrator() && job.administrator_limit() == 0) {
    spec.clear_last_job_before_hold();
  } else if (!is_held(spec)) {
    spec.set_last_job_before_hold(table.last_job());
  }
}

pb::Job acknowledge_job(CommandContext& context, pb::StoredJob stored) {
  if (!stored.is_awaited()) return stored.job();
  stored.set_is_awaited(false);
  context.store.store(make_job_key(stored.job().id()), stored);
  update_history_account(context, stored);
  return stored.job();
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

}  // namespace

pb::JobTable load_job_table(const Reader& store) {
  return store.load<pb::JobTable>(make_work_key(WorkTable::kJobTable)).value_or(pb::JobTable());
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

bool has_rolled_back_since(const Reader& store, const pb::JobTable& table) {
  pb::JobTable current;
  record_rollbacks(store, current);
  return table.recovery_rank() != current.recovery_rank() ||
         table.rollback_count() != current.rollback_count();
}

void record_rollbacks(const Reader& store, pb::JobTable& table) {
  const pb::Lineage lineage = load_lineage(store);
  table.set_recovery_rank(raft::get_recovery_rank(lineage.epoch().term()));
  table.set_rollback_count(count_rollbacks(store, lineage));
}

std::string describe_rollback(ShardId shard) {
  return fmt::format("shard {} was recovered or restored during the job; migrate the paths again",
                     shard);
}

bool may_have_lost_jobs(const Reader& store) {
  // The first condition avoids reading the table on a shard that has never rolled back.
  return has_rolled_back_since(store, {}) && has_rolled_back_since(store, load_job_table(store));
}

Result<pb::Empty> skip_lost_jobs(CommandContext& context, const pb::Empty& /*request*/) {
  if (!may_have_lost_jobs(context.store)) return pb::Empty();
  if (context.format_version >= 3) TRY(renew_rule_version(context));
  const pb::Lineage lineage = load_lineage(context.store);
  pb::JobTable table = load_job_table(context.store);
  table.set_last_job(get_job_id_jump_target(context, table, lineage));
  record_rollbacks(context.store, table);
  // In the lost history such a job may have been cancelled, and its tasks dropped on other shards.
  while (context.format_version >= 3 && !table.jobs().empty()) {
    const JobId id = table.jobs(0).id();
    pb::StoredJob stored = TRY(load_job(context.store, Caller(), id));
    stored.mutable_job()->set_state(pb::Job::STATE_FAILED);
    stored.mutable_job()->set_reason(describe_rollback(kRootShard));
    retire_job(context, table, stored);
    context.store.store(make_job_key(id), stored);
    context.events.emplace_back(JobChanged{id});
  }
  table.set_version(context.index);
  context.store.store(make_work_key(WorkTable::kJobTable), table);
  return pb::Empty();
}

Result<pb::Empty> raise_last_job(CommandContext& context, const pb::JobReference& request) {
  pb::JobTable table = load_job_table(context.store);
  if (request.job() <= table.last_job()) return pb::Empty();
  table.set_last_job(request.job());
  table.set_version(context.index);
  context.store.store(make_work_key(WorkTable::kJobTable), table);
  return pb::Empty();
}

Result<pb::JobTable> get_job_table(QueryContext& context, const pb::Empty& /*request*/) {
  return load_job_table(context.store);
}

Result<pb::LastJobReply> get_last_job(QueryContext& context, const pb::Empty& /*request*/) {
  pb::LastJobReply reply;
  reply.set_job(load_job_table(context.store).last_job());
  return reply;
}

Result<pb::Job> start_job(CommandContext& context, const pb::StartJobRequest& request) {
  TRY(validate_request(context, request));
  TRY(skip_lost_jobs(context, {}));
  pb::JobTable table = load_job_table(context.store);
  const uint32_t user = context.caller.user.value_or(0);
  pb::JobSpec spec;
  spec.set_user(user);
  if (context.format_version >= 2 && user == 0) {
    spec.set_lacks_file_override(!context.caller.has_file_override());
    spec.set_lacks_administration(!context.caller.is_administrator());
  }
  if (Status status = admit_job(table, spec, context.format_version); !status) {
    // A mount retries kBusy without reporting it.
    if (context.format_version >= 2 && request.reports_limit())
      status.error().code = ErrorCode::kConflict;
    return std::unexpected(std::move(status.error()));
  }
  table.set_last_job(table.last_job() + 1);

  spec.set_id(table.last_job());
  spec.set_policy(request.policy());
  spec.set_is_recursive(request.is_recursive());
  spec.set_bandwidth_limit(request.bandwidth_limit());
  pb::StoredJob stored;
  for (const InodeId root : std::set<InodeId>(request.roots().begin(), request.roots().end())) {
    stored.add_roots(root);
    if (spec.shards().empty() || *spec.shards().rbegin() != get_shard(root)) {
      spec.add_shards(get_shard(root));
    }
  }
  *table.add_jobs() = spec;
  stored.set_is_awaited(context.format_version >= 2 && request.is_awaited());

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
  const bool has_holds = context.format_version >= 2;
  if (has_holds && request.is_acknowledged()) return acknowledge_job(context, std::move(stored));
  pb::Job& job = *stored.mutable_job();
  pb::JobTable table = load_job_table(context.store);
  const bool is_active = !has_ended(job);
  pb::JobSpec* spec =
      find_spec(*(is_active ? table.mutable_jobs() : table.mutable_ended_jobs()), job.id());
  const bool is_administrator = context.caller.is_administrator();
  // What remains of an ended job is the tasks of a failed one, and a hold.
  if (spec == nullptr ||
      ((spec->is_cancelled() || spec->is_finalized()) && !(is_administrator && is_held(*spec)))) {
    return make_error(ErrorCode::kConflict, "job {} has already ended", job.id());
  }
  const pb::Job::State state = request.state();
  if (state != pb::Job::STATE_RUNNING && state != pb::Job::STATE_PAUSED &&
      state != pb::Job::STATE_CANCELLED) {
    return make_error(ErrorCode::kInvalidArgument,
                      "job state must be running, paused or cancelled, not {}",
                      static_cast<int>(state));
  }
  if (has_holds && !is_administrator) TRY(check_user_update(*spec, job, request));
  if (has_holds && is_administrator && !is_administrator_job(*spec)) {
    update_hold(table, request, *spec, job);
  }
  if (request.has_bandwidth_limit()) job.set_bandwidth_limit(request.bandwidth_limit());
  spec->set_bandwidth_limit(job.bandwidth_limit());
  if (request.has_state()) spec->set_is_paused(state == pb::Job::STATE_PAUSED);
  if (is_active || (job.state() == pb::Job::STATE_FAILED && job.is_settling())) {
    record_pause(context, job, spec->is_paused());
  }
  if (is_active) {
    if (request.has_state()) job.set_state(state);
    if (has_ended(job)) retire_job(context, table, stored);
  } else {
    if (state == pb::Job::STATE_CANCELLED) spec->set_is_cancelled(true);
    archive_job(context, table, *spec, stored);
  }
  context.store.store(make_job_key(job.id()), stored);
  store_job_table(context, table, static_cast<JobId>(job.id()));
  return job;
}

Result<pb::Empty> mark_job_discovered(CommandContext& context, const pb::JobReference& request) {
  pb::JobTable table = load_job_table(context.store);
  if (pb::JobSpec* spec = find_spec(*table.mutable_jobs(), request.job())) {
    spec->set_is_discovered(true);
    store_job_table(context, table, request.job());
  }
  return pb::Empty();
}

Result<pb::Empty> set_job_stage(CommandContext& context, const pb::SetJobStageRequest& request) {
  pb::JobTable table = load_job_table(context.store);
  if (pb::JobSpec* spec = find_spec(*table.mutable_jobs(), request.job())) {
    spec->set_stage(std::max(spec->stage(), request.stage()));
    store_job_table(context, table, request.job());
  }
  return pb::Empty();
}

Result<pb::Empty> end_job(CommandContext& context, const pb::Job& result) {
  pb::StoredJob stored = TRY(load_job(context.store, Caller(), result.id()));
  pb::Job& job = *stored.mutable_job();
  if (context.format_version >= 2) {
    // A late repetition must not replace the counters that finalize_job stored.
    if (has_ended(job) && !job.is_settling() && job.found_files() != 0) return pb::Empty();
    copy_unfinished_files(result, job);
  }
  copy_counters(result, job);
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

Result<pb::Empty> finalize_job(CommandContext& context, const pb::Job& result) {
  pb::JobTable table = load_job_table(context.store);
  pb::JobSpec* spec = find_spec(*table.mutable_ended_jobs(), result.id());
  if (spec == nullptr || spec->is_finalized()) return pb::Empty();
  spec->set_is_finalized(true);
  pb::StoredJob stored = TRY(load_job(context.store, Caller(), result.id()));
  pb::Job& job = *stored.mutable_job();
  // The elapsed time must cover the bytes that a failed job's tasks copied afterwards.
  if (job.state() == pb::Job::STATE_FAILED) job.set_end_time_ns(context.time_ns);
  copy_counters(result, job);
  copy_unfinished_files(result, job);
  job.set_is_settling(false);
  record_pause(context, job, /*is_paused=*/false);
  archive_job(context, table, *spec, stored);
  context.store.store(make_job_key(job.id()), stored);
  store_job_table(context, table, static_cast<JobId>(job.id()));
  return pb::Empty();
}

}  // namespace exnode::meta
