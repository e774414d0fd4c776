#include "client/meta/remote_meta_client.h"

#include <fmt/ranges.h>

#include <future>

#include "client/latency_reporter.h"
#include "client/meta/change_confirmer.h"
#include "client/meta/seen_positions.h"
#include "client/meta/shard_client.h"
#include "common/polling.h"
#include "protocol/meta_protocol.h"
#include "protocol/operations/cluster.h"
#include "protocol/operations/namespace.h"

namespace exnode::client {
namespace {

/// The resolution of timeouts, cancellation and reconnection.
constexpr Duration kTickInterval = 50ms;
/// A depot holds no cache lease, and hundreds of idle ones would spend most of their CPU on ticks.
constexpr Duration kDepotTickInterval = 250ms;
constexpr Duration kCloseSessionTimeout = 1s;
constexpr Duration kReleaseCheckTimeout = 2s;
/// Bounds the wait for a map from nodes that keep sending other bytes.
constexpr Duration kMaxConnectDuration = 60s;

/// The state of a client, which callbacks in progress keep alive.
struct ClientCore final : NodeMonitor::Observer, std::enable_shared_from_this<ClientCore> {
  using RawCallback = MetaClient::RawCallback;

  ClientCore(const std::vector<std::string>& seed_addresses, rpc::Runtime& runtime,
             const rpc::Credentials& credentials, std::shared_ptr<MapCache> maps)
      : context{runtime, credentials, std::move(maps)}, monitor(context, *this, seed_addresses) {}

  ShardClient& get_shard_client(ShardId shard) {
    auto& client = shards[shard];
    if (!client) {
      client = std::make_unique<ShardClient>(context, monitor, shard);
      leases[shard] = &client->get_leases();
      client->update_route();
    }
    return *client;
  }

  void start_call(const op::Descriptor& operation, ShardId shard, std::string body,
                  const CallOptions& options, RawCallback callback) {
    const std::lock_guard lock(context.mutex);
    if (!context.is_closing && shard < meta_protocol::kMaxShardCount) {
      std::shared_ptr<bool> is_confirmed;
      if (context.credentials.get_identity().role == rpc::Role::kMount &&
          needs_confirmation(operation, options)) {
        is_confirmed = std::make_shared<bool>();
        callback = add_confirmation(operation, shard, options, is_confirmed, std::move(callback));
      }
      return get_shard_client(shard).start_call(operation, std::move(body), options,
                                                std::move(callback), std::move(is_confirmed));
    }
    if (options.receipt != nullptr) {
      *options.receipt = std::make_shared<HeldLeases>(shard)->make_receipt({}, {});
    }
    auto error = context.is_closing
                     ? make_error(ErrorCode::kCancelled, "the metadata client is closing")
                     : make_error(ErrorCode::kNotFound, "no shard has ID {}", shard);
    context.runtime.post([callback = std::move(callback), error]() mutable { callback(error); });
  }

  /// Returns a callback for a command that passes its reply to `callback` once it is confirmed.
  RawCallback add_confirmation(const op::Descriptor& operation, ShardId shard,
                               const CallOptions& options, std::shared_ptr<const bool> is_confirmed,
                               RawCallback callback) {
    return [weak = weak_from_this(), operation, shard, is_confirmed = std::move(is_confirmed),
            limits = CallOptions{.timeout = options.timeout, .stop_token = options.stop_token},
            earlier_index = get_shard_client(shard).get_position().index(),
            callback = std::move(callback)](Result<std::string> reply) mutable {
      if (!reply) return callback(std::move(reply));
      const auto self = weak.lock();
      if (!self)
        return callback(make_error(ErrorCode::kCancelled, "the metadata client has closed"));
      std::unique_lock lock(self->context.mutex);
      const uint64_t index = self->get_shard_client(shard).get_position().index();
      const std::stop_token& token = self->context.abandonment_token;
      if (operation.properties.is_destructive && token.stop_possible() && !token.stop_requested())
        limits = {.stop_token = token};
      lock.unlock();
      const auto send = [self, limits](ShardId target, std::string body, RawCallback done) {
        self->start_call(op::kConfirmIndex, target, std::move(body), limits, std::move(done));
      };
      // A shard that was rolled back does not advance the position of a client that has seen the
      // lost state, and accepts only administrative commands from it.
      std::optional<uint64_t> unconfirmed_index = index == earlier_index ? 0 : index;
      if (*is_confirmed) unconfirmed_index.reset();
      confirm_change(send, operation, shard, unconfirmed_index, std::move(*reply),
                     std::move(callback));
    };
  }

  void tick() {
    monitor.tick();
    const TimePoint now = Clock::now();
    for (const auto& [id, shard] : shards) shard->tick(now);
  }

  void handle_route_change() override {
    for (const auto& [id, shard] : shards) shard->update_route();
  }
  void add_sessions(const NodeLink& node, pb::HeartbeatRequest& request) override {
    for (const auto& [id, shard] : shards) shard->add_session(node, request);
    if (node.leadership_version != 0) return;
    pb::SeenPositions& positions = *request.mutable_seen_positions() = collect_positions();
    positions.set_map_version(context.maps->get_version());
  }
  pb::SeenPositions collect_positions() const {
    if (stored_positions) return stored_positions->get_positions();
    SeenPositions positions;
    for (const auto& [id, shard] : shards) {
      positions.add_position(context.maps->get_cluster_id(), id, shard->get_position());
    }
    return positions.get_positions();
  }
  void handle_session_update(const pb::SessionUpdate& update, TimePoint send_time) override {
    const auto shard = shards.find(get_shard(update.session()));
    if (shard != shards.end()) shard->second->handle_session_update(update, send_time);
  }

  ClientContext context;
  NodeMonitor monitor;
  std::shared_ptr<const SeenPositions> stored_positions;  ///< Only a depot has them.
  std::map<ShardId, std::unique_ptr<ShardClient>> shards;
  std::array<std::atomic<const HeldLeases*>, meta_protocol::kMaxShardCount> leases{};
};

class RemoteMetaClient final : public MetaClient {
 public:
  explicit RemoteMetaClient(std::shared_ptr<ClientCore> core)
      : core_(std::move(core)), context_(core_->context) {
    context_.owner = core_;
    auto tick = context_.make_locked([core = core_.get()] { core->tick(); });
    tick();
    const bool is_depot = context_.credentials.get_identity().role == rpc::Role::kDepot;
    timer_ =
        context_.runtime.start_periodic_timer(is_depot ? kDepotTickInterval : kTickInterval, tick);
  }

  ~RemoteMetaClient() override {
    set_lease_listener(nullptr);
    set_signal_handler({});
    close_sessions();
    timer_.cancel();
    std::vector<std::shared_ptr<NodeLink>> nodes;
    {
      const std::lock_guard lock(context_.mutex);
      context_.is_closed = true;
      for (const auto& [id, shard] : core_->shards) shard->cancel_calls();
      nodes = core_->monitor.list_nodes();
    }
    for (const auto& node : nodes) node->channel->close();
  }

  Result<std::string> call_raw(const op::Descriptor& operation, ShardId shard, std::string body,
                               const CallOptions& options) override {
    CHECK(!rpc::Runtime::is_io_thread());
    const TimePoint start_time = Clock::now();
    std::promise<Result<std::string>> promise;
    auto future = promise.get_future();
    call_raw_async(operation, shard, std::move(body), options,
                   [promise = std::move(promise)](Result<std::string> reply) mutable {
                     promise.set_value(std::move(reply));
                   });
    const AdaptiveWait wait;
    wait.poll_until([&] { return future.wait_for(0s) == std::future_status::ready; });
    Result<std::string> reply = future.get();
    // Only blocking calls count, as no job waits for the others.
    const bool is_command = operation.kind == op::Kind::kCommand;
    if (!options.user && (is_command || operation.kind == op::Kind::kQuery) &&
        operation.properties.latency_class != op::LatencyClass::kIgnored) {
      // Listings get their own baseline, because a page takes as long as dozens of lookups. Against
      // the lookups' p99, each would count as slow (journal/small-file-limits.md).
      record_job_latency(is_command ? RequestKind::kCommand : RequestKind::kQuery,
                         operation.id == op::kReadDirectory.id ? "listing" : "",
                         Clock::now() - start_time);
    }
    return reply;
  }

  void call_raw_async(const op::Descriptor& operation, ShardId shard, std::string body,
                      const CallOptions& options, RawCallback callback) override {
    core_->start_call(operation, shard, std::move(body), options, std::move(callback));
  }

  std::shared_ptr<const ClusterView> get_cluster() const override {
    return context_.maps->get_view();
  }

  Result<std::shared_ptr<const ClusterView>> refresh_cluster(Duration timeout) override {
    const TimePoint deadline = Clock::now() + timeout;
    const uint64_t version =
        TRY(call(op::kGetMapVersion, kRootShard, {}, {.timeout = timeout})).version();
    {
      const std::lock_guard lock(context_.mutex);
      core_->monitor.request_map(version);
    }
    if (!context_.maps->wait_for_version(version, deadline)) {
      return make_error(ErrorCode::kTimeout, "cannot fetch version {} of the cluster map", version);
    }
    return get_cluster();
  }

  Result<SessionId> get_session(ShardId shard, const CallOptions& options) override {
    for (;;) {
      {
        const std::lock_guard lock(context_.mutex);
        const auto client = core_->shards.find(shard);
        const SessionId session = client == core_->shards.end() ? 0 : client->second->get_session();
        if (session != 0 && !context_.close_times.contains(session)) return session;
      }
      TRY(call(op::kCheckSession, shard, {}, options));
    }
  }

  std::shared_ptr<void> register_lock(SessionId session) override {
    const std::lock_guard lock(context_.mutex);
    ++context_.lock_counts[session];
    return {this, context_.make_locked([&counts = context_.lock_counts, session](void*) {
              if (--counts.at(session) == 0) counts.erase(session);
            })};
  }

  void set_abandonment_token(const std::stop_token& token) override {
    const std::lock_guard lock(context_.mutex);
    context_.abandonment_token = token;
  }

  bool is_refreshing_quotas(std::thread::id thread) override {
    const std::lock_guard lock(context_.mutex);
    return context_.quota_waiters.contains(thread);
  }

  bool has_leader(ShardId shard) override {
    const std::lock_guard lock(context_.mutex);
    const Route route = core_->monitor.find_route(shard);
    return route.node && Clock::now() < route.node->reply_deadline;
  }

  bool can_claim_intents(ShardId shard) override {
    if (get_cluster()->get_map().format_version() < 4) return false;
    const std::lock_guard lock(context_.mutex);
    const auto client = core_->shards.find(shard);
    return client != core_->shards.end() && client->second->has_recent_mark();
  }

  pb::ObservationMark get_observation_mark(ShardId shard) override {
    const std::lock_guard lock(context_.mutex);
    const auto client = core_->shards.find(shard);
    return client == core_->shards.end() ? pb::ObservationMark() : client->second->get_mark();
  }

  pb::LineagePosition get_seen_position(ShardId shard) override {
    const std::lock_guard lock(context_.mutex);
    const auto client = core_->shards.find(shard);
    return client == core_->shards.end() ? pb::LineagePosition() : client->second->get_position();
  }

  Duration get_remaining(const Lease& lease) const override {
    const HeldLeases* leases = core_->leases.at(lease.shard);
    return leases == nullptr ? Duration::zero() : leases->get_remaining(lease, Clock::now());
  }

  bool has_ended(const Lease& lease) const override {
    const HeldLeases* leases = core_->leases.at(lease.shard);
    return leases == nullptr || leases->has_ended(lease, Clock::now());
  }

  bool awaits_renewal(ShardId shard) const override {
    const HeldLeases* leases = core_->leases.at(shard);
    return leases != nullptr && leases->is_lapsed(Clock::now());
  }

  void set_lease_listener(LeaseListener* listener) override {
    const std::lock_guard lock(context_.listener_mutex);
    context_.lease_listener = listener;
  }

  void set_signal_handler(std::function<void(ShardId, op::Signal)> handler) override {
    const std::lock_guard lock(context_.listener_mutex);
    context_.signal_handler = std::move(handler);
  }

  void set_unlinked_handler(const std::function<void(UnlinkedNotice)>& handler) override {
    const std::lock_guard lock(context_.listener_mutex);
    context_.unlinked_handler = handler;
  }

  void set_layout_handler(const std::function<void(const LayoutChange&)>& handler) override {
    const std::lock_guard lock(context_.listener_mutex);
    context_.layout_handler = handler;
  }

  Error get_last_error() {
    const std::lock_guard lock(context_.mutex);
    return core_->monitor.get_last_error();
  }

  /// Returns when a node last accepted or used a connection that is still open.
  TimePoint get_contact_time() {
    std::unique_lock lock(context_.mutex);
    const auto nodes = core_->monitor.list_nodes();
    lock.unlock();
    TimePoint contact_time;
    for (const auto& node : nodes) {
      const rpc::Activity activity = node->channel->sample_activity();
      if (activity.connect_time != TimePoint())
        contact_time = std::max({contact_time, activity.connect_time, activity.contact_time});
    }
    return contact_time;
  }

 private:
  /// Spares the shards from waiting for this client's leases and from evicting it.
  void close_sessions() {
    std::vector<std::future<void>> replies;
    {
      const std::lock_guard lock(context_.mutex);
      context_.is_closing = true;
      for (const auto& [id, shard] : core_->shards) {
        shard->cancel_calls();
        if (shard->get_session() == 0) continue;
        std::promise<void> promise;
        replies.push_back(promise.get_future());
        shard->start_call(op::kCloseSession, {}, {.required_session = shard->get_session()},
                          [promise = std::move(promise)](auto) mutable { promise.set_value(); });
      }
    }
    const TimePoint deadline = Clock::now() + kCloseSessionTimeout;
    for (const auto& reply : replies) reply.wait_for(deadline - Clock::now());
  }

  std::shared_ptr<ClientCore> core_;
  ClientContext& context_;
  rpc::Timer timer_;
};

/// Fails if shard 0's leader runs a program from before release 1fbb2f0, which lacks the query and
/// cannot open format version 3. Fails with kTimeout if no leader answers, so that a daemon
/// retries.
Status check_server_release(MetaClient& meta, Duration timeout) {
  if (meta.get_cluster()->get_map().format_version() >= 3) return {};
  const auto reply = meta.call(op::kGetLeaderTime, kRootShard, {}, {.timeout = timeout});
  if (reply) return {};
  const ErrorCode code = reply.error().code;
  if (code == ErrorCode::kTimeout || code == ErrorCode::kUnavailable) {
    return make_error(ErrorCode::kTimeout, "cannot learn the release of the metadata nodes: {}",
                      reply.error());
  }
  if (code != ErrorCode::kUnsupportedVersion) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "the metadata nodes run a program older than release 1fbb2f0; stop the whole "
                    "cluster, and upgrade all its processes");
}

}  // namespace

std::unique_ptr<MetaClient> create_meta_client(const std::vector<std::string>& seed_addresses,
                                               rpc::Runtime& runtime,
                                               const rpc::Credentials& credentials,
                                               std::shared_ptr<MapCache> maps) {
  return std::make_unique<RemoteMetaClient>(
      std::make_shared<ClientCore>(seed_addresses, runtime, credentials, std::move(maps)));
}

Result<std::unique_ptr<MetaClient>> connect_meta_client(
    const DaemonConfig& config, rpc::Runtime& runtime, const rpc::Credentials& credentials,
    Duration timeout, std::shared_ptr<const SeenPositions> stored_positions) {
  if (config.meta_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "meta_addresses lists no metadata node");
  }
  const auto maps = std::make_shared<MapCache>();
  auto core = std::make_shared<ClientCore>(config.meta_addresses, runtime, credentials, maps);
  core->stored_positions = std::move(stored_positions);
  auto client = std::make_unique<RemoteMetaClient>(std::move(core));
  const TimePoint start_time = Clock::now();
  for (TimePoint deadline = start_time + timeout; !maps->wait_for_version(1, deadline);) {
    const Error cause = client->get_last_error();
    // Another attempt would repeat the round trips that slow nodes have answered.
    deadline = std::min(client->get_contact_time() + std::max(timeout, kStartAttemptTimeout),
                        start_time + kMaxConnectDuration);
    if (cause.code != ErrorCode::kPermissionDenied && deadline > Clock::now()) continue;
    return make_error(cause.code == ErrorCode::kPermissionDenied ? cause.code : ErrorCode::kTimeout,
                      "no cluster map from {} within {:.1f} s: {}",
                      fmt::join(config.meta_addresses, ", "),
                      get_seconds(Clock::now() - start_time), cause);
  }
  TRY(check_server_release(*client, kReleaseCheckTimeout + (Clock::now() - start_time)));
  return client;
}

Result<pb::NodeStatus> fetch_node_status(rpc::Runtime& runtime, const rpc::Credentials& credentials,
                                         const std::string& address, Duration timeout) {
  rpc::Channel channel(runtime, credentials, address, {.server_roles = {rpc::Role::kMeta}});
  return channel.call(meta_protocol::kGetNodeStatus, {}, timeout);
}

}  // namespace exnode::client
