#pragma once

#include <map>

#include "meta/work/migration/backlog_audit.h"
#include "meta/work/migration/bottleneck_tracker.h"
#include "meta/work/migration/copy_durations.h"
#include "meta/work/migration/queue_planner.h"
#include "meta/work/queues/space_budget.h"

namespace exnode::meta {

/// Decides which queue supplies the next copy order, and how large it is. Owners get equal shares
/// by start-time fair queuing, and an owner's queues take turns. A queue is passed over while it is
/// paused, over its bandwidth limit, unplaceable or backing off.
class QueueScheduler {
 public:
  /// `request_dispatch` asks for another call of plan_copy or finish_idle_tasks, later.
  QueueScheduler(LeaderContext& context, std::function<void()> request_dispatch);

  void tick();
  void update_queue(const QueueChanged& change);
  /// Prefers sources on `host`. The order's segments have read capabilities.
  std::optional<QueuePlanner::Plan> plan_copy(size_t migrator_count, std::string_view host);
  /// Returns true if plan_copy is likely to find an order that `host` reads locally.
  bool has_local_ranges(std::string_view host) const;
  /// Returns true if only the last few orders of the queue remain to be planned.
  bool is_ending(QueueId id) const;
  /// Returns true if the queue's last finished copy has failed.
  bool is_failing(QueueId id) const { return queues_.at(id).failure_count > 0; }
  /// Undoes a plan that no migrator has taken.
  void withdraw_copy(QueueId id, const std::vector<FileRange>& ranges, uint64_t byte_count);
  void finish_copy(QueueId id, const std::vector<FileRange>& ranges, uint64_t byte_count,
                   Duration duration, const pb::ClaimResult& result);
  /// Undoes a plan and returns true, if the queue is ending and the copy has lasted far longer than
  /// its others. No range is revoked twice, since a slow source delays every migrator's copy.
  bool revoke_overdue_copy(QueueId id, const std::vector<FileRange>& ranges, uint64_t byte_count,
                           Duration duration);
  /// Completes the tasks that need no copy, so that they do not wait for a migrator or for depots.
  void finish_idle_tasks();

  /// Makes later orders come from the mirrors on one host.
  void enable_locality() { shared_.has_local_migrators = true; }
  void add_waits(const pb::QueueWaits& report);
  /// Records, for each queue, why an idle migrator has just found no order.
  void record_refusals();
  std::optional<pb::ResourceWait> find_bottleneck(QueueId id) const;
  bool is_host_bound(QueueId id) const { return queues_.at(id).bottleneck.is_host_bound(); }

  /// Returns null if there is no such queue.
  const pb::WorkQueue* find_queue(QueueId id) const;
  /// Divides the queue's bandwidth limit by `shard_count`.
  void set_busy_shard_count(QueueId id, uint32_t shard_count);
  /// Returns why the queue's tasks do not progress, or an empty string.
  std::string get_delay_reason(QueueId id) const;
  uint64_t count_tasks(QueueKind kind) const;
  void fill_status(pb::WorkStatus& status) const;
  SegmentSet& get_unrepairable_segments() { return shared_.unrepairable_segments; }
  SourceSegments& get_sources() { return shared_.sources; }
  /// Returns true if `inode` has a task in a queue that, as of the last tick, is copying bytes
  /// without a limit that would delay it for long.
  bool is_migrating(const Reader& store, const pb::Inode& inode) const;

 private:
  struct Queue {
    QueuePlanner planner;
    TimePoint next_claim_time;
    TimePoint progress_deadline;  ///< Without another swap, it counts as stalled from then on.
    uint64_t last_turn = 0;
    uint32_t busy_shard_count = 0;
    int pending_completion_count = 0;
    int failure_count = 0;  ///< Of consecutive claims.
    std::string last_error;
    int order_count = 0;  ///< Planned and not finished.
    BottleneckTracker bottleneck;
    CopyDurations durations;
  };

  Status check_policy(PolicyId id) const;
  std::vector<const QueuePlanner*> list_audited_planners() const;
  bool is_progressing(const Queue& queue) const;
  bool can_claim(const Queue& queue) const;
  /// Returns the virtual time at which the next order of the queue's owner would start.
  uint64_t get_start_tag(const Queue& queue) const;
  /// Returns the queues that have tasks, in the order in which they are due.
  std::vector<Queue*> rank_queues();
  void charge_owner(Queue& queue, const QueuePlanner::Plan& plan);
  uint32_t get_busy_shard_count(const Queue& queue) const;
  /// Returns the shard's share of the limit in bytes a second, or 0.
  double get_bandwidth_limit(const Queue& queue) const;
  /// Returns 0 if the tier has no space for another order now.
  uint64_t get_order_size(const Queue& queue, const pb::Policy& policy, size_t migrator_count);
  std::optional<QueuePlanner::Plan> plan_queue(Queue& queue, uint64_t max_bytes,
                                               std::string_view host);
  void prepare_order(pb::CopyOrder& order) const;
  void propose_completions(Queue& queue);

  LeaderContext& context_;

  SharedPlanState shared_;
  SpaceBudget space_budget_;
  BacklogAudit audit_;
  std::map<QueueId, Queue> queues_;
  std::vector<pb::WorkQueue> progressing_queues_;
  std::map<uint64_t, uint64_t> finish_tags_;  ///< By owner; those not ahead of the time are absent.
  uint64_t virtual_time_ = 0;                 ///< In bytes.
  uint64_t turn_count_ = 0;
};

}  // namespace exnode::meta
