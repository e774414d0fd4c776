#pragma once

#include <gtest/gtest.h>

#include <mutex>
#include <thread>

#include "proto/exnode.pb.h"
#include "rpc/channel.h"
#include "rpc/server.h"

namespace exnode::rpc {

inline constexpr Duration kLongTimeout = 30s;
/// Replies with the request and its payload.
inline constexpr Method<pb::Extent, pb::Extent> kEcho{1, "echo", {Role::kMount}};
/// Stores the responder without replying.
inline constexpr Method<pb::Extent, pb::Extent> kHold{2, "hold", kAllRoles};

inline pb::Extent make_request(uint64_t offset) {
  pb::Extent request;
  request.set_offset(offset);
  return request;
}

inline bool wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = Clock::now() + kLongTimeout;
  while (!condition() && Clock::now() < deadline) std::this_thread::sleep_for(1ms);
  return condition();
}

class RpcFixture : public testing::Test {
 protected:
  Credentials issue_credentials(Role role) {
    return Credentials::issue(authority_, "test", role).value();
  }

  void start_server(ServerOptions options = {}, const std::string& address = "127.0.0.1:0") {
    server_.reset();
    const Credentials credentials = issue_credentials(Role::kDepot);
    server_serial_ = credentials.get_identity().serial;
    server_.emplace(server_runtime_, credentials, std::move(options));
    server_->add_handler(kEcho, [](const Identity&, const pb::Extent& request, Buffer payload,
                                   Responder<pb::Extent> responder) {
      responder.respond(request, {std::move(payload)});
    });
    server_->add_handler(kHold, [this](const Identity& peer, const pb::Extent& request, Buffer,
                                       Responder<pb::Extent> responder) {
      responder.reserve_reply_size(request.length());
      const std::lock_guard lock(mutex_);
      last_peer_ = peer;
      held_offsets_.push_back(request.offset());
      held_responders_.push_back(std::move(responder));
    });
    ASSERT_TRUE(server_->listen(address));
  }

  Channel connect(ChannelOptions options = {}, Role role = Role::kMount) {
    return {client_runtime_, issue_credentials(role), server_->get_address(), options};
  }

  static std::future<Result<pb::Extent>> start_held_call(Channel& channel,
                                                         const pb::Extent& request = {}) {
    std::promise<Result<pb::Extent>> promise;
    auto future = promise.get_future();
    channel.call_async(kHold, request, kLongTimeout,
                       [promise = std::move(promise)](Result<pb::Extent> reply) mutable {
                         promise.set_value(std::move(reply));
                       });
    return future;
  }

  size_t get_held_count() {
    const std::lock_guard lock(mutex_);
    return held_offsets_.size();
  }

  void answer_held_requests() {
    const std::lock_guard lock(mutex_);
    for (auto& responder : std::exchange(held_responders_, {})) responder.respond(pb::Extent());
  }

  std::mutex mutex_;
  uint64_t server_serial_ = 0;
  Identity last_peer_;
  std::vector<uint64_t> held_offsets_;
  std::vector<Responder<pb::Extent>> held_responders_;  // These outlive the runtimes.
  KeyPair authority_ = create_authority().value();
  Runtime server_runtime_{1};
  Runtime client_runtime_{2};
  std::optional<Server> server_;
};

}  // namespace exnode::rpc
