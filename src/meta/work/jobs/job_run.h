#pragma once

#include <map>
#include <memory>

#include "meta/leader_service.h"
#include "meta/work/jobs/job_table_sender.h"
#include "meta/work/queues/task_queue.h"

namespace exnode::meta {

/// Takes one job through its phases on all of its shards. It holds no replicated state: after a
/// failover every phase is repeated, and repetition has no effect.
///
/// Discovery ends by waves. A wave waits, on each shard, for the cross-shard transactions, forwards
/// and scans that were pending at its start. If no directory was stamped from before two waves
/// until after them, every file in the tree has its task. If the tree keeps growing, the job
/// advances its stage, which confines it to the tree of one moment (docs/internals/jobs.md).
class JobRun : public std::enable_shared_from_this<JobRun> {
 public:
  /// `roots` is sorted.
  JobRun(LeaderContext& context, JobTableSender& tables, pb::JobSpec spec,
         std::vector<InodeId> roots);

  /// Issues the calls that are due. With `is_tick`, also retries failures and refreshes counters.
  void advance(bool is_tick = false);
  /// Makes the counters current again, as someone reads them.
  void record_interest() { change_time_ = context_.get_time(); }
  /// Sets the longest interval at which a running job polls a shard on which its tasks wait.
  void set_max_wait_interval(Duration interval) { max_wait_interval_ = interval; }
  /// Sends the current job table to the job's shards.
  void announce_change();
  /// Follows a failed or cancelled job until it has no task, and then replicates its counters.
  void finalize_job();
  /// Stops the run, once its shards have a table without the job.
  void announce_end();
  bool is_finished() const { return phase_ == Phase::kFinished; }

  /// Returns true once every shard has reported, or the counters no longer matter.
  bool has_counters() const;
  /// Sets the counters of `job` and the reason for a delay.
  void fill_progress(pb::Job& job) const;
  /// Sets the resource that limits the job, if its shards know one.
  void fill_bottleneck(pb::Job& job) const;
  /// Replicates the counters, and `state` unless the job has ended.
  void propose_end(pb::Job::State state, const std::string& reason);

 private:
  enum class Phase : uint8_t {
    kAnnounce,
    kVisitRoots,
    kWave,
    kDrain,
    kFinalize,
    kRetire,
    kFinished
  };

  /// The job on one shard. At most one call is pending.
  struct Part {
    std::vector<InodeId> unsent_roots;
    pb::WorkQueue queue;  ///< As last reported.
    TimePoint query_time;
    std::string delay_reason;
    pb::ResourceWait bottleneck;
    bool is_call_pending = false;
    bool has_failed_call = false;
    bool has_rolled_back = false;
    bool is_table_stale = true;
    bool is_done = false;  ///< With the current phase or wave.
    /// From the reply that ended the wave here. A later `queue` may count an unscanned directory.
    /// Empty if scans were pending.
    std::optional<uint64_t> discovery_count;
    std::optional<pb::WaitForJobRequest::Condition> wait_condition;
    std::optional<std::vector<uint64_t>> awaited_transactions;
    std::optional<uint64_t> awaited_forward_position;
    uint64_t awaited_scan_position = 0;
  };

  void add_parts();
  void advance_part(ShardId shard, Part& part, bool is_tick);
  /// The interval between a part's polls doubles while nothing in the job changes.
  bool is_poll_due(const Part& part) const;
  void start_phase(Phase phase);
  void finish_phase();
  void finish_wave();
  /// Counts the wave that has ended, and returns true if the job should enter its next stage.
  bool is_stage_over();
  /// Replicates a change of the job's spec. The run continues once its shards have that spec.
  template <typename Request>
  void propose_change(const op::Operation<Request, pb::Empty>& operation, const Request& request);
  /// Ends a job whose queues are empty.
  void propose_outcome();
  void propose_finalization();

  template <typename Request, typename Reply, typename Handler>
  void call_part(const op::Operation<Request, Reply>& operation, ShardId shard,
                 const Request& request, Handler handler);
  /// Marks the call of `shard` as pending, and returns the callback that passes its reply on.
  template <typename Reply, typename Handler>
  auto start_part_call(ShardId shard, Handler handler);
  void send_table(ShardId shard, Part& part);
  void send_roots(ShardId shard, const Part& part);
  void wait_for_part(ShardId shard, Part& part);
  void query_part(ShardId shard);
  void check_wave(Part& part, const pb::JobProgress& progress);

  LeaderContext& context_;
  JobTableSender& tables_;
  const pb::JobSpec spec_;
  std::map<ShardId, Part> parts_;
  Phase phase_ = Phase::kAnnounce;
  TimePoint change_time_ = context_.get_time();  ///< Of the phase, the table or any part's queue.
  Duration max_wait_interval_{};
  uint64_t round_ = 0;  ///< Counts phases and waves; a reply counts only for its own round.
  std::vector<uint64_t> discovery_counts_;  ///< At the ends of the last waves.
  pb::JobSpec::Stage stage_ = spec_.stage();
  int wave_count_ = 0;       ///< In this stage and under this leader.
  int late_wave_count_ = 0;  ///< Those of them in which `late_directory_count_` grew.
  uint64_t late_directory_count_ = 0;
  bool is_change_pending_ = false;
  bool is_end_proposed_ = false;
  bool is_finalization_proposed_ = false;
};

}  // namespace exnode::meta
