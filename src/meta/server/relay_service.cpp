#include "meta/server/relay_service.h"

#include <algorithm>

#include "common/metrics.h"
#include "protocol/meta_protocol.h"

namespace exnode::meta {
namespace {

constexpr Duration kMaxRelayTimeout = 60s;

}  // namespace

RelayService::RelayService(const client::MapCache& maps, rpc::Server& server, rpc::Runtime& runtime,
                           rpc::Credentials credentials)
    : maps_(maps), server_(server), runtime_(runtime), credentials_(std::move(credentials)) {
  server.add_handler(meta_protocol::kRelay<pb::Empty>,
                     [this](const rpc::Identity& caller, auto request, auto, auto responder) {
                       forward_request(caller, std::move(request), std::move(responder));
                     });
  server.add_raw_handler(meta_protocol::kServeRelayed,
                         [this](const auto&, std::string_view message, auto, auto responder) {
                           serve_request(message, std::move(responder));
                         });
}

std::shared_ptr<rpc::Channel> RelayService::find_channel(const std::string& address) {
  const auto view = maps_.get_view();
  const auto is_node = [&](const std::string& candidate) {
    return std::ranges::count(view->get_map().meta_nodes(), candidate, &pb::MetaNodeInfo::address);
  };
  if (!view || !is_node(address)) return nullptr;
  const std::lock_guard lock(mutex_);
  if (const auto found = channels_.find(address); found != channels_.end()) return found->second;
  std::erase_if(channels_, [&](const auto& entry) { return !is_node(entry.first); });
  return channels_[address] = std::make_shared<rpc::Channel>(
             runtime_, credentials_, address,
             rpc::ChannelOptions{.server_roles = {rpc::Role::kMeta}});
}

void RelayService::forward_request(const rpc::Identity& caller, pb::RelayRequest request,
                                   rpc::Responder<pb::Empty> responder) {
  static auto& relayed_count = get_counter("exnode_meta_relayed_requests_total",
                                           "Requests that a peer answered through this node");
  const auto channel = find_channel(request.address());
  if (!channel) {
    return responder.respond(
        make_error(ErrorCode::kUnavailable, "the relay's target is not a known metadata node"));
  }
  pb::RelayedRequest relayed;
  relayed.set_method(request.method());
  relayed.set_body(std::move(*request.mutable_body()));
  relayed.set_caller_name(caller.name);
  relayed.set_caller_role(std::string(rpc::get_role_name(caller.role)));
  relayed.set_can_caller_administer(caller.can_administer);
  channel->call_async(
      meta_protocol::kServeRelayed, relayed,
      std::min<Duration>(request.timeout_ms() * 1ms, kMaxRelayTimeout),
      [responder = std::move(responder)](Result<pb::Empty> reply, Buffer payload) mutable {
        if (reply) {
          relayed_count.Increment();
        } else if (reply.error().code != ErrorCode::kInvalidArgument) {
          reply.error().code = ErrorCode::kUnavailable;  // Another path may work.
        }
        responder.respond(reply, {std::move(payload)});
      });
}

void RelayService::serve_request(std::string_view message, rpc::RawResponder responder) {
  pb::RelayedRequest request;
  const bool is_parsed = request.ParseFromArray(message.data(), static_cast<int>(message.size()));
  const auto handler = handlers_.find(request.method());
  const Result<rpc::Role> role = rpc::parse_role(request.caller_role());
  if (!is_parsed || !role || handler == handlers_.end() ||
      !handler->second.allowed_roles.contains(*role)) {
    return responder.send_error({ErrorCode::kInvalidArgument,
                                 fmt::format("method {} cannot be relayed", request.method())});
  }
  const rpc::Identity caller{.name = request.caller_name(),
                             .role = *role,
                             .can_administer = request.can_caller_administer()};
  handler->second.serve(caller, request.body(), {}, std::move(responder));
}

}  // namespace exnode::meta
