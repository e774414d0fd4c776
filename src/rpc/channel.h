#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <future>
#include <memory>
#include <string>
#include <type_traits>

#include "common/buffer.h"
#include "common/error.h"
#include "rpc/activity.h"
#include "rpc/credentials.h"
#include "rpc/method.h"
#include "rpc/runtime.h"

namespace exnode::rpc {

class ChannelCore;

struct ChannelOptions {
  /// The server's certificate must have one of these roles.
  RoleSet server_roles{Role::kMeta, Role::kDepot};
  /// See ServerOptions.
  bool is_data_channel = false;
  bool encrypt_remote_data = true;
  /// Marks traffic to another host as background, and paces it if the network ignores the mark. No
  /// call times out while a payload advances.
  bool is_background = false;
  /// Asks a server that has a ServerOptions::control_runtime to serve this channel there.
  bool is_control_channel = false;
  /// While more bytes than this await transmission, calls fail with kBusy and send() drops.
  size_t max_queued_bytes = 256 * kMiB;
  /// A connection with outstanding requests is pinged when it is silent, and closed (its calls fail
  /// with kUnavailable) once the peer has been silent for this long. Also bounds the TCP connect.
  Duration liveness_timeout = 5s;
  /// Bounds the name lookup, and the handshake with a server whose kernel keeps acknowledging. That
  /// includes the time in the server's queue.
  Duration handshake_timeout = 60s;
};

/// A thread-safe, multiplexed connection to one server. It connects on first use and again after a
/// failure. Requests arrive in the order of the calls, and are never retransmitted: those of a
/// failed connection end with kUnavailable, and later ones use a new connection. A revoked
/// server is unavailable, at the latest about a second after it joins the credentials' list.
class Channel {
 public:
  /// `address` is "HOST:PORT". Does no I/O.
  Channel(Runtime& runtime, Credentials credentials, std::string address,
          ChannelOptions options = {});
  /// Does not block; pending calls end with kCancelled on the I/O thread.
  ~Channel();
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  /// Ends pending and later calls with kCancelled, and waits until the callbacks of the pending
  /// ones have returned. Must not be called on an I/O thread.
  void close();

  /// Sends a request without blocking. `callback` has the signature void(Result<Reply>, Buffer
  /// payload) or void(Result<Reply>). It runs exactly once, on the I/O thread, never inside this
  /// call (unless the Runtime has stopped), and must not block. The bytes of `payload` are not
  /// copied and must not change. `timeout` has a resolution of about 10 ms.
  template <typename Request, typename Reply, typename Callback>
  void call_async(const Method<Request, Reply>& method, const Request& request, BufferList payload,
                  Duration timeout, Callback callback) {
    call_raw(method, request, std::move(payload), timeout,
             [name = method.name, callback = std::move(callback)](Result<std::string_view> message,
                                                                  Buffer reply_payload) mutable {
               if constexpr (std::is_invocable_v<Callback&, Result<Reply>, Buffer>) {
                 callback(parse_reply<Reply>(name, std::move(message)), std::move(reply_payload));
               } else {
                 callback(parse_reply<Reply>(name, std::move(message)));
               }
             });
  }

  template <typename Request, typename Reply, typename Callback>
  void call_async(const Method<Request, Reply>& method, const Request& request, Duration timeout,
                  Callback callback) {
    call_async(method, request, {}, timeout, std::move(callback));
  }

  /// Blocks until the reply arrives; must not be called on an I/O thread.
  template <typename Request, typename Reply>
  Result<Reply> call(const Method<Request, Reply>& method, const Request& request, Duration timeout,
                     BufferList payload = {}, Buffer* reply_payload = nullptr) {
    CHECK(!Runtime::is_io_thread());
    std::promise<Result<Reply>> promise;
    auto future = promise.get_future();
    call_async(method, request, std::move(payload), timeout,
               [promise = std::move(promise), reply_payload](Result<Reply> reply,
                                                             Buffer received) mutable {
                 if (reply_payload != nullptr) *reply_payload = std::move(received);
                 promise.set_value(std::move(reply));
               });
    return future.get();
  }

  /// Sends a request that gets no reply. Returns false if it was dropped because the queue is full
  /// or the channel is closed; true does not imply delivery.
  template <typename Request, typename Reply>
  bool send(const Method<Request, Reply>& method, const Request& request, BufferList payload = {}) {
    return send_raw(method, request, std::move(payload));
  }

  const std::string& get_address() const;
  /// Returns the number of bytes that await transmission.
  size_t get_queued_bytes() const;
  /// Returns when a paced payload last advanced in either direction, or the epoch.
  TimePoint get_progress_time() const;
  /// Covers any payload, paced or not, that is incomplete at the time of some call.
  Activity sample_activity() const;
  /// Reports that this channel's requests have waited behind background traffic, which the host's
  /// link paces from then on. Does nothing unless the channel is connected to another host.
  void record_shared_queue();

  /// The message view is valid only during the callback.
  using RawCallback = std::move_only_function<void(Result<std::string_view>, Buffer)>;
  void call_raw(const MethodInfo& method, const google::protobuf::MessageLite& request,
                BufferList payload, Duration timeout, RawCallback callback);
  bool send_raw(const MethodInfo& method, const google::protobuf::MessageLite& request,
                BufferList payload);

 private:
  template <typename Reply>
  static Result<Reply> parse_reply(std::string_view name, Result<std::string_view> message) {
    if (!message) return std::unexpected(std::move(message.error()));
    Result<Reply> reply{std::in_place};
    if (!reply->ParseFromArray(message->data(), static_cast<int>(message->size()))) {
      reply = make_error(ErrorCode::kCorrupt, "malformed {} reply", name);
    }
    return reply;
  }

  std::shared_ptr<ChannelCore> core_;
};

}  // namespace exnode::rpc
