#pragma once

#include <list>

#include "meta/copies/prefetch_planner.h"
#include "meta/work/compaction/compactor.h"
#include "meta/work/migration/queue_scheduler.h"
#include "meta/work/repair/rebalance_planner.h"
#include "meta/work/repair/repair_planner.h"
#include "meta/work/repair/rewriter.h"
#include "meta/work/work_gauges.h"
#include "pacing/slow_start.h"

namespace exnode::meta {

/// A claim that its migrator has not listed for this long is planned again.
inline constexpr Duration kClaimTimeout = 3s;

/// Hands a shard's background work to the migrators that poll for it, and tracks their claims.
class Dispatcher : public LeaderService {
 public:
  explicit Dispatcher(LeaderContext& context);

  void tick() override;
  void handle_event(const std::any& event) override;

  void wait_for_work(const Caller& caller, pb::WaitForWorkRequest request,
                     ReplyCallback<pb::WaitForWorkReply> callback);
  void take_claim(const Caller& caller, pb::TakeClaimRequest request,
                  ReplyCallback<pb::Claim> callback);
  void report_claims(const Caller& caller, pb::ReportClaimsRequest request,
                     ReplyCallback<pb::ReportClaimsReply> callback);
  void wait_for_job(const Caller& caller, pb::WaitForJobRequest request,
                    ReplyCallback<pb::WaitForJobReply> callback);
  void get_status(const Caller& caller, pb::Empty request, ReplyCallback<pb::WorkStatus> callback);

 private:
  struct Poll {
    TimePoint deadline;
    std::string migrator;
    ReplyCallback<pb::WaitForWorkReply> callback;
  };
  struct Migrator {
    TimePoint contact_time;  ///< In the future during an extended poll.
    uint64_t last_claim_id = 0;
    std::string host;              ///< Empty until it has asked for a claim.
    TimePoint exclusion_end_time;  ///< After a revocation, it gets no claim before this time.
    uint64_t failure_count = 0;    ///< Of its copies for queues, since the last that succeeded.
  };
  struct ActiveClaim {
    TimePoint deadline;
    TimePoint start_time;
    std::string migrator;
    QueueId queue = 0;  ///< With `sources`, `ranges` and `byte_count`, for a copy.
    std::vector<SegmentId> sources;
    std::vector<FileRange> ranges;
    uint64_t byte_count = 0;
    uint64_t bandwidth_limit = 0;  ///< Of the queue's job, when the copy was planned.
    SegmentId segment = 0;         ///< For a repair.
    bool is_rebalancing = false;
    std::optional<Compactor::Sources> compaction;
    std::optional<PrefetchPlanner::Contents> prefetch;
  };
  /// A claim that is planned but not taken yet. It shows that waking a migrator is useful, and
  /// several give a migrator the choice of one whose source is on its host.
  struct UnassignedOrder {
    pb::Claim claim;
    ActiveClaim active;
    std::vector<std::string> source_hosts;  ///< Empty if every migrator suits it equally.
    absl::flat_hash_set<std::string> source_tier_hosts;
    bool has_local_workers = false;  ///< The source tier's migrators can do its queue alone.
  };
  /// The migrators that speed up a queue although they read its sources over the network.
  struct RemoteDemand {
    bool needs_one_claim = false;   ///< Any migrator, once.
    bool needs_idle_cores = false;  ///< Those whose cores are not busy.
    bool needs_links = false;       ///< Those outside the source tier.
    bool needs_idle_peers = false;  ///< Those in the source tier.
  };
  struct JobWaiter {
    pb::WaitForJobRequest request;
    TimePoint deadline;
    ReplyCallback<pb::WaitForJobReply> callback;
  };

  void request_dispatch();
  void dispatch();
  /// Returns false if there is no more work, or enough is planned. Prefers sources on `host`.
  bool plan_order(const std::string& host);
  /// Returns the oldest order that `host` can read as well as any other, planning more if
  /// necessary.
  std::list<UnassignedOrder>::iterator find_order(const std::string& host);
  static bool is_local(const UnassignedOrder& unassigned, const std::string& host);
  /// Returns false if the order waits for a migrator on one of its source hosts.
  bool allows_remote_reads(const UnassignedOrder& unassigned, const std::string& host,
                           bool has_busy_cores) const;
  /// Returns true while an order of a failing queue waits for an idle migrator with fewer failures.
  bool is_withheld(const UnassignedOrder& unassigned, const Migrator& migrator) const;
  void update_locality();
  void announce_orders();
  template <typename Predicate>
  void withdraw_orders(Predicate should_withdraw);
  std::optional<pb::Claim> plan_claim(ActiveClaim& active, const std::string& host);
  std::optional<pb::Claim> plan_move(ActiveClaim& active);
  /// Alternates between compaction and the queues.
  std::optional<pb::Claim> plan_copy(ActiveClaim& active, const std::string& host);
  std::optional<pb::Claim> plan_task_copy(ActiveClaim& active, const std::string& host);
  std::optional<pb::Claim> plan_compaction(ActiveClaim& active);
  std::optional<pb::Claim> plan_prefetch(ActiveClaim& active);
  void finish_claim(const pb::ClaimResult& result);
  void release_sources(const ActiveClaim& active);
  void finish_repair(const ActiveClaim& active, const pb::ClaimResult& result);
  void expire_claims();
  /// Gives the last copies of a queue to idle migrators, if they take far longer than its others.
  void revoke_overdue_claims();
  /// An empty `host` keeps the migrator's last known one.
  void record_host(Migrator& migrator, const std::string& host);
  bool is_wait_over(const JobWaiter& waiter) const;
  void answer_job_waiters();
  pb::WorkStatus collect_status() const;
  /// Returns a reason if no migrator has been heard from lately, else an empty string.
  std::string check_migrators() const;

  LeaderContext& context_;
  const TimePoint start_time_;
  QueueScheduler queues_;
  RepairPlanner repairs_;
  RebalancePlanner rebalancing_;
  Rewriter rewriter_;
  Compactor compactor_;
  PrefetchPlanner prefetches_{context_};
  bool was_last_copy_compaction_ = false;
  bool was_last_copy_prefetch_ = false;
  SlowStart slow_start_;
  WorkGauges gauges_;
  TimePoint next_export_time_;
  std::list<Poll> polls_;
  std::list<UnassignedOrder> unassigned_orders_;
  uint64_t planned_order_count_ = 0;
  bool is_announcement_due_ = true;
  size_t wake_count_ = 1;  ///< Polls to answer for the next order; doubles while work remains.
  std::map<uint64_t, ActiveClaim> claims_;
  uint64_t last_claim_id_;
  std::list<JobWaiter> job_waiters_;
  std::map<std::string, Migrator> migrators_;
  absl::flat_hash_map<std::string, TimePoint> migrator_hosts_;  ///< With their last requests.
  absl::flat_hash_map<QueueId, RemoteDemand> remote_demands_;   ///< As of the last tick.
  std::string last_repair_error_;
  bool is_dispatch_requested_ = false;
};

}  // namespace exnode::meta
