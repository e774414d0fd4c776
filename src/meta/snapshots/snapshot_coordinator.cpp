#include "meta/snapshots/snapshot_coordinator.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "meta/backup/change_log.h"
#include "meta/snapshots/snapshot_catalog.h"
#include "protocol/operations/namespace_internal.h"
#include "protocol/operations/snapshots.h"

namespace exnode::meta {
namespace {

constexpr size_t kMaxQueuedCreationCount = 64;
/// For a drain or pause that has timed out. A shard that does not answer fails the creation at
/// once.
constexpr int kMaxAttemptCount = 7;
/// The attempts after these double the timeout, since the load then needs a longer drain.
constexpr int kShortAttemptCount = 3;
constexpr Duration kMinPauseTimeout = 180ms;
constexpr Duration kMaxPauseTimeout = 10s;
/// The drain's own commit, and those of the longest transaction, a directory's move.
constexpr int kDrainCommitCount = 10;
/// A transaction can wait for the lease of a dead mount.
constexpr Duration kSlowTransactionTimeout = 10s;
/// Lets the changes pass that an attempt has delayed, so that no call waits for two.
constexpr Duration kAttemptInterval = 100ms;
constexpr Duration kScheduleRetryInterval = 10s;
constexpr Duration kRetentionRetryInterval = 2s;
/// Also reaches a shard that was restored since the last message.
constexpr Duration kRetentionInterval = 5min;

prometheus::Counter& get_failure_counter() {
  static auto& counter = get_counter("exnode_meta_snapshot_failures_total",
                                     "Failed creations of scheduled snapshots.");
  return counter;
}

/// A later snapshot has an ID above `last_id`, so a late request spares it.
pb::RetainSnapshotsRequest make_retention_request(const Reader& store) {
  const pb::SnapshotCatalog catalog = load_snapshot_catalog(store);
  pb::RetainSnapshotsRequest request;
  request.set_backup_cut_number(get_cut_number(store));
  request.set_last_id(catalog.last_id());
  for (const pb::SnapshotInfo& snapshot : catalog.snapshots()) request.add_ids(snapshot.id());
  return request;
}

Duration compute_pause_timeout(Duration commit_time, int attempt_count) {
  const int factor = 1 << std::max(attempt_count - kShortAttemptCount, 0);
  return std::min(factor * std::max(kMinPauseTimeout, kDrainCommitCount * commit_time),
                  kMaxPauseTimeout);
}

std::set<uint64_t> merge_transactions(const std::vector<pb::ListTransactionsReply>& replies) {
  std::set<uint64_t> transactions;
  for (const pb::ListTransactionsReply& reply : replies)
    transactions.insert(reply.transactions().begin(), reply.transactions().end());
  return transactions;
}

}  // namespace

void SnapshotCoordinator::create_snapshot(const Caller& /*caller*/, pb::SnapshotInfo request,
                                          ReplyCallback<pb::SnapshotInfo> callback) {
  if (context_.get_shard_id() != kRootShard)
    return callback(make_error(ErrorCode::kInvalidArgument, "only shard 0 creates snapshots"));
  if (creations_.size() >= kMaxQueuedCreationCount)
    return callback(make_error(ErrorCode::kBusy, "{} snapshots are queued", creations_.size()));
  request.clear_schedule();
  creations_.push_back({std::move(request), std::move(callback)});
  tick();
}

void SnapshotCoordinator::handle_event(const std::any& /*event*/) {
  catalog_.reset();
  send_retained_snapshots();
}

void SnapshotCoordinator::tick() {
  if (context_.get_shard_id() != kRootShard || is_creating_) return;
  if (!catalog_) {
    catalog_ = load_snapshot_catalog(*context_.get_snapshot());
    get_failure_counter();  // An alert needs a sample from before the first failure.
  }
  if (context_.get_time() >= next_retention_time_) send_retained_snapshots();
  if (catalog_->pending_id() != 0) return abort_pending_snapshot();
  if (creations_.empty()) queue_scheduled_snapshot();
  if (!creations_.empty() && context_.get_time() >= next_attempt_time_) start_attempt();
}

template <typename Request, typename Reply>
void SnapshotCoordinator::call_all_shards(
    const op::Operation<Request, Reply>& operation, const Request& request,
    std::type_identity_t<std::function<void(const std::vector<Reply>&)>> done) {
  const uint32_t shard_count = creations_.front().shard_count;
  const auto replies = std::make_shared<std::vector<Reply>>();
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    auto handle_reply = [=, this, number = attempt_number_](Result<Reply> reply) {
      if (number != attempt_number_) return;
      if (!reply && reply.error().code == ErrorCode::kConflict) return fail_attempt(reply.error());
      if (!reply) {
        return fail_attempt({ErrorCode::kUnavailable,
                             fmt::format("shard {} is unavailable: {}", shard, reply.error())});
      }
      replies->push_back(std::move(*reply));
      if (replies->size() == shard_count) done(*replies);
    };
    context_.call_shard(operation, shard, request, std::move(handle_reply));
  }
}

void SnapshotCoordinator::start_attempt() {
  is_creating_ = true;
  Creation& creation = creations_.front();
  const pb::SnapshotCatalog catalog = load_snapshot_catalog(*context_.get_snapshot());
  for (const pb::SnapshotInfo& snapshot : catalog.snapshots()) {
    if (snapshot.name() == creation.snapshot.name() &&
        snapshot.nonce() == creation.snapshot.nonce())
      return finish_creation(snapshot);
  }
  if (const Status status = check_new_snapshot(catalog, creation.snapshot); !status)
    return finish_creation(std::unexpected(status.error()));
  if (get_format_version(*context_.get_snapshot()) < op::kSnapshotFormatVersion) {
    return finish_creation(
        make_error(ErrorCode::kUnsupportedVersion,
                   "snapshots need format version {}; upgrade every metadata node",
                   op::kSnapshotFormatVersion));
  }
  creation.shard_count = context_.get_cluster()->get_shard_count();
  creation.slow_transactions.empty() ? measure_commit_time() : check_slow_transactions();
}

/// Another drain would delay calls in vain while a transaction is still stuck.
void SnapshotCoordinator::check_slow_transactions() {
  call_all_shards(op::kListTransactions, {}, [this](const auto& replies) {
    Creation& creation = creations_.front();
    const std::set<uint64_t> pending = merge_transactions(replies);
    std::erase_if(creation.slow_transactions, [&](uint64_t id) { return !pending.contains(id); });
    if (creation.slow_transactions.empty()) return measure_commit_time();
    if (context_.get_time() < creation.slow_transaction_deadline) return end_attempt(1);
    fail_attempt({ErrorCode::kTimeout,
                  fmt::format("a transaction of shard {} has been pending for over {} s",
                              get_shard(*creation.slow_transactions.begin()),
                              kSlowTransactionTimeout / 1s)});
  });
}

/// No shard delays a change unless all can commit. This also deletes the cuts of earlier attempts.
void SnapshotCoordinator::measure_commit_time() {
  ++creations_.front().attempt_count;
  call_all_shards(op::kRetainSnapshots, make_retention_request(*context_.get_snapshot()),
                  [this, start_time = context_.get_time()](const auto&) {
                    creations_.front().commit_time = context_.get_time() - start_time;
                    select_id();
                  });
}

/// The shards' IDs can exceed the catalog's after a rollback.
void SnapshotCoordinator::select_id() {
  call_all_shards(op::kGetShardSnapshots, {}, [this](const auto& states) {
    const pb::SnapshotCatalog catalog = load_snapshot_catalog(*context_.get_snapshot());
    const uint64_t last_id = std::ranges::max(states, {}, &pb::ShardSnapshots::last_id).last_id();
    begin_snapshot(1 + std::max({last_id, catalog.last_id(), catalog.pending_id()}));
  });
}

void SnapshotCoordinator::begin_snapshot(uint64_t id) {
  Creation& creation = creations_.front();
  creation.snapshot.set_id(id);
  const Duration timeout = compute_pause_timeout(creation.commit_time, creation.attempt_count);
  pb::SnapshotPause pause;
  pause.set_id(id);
  pause.set_timeout_ms(timeout / 1ms);
  pb::SnapshotId request;
  request.set_id(id);
  context_.propose(op::kSetPendingSnapshot, request, pb::PRIORITY_FOREGROUND,
                   [this, pause, timeout](const Result<pb::Empty>& reply) {
                     if (!reply) return fail_attempt(reply.error());
                     drain_shards(pause, context_.get_time() + timeout);
                   });
}

void SnapshotCoordinator::drain_shards(const pb::SnapshotPause& request, TimePoint deadline) {
  call_all_shards(op::kDrainForSnapshot, request, [this, request, deadline](const auto& replies) {
    std::set<uint64_t> pending = merge_transactions(replies);
    if (pending.empty()) return pause_shards(request);
    if (context_.get_time() < deadline) return drain_shards(request, deadline);
    creations_.front().slow_transactions = std::move(pending);
    creations_.front().slow_transaction_deadline = context_.get_time() + kSlowTransactionTimeout;
    fail_attempt({ErrorCode::kConflict, "a transaction between shards is pending"});
  });
}

void SnapshotCoordinator::pause_shards(const pb::SnapshotPause& request) {
  call_all_shards(op::kPauseForSnapshot, request, [this, id = request.id()](const auto& pauses) {
    pb::CutSnapshotRequest cut;
    cut.set_id(id);
    for (const pb::SnapshotPause& pause : pauses) cut.add_pause_nonces(pause.nonce());
    cut_shards(cut);
  });
}

void SnapshotCoordinator::cut_shards(const pb::CutSnapshotRequest& request) {
  pb::FinishSnapshotRequest finish;
  *finish.mutable_snapshot() = creations_.front().snapshot;
  finish.mutable_snapshot()->set_time_ns(context_.get_wall_time_ns());
  finish.set_shard_count(creations_.front().shard_count);
  call_all_shards(op::kCutSnapshot, request, [this, finish](const auto& replies) mutable {
    for (const pb::CutSnapshotReply& reply : replies)
      finish.set_backup_cut_number(std::max(finish.backup_cut_number(), reply.backup_cut_number()));
    context_.propose(op::kFinishSnapshot, finish, pb::PRIORITY_FOREGROUND,
                     [this](Result<pb::SnapshotInfo> reply) {
                       reply ? finish_creation(std::move(reply)) : fail_attempt(reply.error());
                     });
  });
}

void SnapshotCoordinator::fail_attempt(const Error& error) {
  const Creation& creation = creations_.front();
  // Raft refuses proposals during a transfer of the leadership.
  const bool is_transient = error.code == ErrorCode::kConflict || error.code == ErrorCode::kBusy ||
                            error.code == ErrorCode::kNotLeader;
  if (!is_transient || creation.attempt_count >= kMaxAttemptCount) {
    // A client would repeat the call after kUnavailable.
    return finish_creation(make_error(ErrorCode::kConflict, "cannot create snapshot '{}': {}",
                                      creation.snapshot.name(), error));
  }
  end_attempt(creation.attempt_count);
}

void SnapshotCoordinator::end_attempt(int attempt_count) {
  ++attempt_number_;
  is_creating_ = false;
  catalog_.reset();
  next_attempt_time_ = context_.get_time() + kAttemptInterval * attempt_count;
  context_.post([this] { tick(); });
}

/// Only the log can decide that a creation has failed: its last command may yet be committed.
void SnapshotCoordinator::abort_pending_snapshot() {
  is_creating_ = true;
  context_.propose(op::kSetPendingSnapshot, {}, pb::PRIORITY_FOREGROUND, [this](const auto&) {
    is_creating_ = false;
    catalog_.reset();
  });
}

void SnapshotCoordinator::finish_creation(Result<pb::SnapshotInfo> result) {
  Creation creation = std::move(creations_.front());
  creations_.pop_front();
  end_attempt(std::min(creation.attempt_count, 1));
  creation.callback(std::move(result));
}

void SnapshotCoordinator::queue_scheduled_snapshot() {
  if (context_.get_time() < next_schedule_time_) return;
  const int64_t now_ns = context_.get_wall_time_ns();
  if (catalog_->schedules().empty()) return;
  const int64_t shard_time_ns = clock_.get_shard_time_ns();
  // The most overdue goes first, so that a short interval cannot starve a long one.
  const pb::SnapshotSchedule* due = nullptr;
  Duration due_age{};
  for (const pb::SnapshotSchedule& schedule : catalog_->schedules()) {
    // Each snapshot deletes the oldest, so a wall clock that jumps must not cause one. Without a
    // shard time, a clock that was ahead must not suspend the schedule.
    const Duration age(schedule.last_shard_time_ns() != 0
                           ? shard_time_ns - schedule.last_shard_time_ns()
                           : std::abs(now_ns - schedule.last_time_ns()));
    const Duration interval = std::chrono::milliseconds(schedule.interval_ms());
    if (context_.get_time() >= clock_store_time_ + get_clock_store_interval(interval)) {
      clock_store_time_ = context_.get_time();
      propose_clock_store(context_);
    }
    if (age >= interval && age > due_age) {
      due = &schedule;
      due_age = age;
    }
  }
  if (due == nullptr) return;
  pb::SnapshotInfo snapshot;
  snapshot.set_schedule(due->name());
  snapshot.set_name(
      fmt::format("{}-{:%Y%m%d-%H%M%S}", due->name(), fmt::gmtime(now_ns / 1'000'000'000)));
  snapshot.set_nonce(context_.generate_random());
  creations_.push_back({std::move(snapshot), [this](const Result<pb::SnapshotInfo>& result) {
                          if (result) return;
                          spdlog::warn("a scheduled snapshot has failed: {}", result.error());
                          get_failure_counter().Increment();
                          next_schedule_time_ = context_.get_time() + kScheduleRetryInterval;
                        }});
}

void SnapshotCoordinator::send_retained_snapshots() {
  next_retention_time_ = context_.get_time() + kRetentionInterval;
  const pb::RetainSnapshotsRequest request = make_retention_request(*context_.get_snapshot());
  if (request.last_id() == 0) return;
  for (ShardId shard = 0; shard < context_.get_cluster()->get_shard_count(); ++shard) {
    context_.call_shard(
        op::kRetainSnapshots, shard, request, [this](const Result<pb::Empty>& reply) {
          if (reply) return;
          next_retention_time_ =
              std::min(next_retention_time_, context_.get_time() + kRetentionRetryInterval);
        });
  }
}

}  // namespace exnode::meta
