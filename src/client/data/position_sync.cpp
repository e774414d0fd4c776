#include "client/data/position_sync.h"

#include "protocol/operations/session.h"

namespace exnode::client {
namespace {

/// The timeout of the first attempt. It doubles, so that slow disks get through.
constexpr Duration kCommitTimeout = 2s;
constexpr int kMaxDoublingCount = 4;
constexpr Duration kCommitRetryDelay = 200ms;

/// Runs `done` after two calls of finish_part(), with a failure if either had one.
struct CallbackJoin {
  void finish_part(const Status& status) {
    std::unique_lock lock(mutex);
    if (outcome) outcome = status;
    if (--pending_count != 0) return;
    lock.unlock();
    std::exchange(done, {})(outcome);
  }

  PositionSync::Callback done;
  Status outcome;
  int pending_count = 2;
  std::mutex mutex;
};

}  // namespace

/// One request to each depot of `quorums`.
struct PositionSync::Attempt {
  void count_depot(DepotId depot) {
    for (Quorum& quorum : quorums) {
      if (std::ranges::count(quorum.depots, depot) != 0) --quorum.required_count;
    }
    std::erase_if(quorums, [](const Quorum& quorum) { return quorum.required_count == 0; });
  }

  void handle_reply(DepotId depot, const Status& status) {
    std::unique_lock lock(mutex);
    if (status) {
      count_depot(depot);
    } else {
      failure = make_error(ErrorCode::kUnavailable, "depot {} has not stored the position: {}",
                           depot, status.error());
    }
    --pending_count;
    if ((pending_count != 0 && !quorums.empty()) || !done) return;
    const Status outcome = quorums.empty() ? Status() : failure;
    Callback callback = std::exchange(done, {});
    lock.unlock();
    callback(outcome);
  }

  std::vector<Quorum> quorums;  ///< Those that are incomplete.
  size_t pending_count = 0;
  Callback done;
  Status failure;
  std::mutex mutex;
};

struct PositionSync::CommitSync {
  ShardId shard = 0;
  std::vector<Quorum> quorums;
  TimePoint deadline;
  std::stop_token stop_token;
  Callback done;
  int attempt_index = 0;
};

void PositionSync::send_position(ShardId shard, std::vector<Quorum> quorums, Duration timeout,
                                 Callback done) {
  if (quorums.empty()) return done({});
  pb::AppendRequest request;
  request.set_allocation(make_id(shard, 0));
  *request.mutable_seen_position() = depots_.get_seen_position(shard);
  // `done` may end the lifetime of this object before the last request is sent.
  std::map<DepotId, std::shared_ptr<DepotConnection>> connections;
  for (const Quorum& quorum : quorums) {
    for (const DepotId depot : quorum.depots) connections[depot] = depots_.get_connection(depot);
  }
  const auto attempt =
      std::make_shared<Attempt>(std::move(quorums), connections.size(), std::move(done));
  for (const auto& [depot, connection] : connections) {
    request.set_depot(depot);
    connection->start_position_sync(request, timeout,
                                    std::bind_front(&Attempt::handle_reply, attempt, depot));
  }
}

void PositionSync::sync_commit(ShardId shard,
                               std::span<const std::shared_ptr<const pb::Segment>> segments,
                               Duration timeout, const std::stop_token& stop_token, Callback done) {
  std::vector<Quorum> quorums;
  for (const auto& segment : segments) {
    Quorum& quorum = quorums.emplace_back(Quorum{.required_count = segment->data_count()});
    for (const auto& fragment : segment->fragments()) quorum.depots.push_back(fragment.depot());
  }
  const auto finish_part =
      std::bind_front(&CallbackJoin::finish_part, std::make_shared<CallbackJoin>(std::move(done)));
  pb::ConfirmedIndex request;
  request.set_index(meta_.get_seen_position(shard).index());
  attempt_commit_sync(std::make_unique<CommitSync>(
      shard, std::move(quorums), Clock::now() + timeout, stop_token, finish_part));
  if (request.index() == 0) return finish_part(Status());
  meta_.call_async(op::kConfirmIndex, shard, request, {.stop_token = stop_token},
                   [finish_part](const Result<pb::ConfirmedIndex>& reply) {
                     finish_part(reply ? Status() : std::unexpected(reply.error()));
                   });
}

void PositionSync::attempt_commit_sync(std::unique_ptr<CommitSync> sync) {
  const ShardId shard = sync->shard;
  std::vector<Quorum> quorums = sync->quorums;
  const Duration timeout =
      kCommitTimeout * (1 << std::min(sync->attempt_index++, kMaxDoublingCount));
  auto handle_outcome = [this, sync = std::move(sync)](const Status& status) mutable {
    if (status || sync->stop_token.stop_requested() || Clock::now() >= sync->deadline)
      return sync->done(status);
    runtime_.post_after(kCommitRetryDelay, [this, sync = std::move(sync)]() mutable {
      attempt_commit_sync(std::move(sync));
    });
  };
  send_position(shard, std::move(quorums), timeout, std::move(handle_outcome));
}

}  // namespace exnode::client
