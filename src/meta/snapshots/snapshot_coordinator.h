#pragma once

#include <deque>
#include <set>

#include "meta/shard_clock.h"
#include "proto/snapshot.pb.h"

namespace exnode::meta {

/// On shard 0: creates snapshots, on demand and by schedule, and tells the shards which ones exist.
/// It runs one creation at a time. A creation that fails or loses its leader leaves only cuts that
/// the catalog does not list, which the next such message deletes.
class SnapshotCoordinator : public LeaderService {
 public:
  explicit SnapshotCoordinator(LeaderContext& context) : context_(context) {}

  void create_snapshot(const Caller& caller, pb::SnapshotInfo request,
                       ReplyCallback<pb::SnapshotInfo> callback);

  void tick() override;
  void handle_event(const std::any& event) override;

 private:
  struct Creation {
    pb::SnapshotInfo snapshot;
    ReplyCallback<pb::SnapshotInfo> callback;
    uint32_t shard_count = 0;
    int attempt_count = 0;
    Duration commit_time{};  ///< Of the slowest shard, in the current attempt.
    /// The transactions that outlasted the last drain, and until when the next attempt waits for
    /// them.
    std::set<uint64_t> slow_transactions;
    TimePoint slow_transaction_deadline;
  };

  /// Calls all shards of the current creation at once. The first failure ends its attempt.
  template <typename Request, typename Reply>
  void call_all_shards(const op::Operation<Request, Reply>& operation, const Request& request,
                       std::type_identity_t<std::function<void(const std::vector<Reply>&)>> done);

  void start_attempt();
  void check_slow_transactions();
  void measure_commit_time();
  void select_id();
  void begin_snapshot(uint64_t id);
  void drain_shards(const pb::SnapshotPause& request, TimePoint deadline);
  void pause_shards(const pb::SnapshotPause& request);
  void cut_shards(const pb::CutSnapshotRequest& request);
  void fail_attempt(const Error& error);
  void end_attempt(int attempt_count);
  void abort_pending_snapshot();
  void finish_creation(Result<pb::SnapshotInfo> result);
  void queue_scheduled_snapshot();
  void send_retained_snapshots();

  LeaderContext& context_;
  ClockEstimate clock_{context_};
  TimePoint clock_store_time_ = context_.get_time();
  std::optional<pb::SnapshotCatalog> catalog_;  ///< Empty if it has to be read again.
  std::deque<Creation> creations_;              ///< The first may be in progress.
  bool is_creating_ = false;
  uint64_t attempt_number_ = 0;  ///< Replies to earlier attempts are ignored.
  TimePoint next_attempt_time_;
  TimePoint next_schedule_time_;
  TimePoint next_retention_time_;
};

}  // namespace exnode::meta
