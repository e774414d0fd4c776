#include "client/data/read_channels.h"

#include <mutex>
#include <set>

namespace exnode::client {
namespace {

/// Returns true for the first call with `connection`.
bool register_connection(const std::shared_ptr<DepotConnection>& connection) {
  struct Registry {
    std::mutex mutex;
    std::set<std::weak_ptr<DepotConnection>, std::owner_less<>> connections;
  };
  static auto& registry = *new Registry();  // Never destroyed, because I/O threads use it.
  const std::lock_guard lock(registry.mutex);
  if (!registry.connections.insert(connection).second) return false;
  std::erase_if(registry.connections, [](const auto& entry) { return entry.expired(); });
  return true;
}

}  // namespace

void open_read_channels(DepotPool& depots, const pb::Segment& segment) {
  for (const pb::Fragment& fragment : segment.fragments()) {
    if (!depots.is_up(fragment.depot())) continue;
    const auto connection = depots.get_connection(fragment.depot());
    if (!register_connection(connection)) continue;
    pb::ReadRequest request = make_probe_request(fragment.depot());
    for (const bool is_urgent : {false, true}) {
      request.set_is_urgent(is_urgent);
      connection->start_read(request, [](const Result<pb::ReadReply>&, const Buffer&) {});
    }
  }
}

}  // namespace exnode::client
