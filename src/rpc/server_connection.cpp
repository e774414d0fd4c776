#include "rpc/server_connection.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "rpc/error_conversion.h"

namespace exnode::rpc {
namespace {

// A client's ping is not read while the connection is paused, or while it is queued behind bulk
// data. In both cases the server sends pongs unasked, at this interval.
constexpr Duration kPongInterval = 100ms;
constexpr size_t kBulkDataSize = 256 * kKiB;
constexpr Duration kRevocationCheckInterval = 1s;
/// Once a peer has sent its ClientHello, the load of either end may delay the rest.
constexpr int kStartedHandshakeTimeoutFactor = 12;

/// Logs at most one refusal a second, because a peer can cause any number of them.
void report_refusal(std::string_view peer_address, const Error& cause) {
  static auto& refusals = get_counter("exnode_rpc_refused_connections_total",
                                      "Connections closed for a handshake or protocol error");
  static std::atomic<TimePoint> next_log_time;
  refusals.Increment();
  const TimePoint now = Clock::now();
  if (now < next_log_time.load()) return;
  next_log_time = now + 1s;
  spdlog::warn("refused the connection from {}: {}", peer_address, cause);
}

}  // namespace

ServerConnection::ServerConnection(std::shared_ptr<EventLoop> loop,
                                   std::shared_ptr<ServerState> server, std::string peer_address)
    : Connection(std::move(loop)),
      server_(std::move(server)),
      peer_address_(std::move(peer_address)) {}

/// Adds this connection to its server and its loop, and runs `task` on that loop.
void ServerConnection::register_and_run(Task task) {
  const std::lock_guard lock(server_->mutex);
  if (server_->is_stopped) return;
  const bool is_posted = get_loop().post([self = share(this), task = std::move(task)]() mutable {
    self->get_loop().add_resource(self);
    task();
  });
  if (!is_posted) return;
  server_->connections.insert(share(this));
  server_->loops.insert(get_loop().shared_from_this());
}

void ServerConnection::start(FileDescriptor socket, std::shared_ptr<void> handshake_token,
                             bool allows_plaintext) {
  register_and_run([this, socket = std::move(socket), token = std::move(handshake_token),
                    allows_plaintext]() mutable {
    timer_deadline_ = Clock::now() + server_->options.handshake_timeout;
    set_timer(timer_deadline_);
    start_handshake(std::move(socket), server_->credentials, true, allows_plaintext);
  });
}

Runtime* ServerConnection::select_runtime(const Transport& transport) const {
  const ServerOptions& options = server_->options;
  const Role role = get_peer().role;
  if (role == Role::kDepot) return options.depot_runtime;
  if (role == Role::kMeta && transport.get_class() == ConnectionClass::kControl)
    return options.control_runtime;
  if (role != Role::kMigrator) return nullptr;
  // Such a connection carries probes, which must be answered as promptly as jobs.
  if (!transport.is_paced() && has_remote_peer(transport.get_descriptor())) return nullptr;
  return options.migrator_runtime;
}

bool ServerConnection::hand_over(const std::shared_ptr<Transport>& transport) {
  Runtime* runtime = select_runtime(*transport);
  if (runtime == nullptr) return false;
  const auto successor =
      std::make_shared<ServerConnection>(runtime->select_loop(), server_, peer_address_);
  successor->register_and_run([successor, transport, peer = get_peer()] {
    successor->adopt_transport(transport, peer);
    successor->schedule_timer();
  });
  return true;
}

Status ServerConnection::check_peer(const Identity& peer) {
  if (server_->options.is_revoked && server_->options.is_revoked(peer)) {
    return make_error(ErrorCode::kPermissionDenied, "certificate {:x} of '{}' is revoked",
                      peer.serial, peer.name);
  }
  schedule_timer();
  return {};
}

Status ServerConnection::handle_frame(IncomingFrame frame) {
  const FrameHeader& header = frame.header;
  if (header.type == FrameType::kPing) {
    send_pong();
    return {};
  }
  if (header.type == FrameType::kPong) return {};  // Only its header matters.
  if (header.type != FrameType::kRequest) {
    return make_error(ErrorCode::kInvalidArgument, "a client sent frame type {}",
                      static_cast<int>(header.type));
  }
  const size_t size = sizeof header + header.message_size + header.payload_size;
  ++request_count_;
  charge_bytes(size);
  RawResponder responder(share(this), header.call_id, size);
  const auto entry = server_->handlers.find(header.method);
  if (entry == server_->handlers.end()) {
    responder.send_error({ErrorCode::kUnsupportedVersion,
                          fmt::format("the server does not implement method {}", header.method)});
  } else if (!entry->second.method.allowed_roles.contains(get_peer().role)) {
    responder.send_error({ErrorCode::kPermissionDenied,
                          fmt::format("role {} may not call {}", get_role_name(get_peer().role),
                                      entry->second.method.name)});
  } else {
    entry->second.function(get_peer(), frame.message, std::move(frame.payload),
                           std::move(responder));
  }
  return {};
}

void ServerConnection::handle_bytes_received(size_t size) {
  bytes_since_pong_ += size;
  if (bytes_since_pong_ < kBulkDataSize) return;
  bytes_since_pong_ = 0;
  if (Clock::now() - pong_time_ >= kPongInterval) send_pong();
}

void ServerConnection::send_pong() {
  pong_time_ = Clock::now();
  // Queued frames show liveness as well.
  if (get_queued_bytes() == 0) send_charged_frame(encode_empty_frame(FrameType::kPong));
}

void ServerConnection::handle_timer() {
  if (!is_established()) {
    const Duration first_timeout = server_->options.handshake_timeout;
    const Duration timeout =
        first_timeout * (has_client_hello() ? kStartedHandshakeTimeoutFactor : 1);
    if (timeout > first_timeout && !std::exchange(is_handshake_extended_, true))
      return set_timer(timer_deadline_ += timeout - first_timeout);
    return close(
        {ErrorCode::kTimeout, fmt::format("no handshake within {} s", get_seconds(timeout))});
  }
  timer_deadline_ = TimePoint::max();
  if (const Status status = check_peer(get_peer()); !status) return close(status.error());
  if (!is_paused_) return;
  send_pong();
  resume_if_within_limits();  // Other connections may have released memory.
}

void ServerConnection::schedule_timer() {
  if (!is_paused_ && !server_->options.is_revoked) return;
  const Duration interval = is_paused_ ? kPongInterval : kRevocationCheckInterval;
  const TimePoint deadline = Clock::now() + interval;
  if (deadline < timer_deadline_) set_timer(timer_deadline_ = deadline);
}

void ServerConnection::handle_close(const Error& cause) {
  const bool is_disconnect = cause.code == ErrorCode::kCancelled ||
                             (cause.code == ErrorCode::kUnavailable && is_established());
  if (!is_disconnect) report_refusal(peer_address_, cause);
  const std::lock_guard lock(server_->mutex);
  server_->connections.erase(this);
}

bool ServerConnection::serves_jobs() const {
  return server_->options.is_data_channel && get_peer().role == Role::kMount;
}

bool ServerConnection::exceeds_limits() const {
  const ServerOptions& options = server_->options;
  const size_t bytes = charged_bytes_;
  return bytes > options.max_connection_bytes ||
         request_count_ >= options.max_connection_requests ||
         (bytes > 0 && server_->total_bytes > options.max_total_bytes);
}

bool ServerConnection::should_pause_reading() {
  if (!exceeds_limits()) return false;
  is_paused_ = true;
  schedule_timer();
  resume_if_within_limits();  // Another thread may have released memory before it saw the flag.
  return true;
}

void ServerConnection::resume_if_within_limits() {
  if (is_paused_ && !exceeds_limits() && is_paused_.exchange(false)) {
    get_loop().post([self = share(this)] { self->resume_reading(); });
  }
}

void ServerConnection::charge_bytes(size_t size) {
  charged_bytes_ += size;
  server_->total_bytes += size;
}

void ServerConnection::handle_bytes_dequeued(size_t size) {
  charged_bytes_ -= size;
  server_->total_bytes -= size;
  resume_if_within_limits();
}

void ServerConnection::send_charged_frame(OutgoingFrame frame) {
  charge_bytes(frame.size);
  send_frame(std::move(frame));
}

void ServerConnection::finish_request(size_t charged_size, std::optional<OutgoingFrame> reply) {
  if (reply) send_charged_frame(std::move(*reply));
  --request_count_;
  handle_bytes_dequeued(charged_size);
}

RawResponder& RawResponder::operator=(RawResponder&& other) noexcept {
  const RawResponder replaced(std::move(*this));
  connection_ = std::move(other.connection_);
  call_id_ = other.call_id_;
  charged_size_ = other.charged_size_;
  return *this;
}

RawResponder::~RawResponder() {
  if (!connection_) return;
  if (call_id_ == 0) {
    connection_->finish_request(charged_size_, std::nullopt);
  } else {
    send_error({ErrorCode::kUnavailable, "the server dropped the request"});
  }
}

void RawResponder::send_reply(const google::protobuf::MessageLite& reply, BufferList payload) {
  send_frame(FrameType::kReply, reply, std::move(payload));
}

void RawResponder::send_error(const Error& error) {
  send_frame(FrameType::kError, encode_error(error), {});
}

void RawResponder::send_frame(FrameType type, const google::protobuf::MessageLite& message,
                              BufferList payload) {
  if (!connection_) return;
  std::optional<OutgoingFrame> reply;
  if (call_id_ != 0) {
    auto frame = encode_frame({.type = type, .call_id = call_id_}, message, std::move(payload));
    if (!frame) return send_error(frame.error());
    reply = std::move(*frame);
  }
  std::exchange(connection_, nullptr)->finish_request(charged_size_, std::move(reply));
}

void RawResponder::reserve_reply_size(size_t size) {
  if (!connection_) return;
  charged_size_ += size;
  connection_->charge_bytes(size);
}

bool RawResponder::is_connected() const { return connection_ && !connection_->is_closed(); }

}  // namespace exnode::rpc
