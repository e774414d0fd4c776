#include "client/data/position_sync.h"

#include <future>

#include "common/random.h"

namespace exnode::client {
namespace {

constexpr size_t kWitnessCount = 3;
// The timeouts of the first attempts. They double, so that slow disks get through.
constexpr Duration kCommitTimeout = 2s;
constexpr Duration kChangeTimeout = 400ms;
constexpr int kMaxDoublingCount = 4;
constexpr Duration kCommitRetryDelay = 200ms;

Duration get_attempt_timeout(Duration first_timeout, int attempt_index) {
  return first_timeout * (1 << std::min(attempt_index, kMaxDoublingCount));
}

}  // namespace

/// One request to each depot of `quorums`.
struct PositionSync::Attempt {
  void count_witness(DepotId depot) {
    for (Quorum& quorum : quorums) {
      if (std::ranges::count(quorum.depots, depot) != 0) --quorum.required_count;
    }
    std::erase_if(quorums, [](const Quorum& quorum) { return quorum.required_count == 0; });
  }

  void handle_reply(DepotId depot, const Status& status) {
    std::unique_lock lock(mutex);
    // An older program lacks the method, and must not stop writes during an upgrade.
    if (status || status.error().code == ErrorCode::kUnsupportedVersion) {
      count_witness(depot);
    } else if (status.error().code == ErrorCode::kNoSpace) {
      full_depots.push_back(depot);
    } else {
      failure = make_error(ErrorCode::kUnavailable, "depot {} has not stored the position: {}",
                           depot, status.error());
    }
    // Deleting must work on full disks. Such a depot keeps the position in memory, so it counts if
    // no other has stored it.
    if (--pending_count == 0) {
      for (const DepotId full_depot : full_depots) count_witness(full_depot);
    }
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
  std::vector<DepotId> full_depots;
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

PositionSync::PositionSync(MetaClient& meta, DepotPool& depots, rpc::Runtime& runtime)
    : meta_(meta),
      depots_(depots),
      runtime_(runtime),
      first_depot_index_(static_cast<uint32_t>(generate_random_id())) {
  meta_.set_witness_handler(std::bind_front(&PositionSync::sync_change, this));
}

PositionSync::~PositionSync() { meta_.set_witness_handler({}); }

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
  attempt_commit_sync(std::make_unique<CommitSync>(
      shard, std::move(quorums), Clock::now() + timeout, stop_token, std::move(done)));
}

void PositionSync::attempt_commit_sync(std::unique_ptr<CommitSync> sync) {
  const ShardId shard = sync->shard;
  std::vector<Quorum> quorums = sync->quorums;
  const Duration timeout = get_attempt_timeout(kCommitTimeout, sync->attempt_index++);
  auto handle_outcome = [this, sync = std::move(sync)](const Status& status) mutable {
    if (status || sync->stop_token.stop_requested() || Clock::now() >= sync->deadline)
      return sync->done(status);
    runtime_.post_after(kCommitRetryDelay, [this, sync = std::move(sync)]() mutable {
      attempt_commit_sync(std::move(sync));
    });
  };
  send_position(shard, std::move(quorums), timeout, std::move(handle_outcome));
}

std::vector<DepotId> PositionSync::select_witnesses(bool is_retry) const {
  const auto cluster = depots_.get_cluster();
  const pb::ClusterMap& map = cluster->get_map();
  const int64_t first_index =
      is_retry ? static_cast<uint32_t>(generate_random_id()) : first_depot_index_;
  std::vector<DepotId> witnesses;
  // Staging tiers sync fastest, so the first attempt prefers their depots.
  for (const bool selects_preferred_depots : {true, false}) {
    for (int offset = 0; offset < map.depots_size() && witnesses.size() < kWitnessCount; ++offset) {
      const pb::DepotInfo& depot =
          map.depots(static_cast<int>((first_index + offset) % map.depots_size()));
      const bool is_preferred = is_retry || std::ranges::count(map.policies(), depot.tier(),
                                                               &pb::Policy::staging_tier) != 0;
      if (is_preferred == selects_preferred_depots && !depots_.is_unresponsive(depot.id()))
        witnesses.push_back(depot.id());
    }
  }
  return witnesses;
}

bool PositionSync::sync_change(ShardId shard, int attempt_index) {
  std::vector<DepotId> witnesses = select_witnesses(attempt_index > 0);
  if (witnesses.empty()) return depots_.get_cluster()->get_map().depots().empty();
  std::promise<bool> promise;
  std::future<bool> is_stored = promise.get_future();
  send_position(shard, {{std::move(witnesses)}}, get_attempt_timeout(kChangeTimeout, attempt_index),
                [promise = std::move(promise)](const Status& status) mutable {
                  promise.set_value(status.has_value());
                });
  return is_stored.get();
}

}  // namespace exnode::client
