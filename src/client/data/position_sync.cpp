#include "client/data/position_sync.h"

#include <future>

#include "common/random.h"

namespace exnode::client {
namespace {

constexpr size_t kWitnessCount = 3;
constexpr Duration kCommitTimeout = 2s;
/// A change needs no depot otherwise, so silent ones may stall it no longer than one fault may.
constexpr Duration kChangeTimeout = 400ms;

struct PendingSync {
  std::move_only_function<void()> done;
  std::atomic<int> pending_count;
  std::atomic<int> required_count;
  std::atomic<bool> is_done = false;
};

void send_position(DepotPool& depots, ShardId shard, const std::vector<DepotId>& witnesses,
                   int required_count, Duration timeout, std::move_only_function<void()> done) {
  if (witnesses.empty()) return done();
  pb::AppendRequest request;
  request.set_allocation(make_id(shard, 0));
  *request.mutable_seen_position() = depots.get_seen_position(shard);
  // `done` may end the lifetime of `depots` before the last request is sent.
  std::vector<std::pair<DepotId, std::shared_ptr<DepotConnection>>> connections;
  connections.reserve(witnesses.size());
  for (const DepotId depot : witnesses)
    connections.emplace_back(depot, depots.get_connection(depot));
  const auto sync = std::make_shared<PendingSync>(
      std::move(done), static_cast<int>(witnesses.size()), required_count);
  for (const auto& [depot, connection] : connections) {
    request.set_depot(depot);
    connection->start_position_sync(request, timeout, [sync](const Status& status) {
      const bool is_sufficient = status && --sync->required_count == 0;
      const bool is_last = --sync->pending_count == 0;
      if ((is_sufficient || is_last) && !sync->is_done.exchange(true))
        std::exchange(sync->done, {})();
    });
  }
}

}  // namespace

void sync_seen_position(DepotPool& depots, const pb::Segment& segment,
                        std::move_only_function<void()> done) {
  std::vector<DepotId> witnesses;
  for (const pb::Fragment& fragment : segment.fragments()) witnesses.push_back(fragment.depot());
  send_position(depots, get_shard(segment.id()), witnesses, static_cast<int>(segment.data_count()),
                kCommitTimeout, std::move(done));
}

ChangePositionSync::ChangePositionSync(MetaClient& meta, DepotPool& depots)
    : meta_(meta),
      depots_(depots),
      first_depot_index_(static_cast<uint32_t>(generate_random_id())) {
  meta_.set_change_handler([this](ShardId shard) { sync_position(shard); });
}

ChangePositionSync::~ChangePositionSync() { meta_.set_change_handler({}); }

std::vector<DepotId> ChangePositionSync::select_witnesses() const {
  const auto cluster = depots_.get_cluster();
  const pb::ClusterMap& map = cluster->get_map();
  std::vector<DepotId> witnesses;
  std::vector<std::string_view> hosts;
  // Staging tiers sync fastest, so their depots come first.
  for (const bool selects_staging_tiers : {true, false}) {
    for (int64_t offset = 0; offset < map.depots_size() && witnesses.size() < kWitnessCount;
         ++offset) {
      const pb::DepotInfo& depot =
          map.depots(static_cast<int>((first_depot_index_ + offset) % map.depots_size()));
      const bool is_staging_tier =
          std::ranges::count(map.policies(), depot.tier(), &pb::Policy::staging_tier) != 0;
      if (is_staging_tier != selects_staging_tiers ||
          std::ranges::count(hosts, depot.host()) != 0 || depots_.is_unresponsive(depot.id()))
        continue;
      witnesses.push_back(depot.id());
      hosts.emplace_back(depot.host());
    }
  }
  return witnesses;
}

void ChangePositionSync::sync_position(ShardId shard) const {
  std::promise<void> promise;
  const std::future<void> completion = promise.get_future();
  send_position(depots_, shard, select_witnesses(), 1, kChangeTimeout,
                [promise = std::move(promise)]() mutable { promise.set_value(); });
  completion.wait();
}

}  // namespace exnode::client
