#pragma once

#include <list>

#include "meta/work/jobs/job_run.h"

namespace exnode::meta {

/// Runs the jobs of the job table and answers users' questions about them. On other shards than 0,
/// it only fetches that table after a rollback.
class JobCoordinator : public LeaderService {
 public:
  explicit JobCoordinator(LeaderContext& context);

  void tick() override;
  void handle_event(const std::any& event) override;

  void get_job(const Caller& caller, pb::GetJobRequest request, ReplyCallback<pb::Job> callback);
  void list_jobs(const Caller& caller, pb::Empty request,
                 ReplyCallback<pb::ListJobsReply> callback);

 private:
  struct Waiter {
    JobId job = 0;
    TimePoint deadline;
    ReplyCallback<pb::Job> callback;
  };

  /// Returns true while a new leader collects the counters of its jobs from the shards.
  bool should_defer_call() const;
  void resume_jobs();
  /// Ends the jobs that other shards still run although shard 0 has lost them.
  void end_lost_jobs();
  void reconcile_shard_jobs();
  /// Tells shard 0 of a job ID that this shard has seen and shard 0 has lost.
  void report_lost_job();
  /// `table` is that of `snapshot`.
  void update_run(JobId id, const Reader& snapshot, const pb::JobTable& table);
  Result<pb::Job> describe_job(const Caller& caller, uint64_t id) const;
  /// Answers the waiters whose deadline has passed, and those of `ended_job`.
  void answer_waiters(JobId ended_job);

  LeaderContext& context_;
  JobTableSender tables_{context_};
  const TimePoint counter_deadline_;
  bool has_counters_ = false;
  std::vector<std::move_only_function<void()>> deferred_calls_;
  bool has_resumed_ = false;
  bool is_skipping_jobs_ = false;
  bool is_reconciling_ = false;
  uint64_t reported_table_version_ = 0;
  std::map<JobId, std::shared_ptr<JobRun>> runs_;
  std::list<Waiter> waiters_;
};

}  // namespace exnode::meta
