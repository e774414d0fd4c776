#include "client/data/position_sync.h"

namespace exnode::client {
namespace {

constexpr int kMaxDepotCount = 3;
constexpr Duration kTimeout = 2s;

struct PendingSync {
  std::move_only_function<void()> done;
  std::atomic<int> pending_count;
  std::atomic<bool> is_done = false;
};

}  // namespace

void sync_seen_position(DepotPool& depots, const pb::Segment& segment,
                        std::move_only_function<void()> done) {
  pb::AppendRequest request;
  request.set_allocation(segment.id());
  *request.mutable_seen_position() = depots.get_seen_position(get_shard(segment.id()));
  // `done` may end the lifetime of both arguments before the last request is sent.
  const int depot_count = std::min(segment.fragments_size(), kMaxDepotCount);
  std::vector<std::pair<DepotId, std::shared_ptr<DepotConnection>>> connections;
  for (int index = 0; index < depot_count; ++index) {
    const DepotId depot = segment.fragments(index).depot();
    connections.emplace_back(depot, depots.get_connection(depot));
  }
  const auto sync = std::make_shared<PendingSync>(std::move(done), depot_count);
  for (const auto& [depot, connection] : connections) {
    request.set_depot(depot);
    connection->start_position_sync(request, kTimeout, [sync](const Status& status) {
      const bool is_last = --sync->pending_count == 0;
      if ((status || is_last) && !sync->is_done.exchange(true)) std::exchange(sync->done, {})();
    });
  }
}

}  // namespace exnode::client
