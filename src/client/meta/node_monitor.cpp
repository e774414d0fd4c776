#include "client/meta/node_monitor.h"

#include <algorithm>

#include "client/meta/protocol.h"
#include "common/random.h"

namespace exnode::client {
namespace {

constexpr Duration kHeartbeatTimeout = meta_protocol::kIdleHoldTime + 2s;
constexpr Duration kMapFetchTimeout = 1s;
/// The mean delay before a failed heartbeat is repeated grows from 0 by a step, up to a limit.
constexpr Duration kRetryDelayStep = 25ms;
constexpr Duration kMaxRetryDelay = 400ms;

}  // namespace

NodeMonitor::NodeMonitor(ClientContext& context, Observer& observer,
                         const std::vector<std::string>& seed_addresses)
    : context_(context), observer_(observer) {
  for (const std::string& address : seed_addresses) {
    nodes_.emplace(address, std::make_shared<NodeLink>(context_, address));
  }
}

void NodeMonitor::tick() {
  if (context_.maps->get_version() > followed_map_version_) {
    const auto view = context_.maps->get_view();
    followed_map_version_ = view->get_map().version();
    std::vector<std::string> addresses;
    for (const auto& node : view->get_map().meta_nodes()) addresses.push_back(node.address());
    set_addresses(addresses);
  }
  const TimePoint now = Clock::now();
  for (const auto& [address, node] : nodes_) {
    if (!node->is_heartbeat_open && now >= node->retry_time) send_heartbeat(node);
  }
  fetch_newer_map();
}

void NodeMonitor::set_addresses(const std::vector<std::string>& addresses) {
  const size_t removed_count = std::erase_if(nodes_, [&](const auto& entry) {
    entry.second->is_removed = std::ranges::count(addresses, entry.first) == 0;
    return entry.second->is_removed;
  });
  for (const std::string& address : addresses) {
    if (!nodes_.contains(address)) nodes_[address] = std::make_shared<NodeLink>(context_, address);
  }
  if (removed_count > 0) observer_.handle_route_change();
}

Route NodeMonitor::find_route(ShardId shard) const {
  Route route;
  for (const auto& [address, node] : nodes_) {
    const auto term = node->leader_terms.find(shard);
    if (term != node->leader_terms.end() && term->second > route.term) route = {node, term->second};
  }
  return route;
}

void NodeMonitor::send_heartbeat(const std::shared_ptr<NodeLink>& node) {
  pb::HeartbeatRequest request;
  request.set_cluster_id(context_.maps->get_cluster_id());
  request.set_map_version(node->map_version);
  request.set_leadership_version(node->leadership_version);
  observer_.add_sessions(*node, request);
  node->is_heartbeat_open = true;
  auto callback =
      context_.make_locked([this, node, number = ++node->heartbeat_count,
                            send_time = Clock::now()](const Result<pb::HeartbeatReply>& reply) {
        if (!node->is_removed) handle_heartbeat_reply(node, number, send_time, reply);
      });
  context_.mutex.defer([node, request = std::move(request),
                        callback = std::move(callback)]() mutable {
    node->channel.call_async(meta_protocol::kHeartbeat, request, kHeartbeatTimeout,
                             [callback = std::move(callback)](
                                 Result<pb::HeartbeatReply> reply) mutable { callback(reply); });
  });
}

void NodeMonitor::handle_heartbeat_reply(const std::shared_ptr<NodeLink>& node,
                                         uint64_t heartbeat_number, TimePoint send_time,
                                         const Result<pb::HeartbeatReply>& reply) {
  const bool is_latest = heartbeat_number == node->heartbeat_count;
  if (is_latest) node->is_heartbeat_open = false;
  if (!reply) {
    if (!is_latest) return;
    last_error_ = reply.error();
    node->refuses_client = last_error_.code == ErrorCode::kPermissionDenied;
    node->retry_time =
        Clock::now() + node->retry_delay * static_cast<int>(50 + generate_random_id() % 100) / 100;
    node->retry_delay = std::min(node->retry_delay + kRetryDelayStep, kMaxRetryDelay);
    node->map_version = 0;
    node->leadership_version = 0;
    if (!std::exchange(node->leader_terms, {}).empty()) observer_.handle_route_change();
    return;
  }
  node->retry_delay = {};
  node->refuses_client = false;
  for (const auto& update : reply->sessions()) observer_.handle_session_update(update, send_time);
  // Only the latest request stated the leadership version that this link holds.
  if (!is_latest) return;
  node->map_version = reply->map_version();
  if (reply->leadership_version() != node->leadership_version) {
    node->leadership_version = reply->leadership_version();
    node->leader_terms = {reply->leader_terms().begin(), reply->leader_terms().end()};
    observer_.handle_route_change();
  }
  fetch_newer_map();
  // Runs after the listener, which has often sent a heartbeat with its acknowledgement by then.
  context_.mutex.defer(context_.make_locked([this, node] {
    if (!node->is_heartbeat_open) send_heartbeat(node);
  }));
}

bool NodeMonitor::is_refused() const {
  bool has_refusal = false;
  for (const auto& [address, node] : nodes_) {
    if (node->retry_delay == Duration::zero()) return false;
    has_refusal |= node->refuses_client;
  }
  return has_refusal;
}

void NodeMonitor::request_map(uint64_t version) {
  if (const auto leader = find_route(kRootShard).node) {
    leader->map_version = std::max(leader->map_version, version);
  }
  next_fetch_time_ = {};
  fetch_newer_map();
}

void NodeMonitor::fetch_newer_map() {
  if (is_fetching_map_ || nodes_.empty() || Clock::now() < next_fetch_time_) return;
  const auto node = std::ranges::max_element(nodes_, {}, [](const auto& entry) {
                      return entry.second->map_version;
                    })->second;
  if (node->map_version <= context_.maps->get_version()) return;
  is_fetching_map_ = true;
  auto finish_fetch = context_.make_locked([this, node](const Result<pb::Empty>& reply) {
    is_fetching_map_ = false;
    const auto view = context_.maps->get_view();
    const int depot_count = view ? view->get_map().depots_size() : 0;
    next_fetch_time_ =
        Clock::now() + std::max(depot_count, 1) * meta_protocol::kMapIntervalPerDepot;
    if (reply) return tick();
    last_error_ = reply.error();
    node->map_version = 0;
  });
  context_.mutex.defer([node, maps = context_.maps, finish_fetch] {
    node->channel.call_async(
        meta_protocol::kGetMap, {}, kMapFetchTimeout,
        [maps, finish = finish_fetch](Result<pb::Empty> reply, Buffer payload) mutable {
          pb::ClusterMap map;
          if (reply && map.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
            maps->offer_map(std::move(map));
          }
          finish(reply);
        });
  });
}

std::vector<std::shared_ptr<NodeLink>> NodeMonitor::list_nodes() const {
  std::vector<std::shared_ptr<NodeLink>> nodes;
  nodes.reserve(nodes_.size());
  for (const auto& [address, node] : nodes_) nodes.push_back(node);
  return nodes;
}

}  // namespace exnode::client
