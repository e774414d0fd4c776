#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <memory>
#include <string>

#include "common/buffer.h"
#include "common/error.h"
#include "rpc/credentials.h"
#include "rpc/method.h"
#include "rpc/runtime.h"

namespace exnode::rpc {

class ServerConnection;
class ServerCore;
enum class FrameType : uint16_t;

/// The untyped part of Responder.
class RawResponder {
 public:
  RawResponder() = default;
  RawResponder(std::shared_ptr<ServerConnection> connection, uint64_t call_id, size_t charged_size)
      : connection_(std::move(connection)), call_id_(call_id), charged_size_(charged_size) {}
  RawResponder(RawResponder&&) noexcept = default;
  RawResponder& operator=(RawResponder&& other) noexcept;
  /// Replies kUnavailable unless a reply was sent.
  ~RawResponder();

  void send_reply(const google::protobuf::MessageLite& reply, BufferList payload);
  void send_error(const Error& error);
  void reserve_reply_size(size_t size);
  /// Returns false once the caller's connection is closed or the reply is sent.
  bool is_connected() const;

 private:
  void send_frame(FrameType type, const google::protobuf::MessageLite& message, BufferList payload);

  std::shared_ptr<ServerConnection> connection_;
  uint64_t call_id_ = 0;
  size_t charged_size_ = 0;
};

/// Completes one request, once, from any thread, without blocking. It may outlive its Server and
/// Runtime. The reply to a one-way request, or on a closed connection, is discarded. A request
/// counts against the server's memory limits until its responder is used or destroyed.
template <typename Reply>
class Responder {
 public:
  Responder() = default;
  explicit Responder(RawResponder raw) : raw_(std::move(raw)) {}

  void respond(const Reply& reply, BufferList payload = {}) {
    raw_.send_reply(reply, std::move(payload));
  }
  void respond(const Result<Reply>& result, BufferList payload = {}) {
    result ? respond(*result, std::move(payload)) : raw_.send_error(result.error());
  }
  void respond(const std::unexpected<Error>& error) { raw_.send_error(error.error()); }
  /// Counts the expected reply against the memory limits now. Call it inside the handler.
  void reserve_reply_size(size_t size) { raw_.reserve_reply_size(size); }
  bool is_connected() const { return raw_.is_connected(); }

 private:
  RawResponder raw_;
};

struct ServerOptions {
  /// If true, a channel that also sets it sends plaintext after the TLS handshake when the peer is
  /// on loopback or both ends clear `encrypt_remote_data`.
  bool is_data_channel = false;
  bool encrypt_remote_data = true;
  /// Called on I/O threads for each new connection, and about once a second for each open one.
  std::function<bool(const Identity&)> is_revoked;
  /// If set, it serves the connections of migrators, so that their transfers delay no other peer.
  Runtime* migrator_runtime = nullptr;
  /// If set, these serve the control channels of metadata nodes and the connections of depots, so
  /// that no other peer's traffic delays them.
  Runtime* control_runtime = nullptr;
  Runtime* depot_runtime = nullptr;
  /// A connection is not read while its unanswered requests and unsent replies exceed either limit.
  size_t max_connection_bytes = 64 * kMiB;
  size_t max_connection_requests = 16384;
  /// While all connections together exceed this, only those with nothing outstanding are read.
  size_t max_total_bytes = kGiB;
  size_t max_connections = 16384;
  /// For a peer that has sent no ClientHello. The others get 12 times as long.
  Duration handshake_timeout = 5s;
};

/// Accepts mutually authenticated connections and dispatches their requests.
class Server {
 public:
  Server(Runtime& runtime, Credentials credentials, ServerOptions options = {});
  ~Server();

  /// Registers `handler`; call it before listen(). The handler has the signature
  ///   void(const Identity& peer, Request request, Buffer payload, Responder<Reply> responder)
  /// and runs on the connection's I/O thread, in the order in which the channel sent the requests.
  /// It must not block, and may run for several connections at once.
  template <typename Request, typename Reply, typename Handler>
  void add_handler(const Method<Request, Reply>& method, Handler handler) {
    add_raw_handler(method, make_raw_handler(method, std::move(handler)));
  }

  /// Starts accepting on `address` ("HOST:PORT"; port 0 selects a free port).
  Status listen(const std::string& address);
  /// Returns the bound "HOST:PORT" after listen().
  const std::string& get_address() const;
  /// Returns whether connections have recently had to wait for their handshakes. Lock-free.
  bool has_connection_backlog() const;

  /// Closes all connections. When it returns, no handler is running and none will start.
  /// Idempotent; must not be called on an I/O thread. The destructor calls it.
  void stop();

  using RawHandler =
      std::move_only_function<void(const Identity&, std::string_view, Buffer, RawResponder)>;
  void add_raw_handler(const MethodInfo& method, RawHandler handler);

  template <typename Request, typename Reply, typename Handler>
  static RawHandler make_raw_handler(const Method<Request, Reply>& method, Handler handler) {
    return [name = method.name, handler = std::move(handler)](
               const Identity& peer, std::string_view message, Buffer payload,
               RawResponder responder) mutable {
      Request request;
      if (!request.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
        responder.send_error(
            make_error(ErrorCode::kInvalidArgument, "malformed {} request", name).error());
        return;
      }
      handler(peer, std::move(request), std::move(payload), Responder<Reply>(std::move(responder)));
    };
  }

 private:
  std::shared_ptr<ServerCore> core_;
};

}  // namespace exnode::rpc
