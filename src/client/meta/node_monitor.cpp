#include "client/meta/node_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/random.h"
#include "common/recovery_rank.h"
#include "protocol/leadership_version.h"

namespace exnode::client {
namespace {

constexpr Duration kHeartbeatTimeout = meta_protocol::kIdleHoldTime + 2s;
/// It doubles with each timeout, as a repeated fetch adds to the queue of a busy node.
constexpr Duration kFirstMapFetchTimeout = 1s;
constexpr int kMaxTimeoutDoublingCount = 4;
/// The mean delay before a failed heartbeat is repeated grows from 0 by a step, up to a limit.
constexpr Duration kRetryDelayStep = 25ms;
constexpr Duration kMaxRetryDelay = 400ms;
/// Also the timeout of a probe.
constexpr Duration kProbeInterval = 1s;
/// How long the direct probe may be unanswered before one goes through a peer.
constexpr Duration kRelayProbeDelay = 150ms;
/// How long that may take if TCP has acknowledged the probe, which a failed proxy would do too.
constexpr Duration kAcknowledgedSilenceTimeout = 2s;
/// After this long without a leader of shard 0, the nodes of the map may have been replaced.
constexpr Duration kSeedDelay = 2s;

/// `base` is the map whose digest the request has named.
Result<std::shared_ptr<const ClusterView>> decode_map(const pb::GetMapReply& reply,
                                                      const Buffer& payload,
                                                      const ClusterView* base) {
  pb::ClusterMap map;
  if (!map.ParseFromArray(payload.data(), static_cast<int>(payload.size())) ||
      (reply.has_only_changed_depots() && base == nullptr)) {
    return make_error(ErrorCode::kCorrupt, "cannot decode a cluster map of {} bytes",
                      payload.size());
  }
  if (reply.has_only_changed_depots()) {
    auto depots = base->get_map().depots();
    depots.Swap(map.mutable_depots());
    auto changed = depots.begin();
    for (pb::DepotInfo& depot : *map.mutable_depots()) {
      if (changed != depots.end() && changed->id() == depot.id()) depot = std::move(*changed++);
    }
  }
  return std::make_shared<const ClusterView>(std::move(map));
}

}  // namespace

NodeMonitor::NodeMonitor(ClientContext& context, Observer& observer,
                         const std::vector<std::string>& seed_addresses)
    : context_(context), observer_(observer), seed_addresses_(seed_addresses) {
  add_addresses(seed_addresses);
}

void NodeMonitor::tick() {
  if (context_.maps->get_version() > followed_map_version_) {
    const auto view = context_.maps->get_view();
    followed_map_version_ = view->get_map().version();
    std::vector<std::string> addresses;
    for (const auto& node : view->get_map().meta_nodes()) addresses.push_back(node.address());
    set_addresses(addresses);
    are_revocations_current_ = false;
  }
  if (!are_revocations_current_) update_revocations();
  const TimePoint now = Clock::now();
  if (find_route(kRootShard).node) root_route_time_ = now;
  if (now > root_route_time_ + kSeedDelay) add_addresses(seed_addresses_);
  for (const auto& [address, node] : nodes_) {
    if (!node->is_heartbeat_open && now >= node->retry_time) send_heartbeat(node);
    probe_paths(node, now);
  }
  fetch_newer_map();
}

void NodeMonitor::update_revocations() {
  const auto view = context_.maps->get_view();
  if (!view) return;
  const pb::ClusterMap& map = view->get_map();
  // A node that has missed a revocation has an older map, which must not undo it.
  const auto confirming_count = std::ranges::count_if(nodes_, [&](const auto& entry) {
    return entry.second->map_version != 0 && entry.second->map_version <= map.version();
  });
  are_revocations_current_ = 2 * confirming_count > map.meta_nodes_size();
  rpc::RevocationList& revocations = context_.credentials.get_revocations();
  std::vector<uint64_t> serials(map.revoked_serials().begin(), map.revoked_serials().end());
  const Status status = are_revocations_current_ ? revocations.replace_serials(std::move(serials))
                                                 : revocations.add_serials(std::move(serials));
  if (!status) spdlog::warn("a restart will forget the revoked certificates: {}", status.error());
}

void NodeMonitor::probe_paths(const std::shared_ptr<NodeLink>& node, TimePoint now) {
  const bool is_silent = now >= node->reply_deadline;
  if ((is_silent || node->relay) && now >= node->next_direct_probe_time) {
    node->direct_probe_time = now;
    node->next_direct_probe_time = now + kProbeInterval;
    node->next_relay_probe_time = std::max(node->next_relay_probe_time, now + kRelayProbeDelay);
    send_probe(node, nullptr);
  }
  if (!is_silent || now < node->next_relay_probe_time) return;
  // The node is slow, and a relay would only repeat all calls.
  if (!node->relay && now < node->reply_deadline + kAcknowledgedSilenceTimeout &&
      node->channel->sample_activity().acknowledgment_time > node->direct_probe_time) {
    return;
  }
  std::vector<std::shared_ptr<rpc::Channel>> peers;
  for (const auto& [address, peer] : nodes_) {
    if (!peer->relay && now < peer->reply_deadline) peers.push_back(peer->channel);
  }
  if (peers.empty()) return;
  node->next_relay_probe_time = now + kProbeInterval;
  // The current relay goes first, since the reply may only be slow.
  const auto relay = std::ranges::find(peers, node->relay);
  send_probe(node, relay != peers.end() && now < node->reply_deadline + kProbeInterval
                       ? *relay
                       : peers[node->relay_probe_count++ % peers.size()]);
}

void NodeMonitor::send_probe(const std::shared_ptr<NodeLink>& node,
                             const std::shared_ptr<rpc::Channel>& via) {
  auto callback = context_.make_locked(
      [this, node, via, send_time = Clock::now()](const Result<pb::Empty>& reply) {
        if (!reply || node->is_removed) return;
        (via ? node->next_relay_probe_time : node->next_direct_probe_time) = {};
        if (via && Clock::now() < node->reply_deadline) return;  // The current path has answered.
        node->record_reply(send_time);
        if (std::exchange(node->relay, via) == via) return;
        spdlog::info("reaching metadata node {} {}", node->channel->get_address(),
                     via ? "through " + via->get_address() : "directly again");
        send_heartbeat(node);
        observer_.handle_route_change();
      });
  node->call_async(via, meta_protocol::kProbe, {}, kProbeInterval,
                   [callback](Result<pb::Empty> reply) mutable { callback(reply); });
}

void NodeMonitor::add_addresses(const std::vector<std::string>& addresses) {
  for (const std::string& address : addresses) {
    if (!nodes_.contains(address)) nodes_[address] = std::make_shared<NodeLink>(context_, address);
  }
}

void NodeMonitor::set_addresses(const std::vector<std::string>& addresses) {
  const size_t removed_count = std::erase_if(nodes_, [&](const auto& entry) {
    entry.second->is_removed = std::ranges::count(addresses, entry.first) == 0;
    return entry.second->is_removed;
  });
  add_addresses(addresses);
  if (removed_count > 0) observer_.handle_route_change();
}

Route NodeMonitor::find_route(ShardId shard) const {
  Route route;
  for (const auto& [address, node] : nodes_) {
    const auto term = node->leader_terms.find(shard);
    if (term != node->leader_terms.end() && term->second > route.term) {
      route = {node, term->second, node->relay,
               meta_protocol::get_incarnation(node->leadership_version)};
    }
  }
  return raft::get_recovery_rank(route.term) < get_recovery_rank(shard) ? Route() : route;
}

void NodeMonitor::record_recovery_ranks(const NodeLink& node) {
  for (const auto& [shard, term] : node.leader_terms) {
    const uint64_t rank = raft::get_recovery_rank(term);
    if (rank > get_recovery_rank(shard)) recovery_ranks_[shard] = rank;
  }
}

uint64_t NodeMonitor::get_recovery_rank(ShardId shard) const {
  const auto entry = recovery_ranks_.find(shard);
  return entry == recovery_ranks_.end() ? 0 : entry->second;
}

void NodeMonitor::send_heartbeat(const std::shared_ptr<NodeLink>& node) {
  pb::HeartbeatRequest request;
  request.set_cluster_id(context_.maps->get_cluster_id());
  request.set_map_version(node->map_version);
  request.set_leadership_version(node->leadership_version);
  request.mutable_recovery_ranks()->insert(recovery_ranks_.begin(), recovery_ranks_.end());
  request.set_allows_long_hold(node->offers_long_hold);
  observer_.add_sessions(*node, request);
  node->is_heartbeat_open = true;
  const TimePoint send_time = Clock::now();
  node->heartbeat_hold_time = node->leadership_version == 0 ? Duration()
                              : request.sessions().empty()  ? meta_protocol::kIdleHoldTime
                              : node->offers_long_hold      ? meta_protocol::kLongRenewalHoldTime
                                                            : meta_protocol::kRenewalHoldTime;
  node->expect_reply(send_time, node->heartbeat_hold_time);
  auto callback = context_.make_locked([this, node, number = ++node->heartbeat_count,
                                        send_time](const Result<pb::HeartbeatReply>& reply) {
    if (!node->is_removed) handle_heartbeat_reply(node, number, send_time, reply);
  });
  node->call_async(node->relay, meta_protocol::kHeartbeat, std::move(request), kHeartbeatTimeout,
                   [callback = std::move(callback)](Result<pb::HeartbeatReply> reply) mutable {
                     callback(reply);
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
  if (is_latest) node->heartbeat_hold_time = meta_protocol::kIdleHoldTime;  // Until the next one.
  node->record_reply(send_time);
  node->retry_delay = {};
  node->refuses_client = false;
  if (meta_protocol::get_incarnation(reply->leadership_version()) ==
      meta_protocol::get_incarnation(node->leadership_version)) {
    for (const auto& update : reply->sessions()) observer_.handle_session_update(update, send_time);
  }
  // Only the latest request stated the leadership version that this link holds.
  if (!is_latest) return;
  node->map_version = reply->map_version();
  node->map_recovery_rank = reply->map_recovery_rank();
  node->offers_long_hold = reply->offers_long_hold();
  if (reply->leadership_version() != node->leadership_version) {
    node->leadership_version = reply->leadership_version();
    node->leader_terms = {reply->leader_terms().begin(), reply->leader_terms().end()};
    record_recovery_ranks(*node);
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
    leader->map_recovery_rank = get_recovery_rank(kRootShard);
  }
  next_fetch_time_ = {};
  fetch_newer_map();
}

void NodeMonitor::fetch_newer_map() {
  if (is_fetching_map_ || nodes_.empty() || Clock::now() < next_fetch_time_) return;
  // A group that a forced recovery has replaced may still issue maps with higher versions.
  const uint64_t leader_rank = get_recovery_rank(kRootShard);
  const auto get_order = [&](const auto& entry) {
    const NodeLink& link = *entry.second;
    return std::pair(link.map_version != 0 && link.map_recovery_rank >= leader_rank,
                     link.map_version);
  };
  const auto node = std::ranges::max_element(nodes_, {}, get_order)->second;
  if (node->map_version <= context_.maps->get_version()) return;
  if (const auto cached = context_.maps->get_view();
      cached &&
      node->map_recovery_rank < std::min(leader_rank, cached->get_map().recovery_rank())) {
    return;
  }
  is_fetching_map_ = true;
  using FetchedView = Result<std::shared_ptr<const ClusterView>>;
  auto finish_fetch =
      context_.make_locked([this, node](const FetchedView& fetched, uint64_t depot_digest) {
        is_fetching_map_ = false;
        const auto view = context_.maps->get_view();
        const int depot_count = view ? view->get_map().depots_size() : 0;
        next_fetch_time_ =
            Clock::now() + std::max(depot_count, 1) * meta_protocol::kMapIntervalPerDepot;
        const bool is_timeout = !fetched && fetched.error().code == ErrorCode::kTimeout;
        fetch_timeout_count_ = is_timeout ? fetch_timeout_count_ + 1 : 0;
        if (fetched) {
          fetched_view_ = *fetched;
          depot_digest_ = depot_digest;
          return tick();
        }
        last_error_ = fetched.error();
        node->map_version = 0;
      });
  pb::GetMapRequest request;
  request.set_depot_digest(depot_digest_);
  node->call_async(
      node->relay, meta_protocol::kGetMap, request,
      kFirstMapFetchTimeout * (1 << std::min(fetch_timeout_count_, kMaxTimeoutDoublingCount)),
      [maps = context_.maps, base = fetched_view_, finish_fetch](Result<pb::GetMapReply> reply,
                                                                 Buffer payload) mutable {
        if (!reply) return finish_fetch(FetchedView(std::unexpect, reply.error()), uint64_t{0});
        const FetchedView view = decode_map(*reply, payload, base.get());
        if (view) maps->offer_view(*view);
        finish_fetch(view, reply->depot_digest());
      });
}

std::vector<std::shared_ptr<NodeLink>> NodeMonitor::list_nodes() const {
  std::vector<std::shared_ptr<NodeLink>> nodes;
  nodes.reserve(nodes_.size());
  for (const auto& [address, node] : nodes_) nodes.push_back(node);
  return nodes;
}

}  // namespace exnode::client
