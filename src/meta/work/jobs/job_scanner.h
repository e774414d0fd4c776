#pragma once

#include <map>

#include "meta/leader_service.h"
#include "meta/work/jobs/scan_round.h"

namespace exnode::meta {

/// Drives the jobs on one shard: scans directories, delivers forwards to other shards and
/// purges ended jobs. All progress is replicated, so a new leader continues where this one stops.
class JobScanner : public LeaderService {
 public:
  explicit JobScanner(LeaderContext& context);

  void tick() override;
  void handle_event(const std::any& event) override;

 private:
  struct Job {
    pb::WorkQueue queue;
    std::optional<ScanRound> round;
    int pending_step_count = 0;
    int pending_forward_count = 0;  ///< The requests of the current round, or its trim.
    bool has_failed_call = false;   ///< Suspends the job until the next tick.
  };

  void advance(JobId id);
  void advance_scan(JobId id);
  void propose_visits(JobId id, ptrdiff_t max_step_count);
  void read_round(JobId id);
  template <typename Request>
  void propose_step(JobId id, const op::Operation<Request, pb::Empty>& operation,
                    const Request& request);
  void finish_step(JobId id, bool has_succeeded);
  void send_forwards(JobId id);
  void finish_forward(JobId id, uint64_t head, bool is_delivered);
  Job* find_job(JobId id);

  LeaderContext& context_;
  std::map<JobId, Job> jobs_;
};

}  // namespace exnode::meta
