#include "meta/snapshots/snapshot_pause.h"

#include <absl/numeric/int128.h>

#include "meta/backup/change_log.h"
#include "meta/namespace/inode_ids.h"
#include "meta/namespace/keys.h"
#include "meta/namespace/old_records.h"
#include "meta/namespace/repair_steps.h"
#include "meta/namespace/transactions.h"
#include "protocol/operations/snapshots.h"

namespace exnode::meta {
namespace {

/// Below the timeout of LeaderContext::call_shard. The coordinator repeats a longer wait.
constexpr Duration kMaxDrainWait = 1s;

/// The event of a transaction's end during a drain.
struct DrainAdvanced {};

Key make_pause_key() { return make_key(NamespaceTable::kSnapshotPause); }

Status check_not_frozen(const CommandContext& context) {
  if (!load_repair_state(context.store).is_frozen()) return {};
  return make_error(ErrorCode::kConflict, "shard {} awaits a namespace repair", context.shard);
}

Result<pb::SnapshotPause> load_pause(const CommandContext& context, uint64_t id) {
  const auto pause = context.store.load<pb::SnapshotPause>(make_pause_key());
  if (pause && pause->id() == id) return *pause;
  return make_error(ErrorCode::kConflict, "the other shards took too long, so shard {} has resumed",
                    context.shard);
}

void store_pause(CommandContext& context, pb::SnapshotPause pause) {
  pause.set_start_time_ns(context.time_ns);
  context.store.store(make_pause_key(), pause);
}

/// Refuses a change, or ends `pause` if that has timed out.
Status check_timeout(CommandContext& context, const pb::SnapshotPause& pause) {
  // The clock of a new leader may be behind.
  const absl::int128 elapsed_ns = absl::int128(context.time_ns) - pause.start_time_ns();
  const int64_t timeout_ns = std::chrono::milliseconds(pause.timeout_ms()) / 1ns;
  if (elapsed_ns > -timeout_ns && elapsed_ns < timeout_ns)
    return make_error(ErrorCode::kBusy, "shard {} is paused for a snapshot", context.shard);
  context.store.erase(make_pause_key());
  return {};
}

Result<pb::Empty> start_drain(CommandContext& context, const pb::SnapshotPause& request) {
  TRY(check_not_frozen(context));
  pb::ShardSnapshots state = load_shard_snapshots(context.store);
  // A repetition must not extend the timeout.
  if (request.id() <= state.last_id()) {
    TRY(load_pause(context, request.id()));
    return pb::Empty();
  }
  if (state.snapshots_size() >= 2 * op::kMaxSnapshotCount) {
    return make_error(ErrorCode::kConflict, "shard {} is still deleting earlier snapshots",
                      context.shard);
  }
  state.set_last_id(request.id());
  store_shard_snapshots(context.store, state);
  store_pause(context, request);
  return pb::Empty();
}

Result<pb::Empty> start_pause(CommandContext& context, const pb::SnapshotPause& request) {
  TRY(load_pause(context, request.id()));
  if (!list_pending_transactions(context.store).empty())
    return make_error(ErrorCode::kConflict, "shard {} has a pending transaction", context.shard);
  store_pause(context, request);
  return pb::Empty();
}

Result<pb::CutSnapshotReply> cut_shard(CommandContext& context,
                                       const pb::CutSnapshotRequest& request) {
  pb::CutSnapshotReply reply;
  reply.set_backup_cut_number(get_cut_number(context.store));
  pb::ShardSnapshots state = load_shard_snapshots(context.store);
  if (std::ranges::count(state.snapshots(), request.id(), &ShardSnapshot::id) != 0) return reply;
  TRY(check_not_frozen(context));
  // Another nonce is from a repeated request, which may have arrived after another shard's cut.
  const uint64_t nonce = TRY(load_pause(context, request.id())).nonce();
  if (std::ranges::count(request.pause_nonces(), nonce) == 0)
    return make_error(ErrorCode::kConflict, "shard {} has not logged its pause", context.shard);
  context.store.erase(make_pause_key());
  ShardSnapshot& snapshot = *state.add_snapshots();
  snapshot.set_id(request.id());
  snapshot.set_first_new_inode(get_min_new_inode_id(context));
  store_shard_snapshots(context.store, state);
  return reply;
}

/// Serves the coordinator's calls, whose replies do not coincide with a commit.
class PauseService : public LeaderService {
 public:
  explicit PauseService(LeaderContext& context) : context_(context) {}

  void drain_shard(const Caller& /*caller*/, pb::SnapshotPause request,
                   ReplyCallback<pb::ListTransactionsReply> callback) {
    const TimePoint deadline =
        context_.get_time() +
        std::min<Duration>(std::chrono::milliseconds(request.timeout_ms()), kMaxDrainWait);
    context_.propose(
        op::kStartSnapshotDrain, request, pb::PRIORITY_FOREGROUND,
        [this, deadline, callback = std::move(callback)](Result<pb::Empty> reply) mutable {
          if (!reply) return callback(std::unexpected(std::move(reply.error())));
          waiters_.push_back({deadline, std::move(callback)});
          tick();
        });
  }

  /// Foreground commands enter the log in the order of their proposal. So a change that arrives
  /// after the reply follows the pause, unless the pause is lost, which the cut detects.
  void pause_shard(const Caller& /*caller*/, pb::SnapshotPause request,
                   ReplyCallback<pb::SnapshotPause> callback) {
    request.set_nonce(context_.generate_random() | 1);
    context_.propose(op::kStartSnapshotPause, request, pb::PRIORITY_FOREGROUND, [](const auto&) {});
    callback(std::move(request));
  }

  void handle_event(const std::any& /*event*/) override { tick(); }

  void tick() override {
    if (waiters_.empty()) return;
    pb::ListTransactionsReply reply;
    for (const uint64_t id : list_pending_transactions(*context_.get_snapshot()))
      reply.add_transactions(id);
    for (Waiter& waiter : std::exchange(waiters_, {})) {
      if (reply.transactions().empty() || context_.get_time() >= waiter.deadline) {
        waiter.callback(reply);
      } else {
        waiters_.push_back(std::move(waiter));
      }
    }
  }

 private:
  struct Waiter {
    TimePoint deadline;
    ReplyCallback<pb::ListTransactionsReply> callback;
  };

  LeaderContext& context_;
  std::vector<Waiter> waiters_;
};

}  // namespace

Status check_snapshot_pause(CommandContext& context, const op::Descriptor& operation) {
  if (!op::is_paused_for_snapshot(operation)) return {};
  const auto pause = context.store.load<pb::SnapshotPause>(make_pause_key());
  return pause && pause->nonce() != 0 ? check_timeout(context, *pause) : Status();
}

Status check_snapshot_drain(CommandContext& context) {
  const auto pause = context.store.load<pb::SnapshotPause>(make_pause_key());
  return pause ? check_timeout(context, *pause) : Status();
}

void continue_snapshot_drain(CommandContext& context) {
  if (context.store.get(make_pause_key())) context.events.emplace_back(DrainAdvanced{});
}

void end_snapshot_pause(Transaction& store, uint64_t last_id) {
  const auto pause = store.load<pb::SnapshotPause>(make_pause_key());
  if (pause && pause->id() <= last_id) store.erase(make_pause_key());
}

void register_snapshot_pause(Registry& registry) {
  registry.add_command(op::kStartSnapshotDrain, start_drain);
  registry.add_command(op::kStartSnapshotPause, start_pause);
  registry.add_command(op::kCutSnapshot, cut_shard);
  registry.add_service<PauseService, DrainAdvanced>();
  registry.add_leader_call(op::kDrainForSnapshot, &PauseService::drain_shard);
  registry.add_leader_call(op::kPauseForSnapshot, &PauseService::pause_shard);
}

}  // namespace exnode::meta
