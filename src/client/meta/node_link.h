#pragma once

#include <map>

#include "client/meta/client_context.h"
#include "protocol/meta_protocol.h"
#include "rpc/channel.h"

namespace exnode::client {

/// A client's connection to one metadata node. Guarded by the context's mutex.
struct NodeLink {
  /// How long a reply may be late before the paths to the node are probed.
  static constexpr Duration kReplyMargin = 300ms;

  NodeLink(ClientContext& client_context, const std::string& address)
      : context(client_context),
        channel(std::make_shared<rpc::Channel>(
            context.runtime, context.credentials, address,
            rpc::ChannelOptions{.server_roles = {rpc::Role::kMeta}})) {}

  /// Sends `request` once the mutex is released: through the node behind `via`, or directly if that
  /// is null. `callback` is as for rpc::Channel::call_async.
  template <typename Request, typename Reply, typename Callback>
  void call_async(std::shared_ptr<rpc::Channel> via, const rpc::Method<Request, Reply>& method,
                  Request request, Duration timeout, Callback callback) {
    context.mutex.defer([direct = channel, via = std::move(via), &method,
                         request = std::move(request), timeout,
                         callback = std::move(callback)]() mutable {
      if (!via) return direct->call_async(method, request, timeout, std::move(callback));
      pb::RelayRequest envelope;
      envelope.set_address(direct->get_address());
      envelope.set_method(method.id);
      envelope.set_body(request.SerializeAsString());
      envelope.set_timeout_ms(timeout / 1ms);
      via->call_async(meta_protocol::kRelay<Reply>, envelope, timeout, std::move(callback));
    });
  }

  /// Notes a request that the node may hold for `hold_time`.
  void expect_reply(TimePoint now, Duration hold_time = {}) {
    reply_deadline = std::min(reply_deadline, now + hold_time + kReplyMargin);
    if (hold_time == 0s) unconfirmed_send_time = now;
  }
  /// The reply to a request from `send_time` does not show that later ones have reached the node.
  void record_reply(TimePoint send_time) {
    if (unconfirmed_send_time <= send_time) unconfirmed_send_time.reset();
    reply_deadline =
        Clock::now() + (unconfirmed_send_time ? 0s : heartbeat_hold_time) + kReplyMargin;
  }

  ClientContext& context;
  const std::shared_ptr<rpc::Channel> channel;
  /// The channel of the peer that relays all requests while `channel` is cut off, else null.
  std::shared_ptr<rpc::Channel> relay;
  TimePoint reply_deadline = TimePoint::max();
  /// Of the last request that the node does not hold, until it or a later one has a reply.
  std::optional<TimePoint> unconfirmed_send_time;
  TimePoint direct_probe_time;
  TimePoint next_direct_probe_time;
  TimePoint next_relay_probe_time;
  uint64_t relay_probe_count = 0;

  // As of the node's last heartbeat reply.
  uint64_t map_version = 0;
  uint64_t map_recovery_rank = 0;
  uint64_t leadership_version = 0;
  std::map<ShardId, uint64_t> leader_terms;
  bool offers_long_hold = false;

  uint64_t heartbeat_count = 0;
  Duration heartbeat_hold_time{};
  TimePoint retry_time;
  Duration retry_delay{};
  bool refuses_client = false;  ///< The last heartbeat failed with kPermissionDenied.
  bool is_heartbeat_open = false;
  bool is_removed = false;
};

}  // namespace exnode::client
