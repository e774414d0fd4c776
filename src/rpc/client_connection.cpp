#include "rpc/client_connection.h"

#include "rpc/address.h"
#include "rpc/error_conversion.h"

namespace exnode::rpc {
namespace {

using asio::ip::tcp;

constexpr Duration kMinSweepInterval = 10ms;
constexpr int kLivenessChecksPerTimeout = 5;
/// A slower lookup continues in the background, while the connection uses the previous result.
constexpr Duration kMaxRepeatedLookupDelay = 200ms;

ConnectionClass select_connection_class(const ChannelOptions& options, bool is_remote) {
  if (options.is_control_channel) return ConnectionClass::kControl;
  return options.is_background && is_remote ? ConnectionClass::kPaced : ConnectionClass::kDefault;
}

}  // namespace

ClientConnection::ClientConnection(std::shared_ptr<EventLoop> loop,
                                   std::shared_ptr<const ChannelTarget> target)
    : Connection(std::move(loop)),
      target_(std::move(target)),
      lookup_timer_(get_loop().get_context()),
      connecting_socket_(get_loop().get_context()) {}

bool ClientConnection::start(Duration delay) {
  return get_loop().post([self = share(this), delay] {
    self->get_loop().add_resource(self);
    self->set_timer(Clock::now() + delay);
  });
}

void ClientConnection::start_phase(Phase phase) {
  phase_ = phase;
  phase_start_time_ = Clock::now();
}

void ClientConnection::resolve_address() {
  start_phase(Phase::kResolving);
  const Result<Address> address = parse_address(target_->address);
  if (!address) return close(address.error());
  std::error_code parse_error;
  const auto numeric_address = asio::ip::make_address(address->host, parse_error);
  // The resolver would start a thread.
  if (!parse_error) return finish_resolution(HostAddresses{numeric_address}, address->port);
  resolve_host(address->host, [weak = std::weak_ptr(share(this)),
                               port = address->port](const Result<HostAddresses>& addresses) {
    if (const auto self = weak.lock())
      self->get_loop().post([self, addresses, port] { self->finish_resolution(addresses, port); });
  });
  lookup_timer_.expires_after(kMaxRepeatedLookupDelay);
  lookup_timer_.async_wait([self = share(this), address = *address](std::error_code) {
    if (const HostAddresses addresses = get_last_addresses(address.host); !addresses.empty())
      self->finish_resolution(addresses, address.port);
  });
}

void ClientConnection::finish_resolution(const Result<HostAddresses>& addresses, uint16_t port) {
  if (is_closed() || phase_ != Phase::kResolving) return;
  if (!addresses) return close(addresses.error());
  start_phase(Phase::kConnecting);
  std::vector<tcp::endpoint> endpoints;
  for (const asio::ip::address& address : *addresses) endpoints.emplace_back(address, port);
  connect_to(std::move(endpoints));
}

void ClientConnection::connect_to(std::vector<tcp::endpoint> endpoints) {
  const tcp::endpoint endpoint = endpoints.front();
  endpoints.erase(endpoints.begin());
  // Asio would create the socket without SOCK_CLOEXEC.
  const int socket =
      ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (socket < 0) {
    return close(
        {ErrorCode::kUnavailable, make_system_error("create", "a socket").error().message});
  }
  select_congestion_control(socket, endpoint.address());
  connecting_socket_ = tcp::socket(get_loop().get_context(), endpoint.protocol(), socket);
  connecting_socket_.async_connect(
      endpoint, [self = share(this), endpoint, endpoints](std::error_code error) {
        if (self->is_closed()) return;
        if (error && !endpoints.empty()) return self->connect_to(endpoints);
        if (error) return self->close({ErrorCode::kUnavailable, error.message()});
        self->start_phase(Phase::kConnected);
        const ChannelOptions& options = self->target_->options;
        const bool is_remote =
            self->connecting_socket_.local_endpoint(error).address() != endpoint.address();
        self->start_handshake(FileDescriptor(self->connecting_socket_.release()),
                              self->target_->credentials, false,
                              allows_plaintext(options.is_data_channel, options.encrypt_remote_data,
                                               endpoint.address(), !is_remote),
                              select_connection_class(options, is_remote));
      });
}

bool ClientConnection::send_request(uint64_t call_id, OutgoingFrame& frame, PendingCall* call) {
  bool needs_earlier_sweep = false;
  Status peer_status;
  {
    const std::lock_guard lock(calls_mutex_);
    if (is_closed()) return false;
    // No sweep has checked the server while the connection was idle.
    if (sweep_time_ == TimePoint::max()) idle_peer_status_ = check_peer(get_peer());
    peer_status = idle_peer_status_;
    has_unanswered_request_ = true;
    const TimePoint deadline = call != nullptr ? call->deadline : TimePoint::max() - 1s;
    needs_earlier_sweep = deadline + kMinSweepInterval < sweep_time_;
    if (needs_earlier_sweep) sweep_time_ = TimePoint::min();
    if (call != nullptr) calls_.emplace(call_id, std::move(*call));
  }
  if (!peer_status) {
    get_loop().post([self = share(this), cause = peer_status.error()] { self->close(cause); });
    return true;
  }
  send_frame(std::move(frame));
  if (needs_earlier_sweep) get_loop().post([self = share(this)] { self->schedule_sweep(); });
  return true;
}

Status ClientConnection::check_peer(const Identity& peer) {
  const ChannelOptions& options = target_->options;
  if (!options.server_roles.contains(peer.role)) {
    return make_error(ErrorCode::kPermissionDenied, "server '{}' has the unexpected role {}",
                      peer.name, get_role_name(peer.role));
  }
  if (target_->credentials.get_revocations().contains(peer.serial)) {
    return make_error(ErrorCode::kUnavailable, "the certificate of server '{}' is revoked",
                      peer.name);
  }
  return {};
}

Status ClientConnection::handle_frame(IncomingFrame frame) {
  const FrameType type = frame.header.type;
  if (type == FrameType::kPong) return {};
  pb::Error error;
  const bool is_error =
      type == FrameType::kError && error.ParseFromArray(frame.message.data(), frame.message.size());
  if (type != FrameType::kReply && !is_error) {
    return make_error(ErrorCode::kUnavailable, "the server sent a malformed frame");
  }
  std::unique_lock lock(calls_mutex_);
  auto call = calls_.extract(frame.header.call_id);
  const bool is_idle = calls_.empty();
  lock.unlock();
  // Otherwise a later request, or the last reply, leads to the acknowledgment.
  if (is_idle && has_unacknowledged_payload()) send_frame(encode_empty_frame(FrameType::kPong));
  if (!call) return {};  // It has timed out.
  if (is_error) {
    call.mapped().callback(std::unexpected(decode_error(error)), {});
  } else {
    call.mapped().callback(frame.message, std::move(frame.payload));
  }
  return {};
}

void ClientConnection::handle_bytes_received(size_t /*size*/) {
  has_unanswered_request_.store(false, std::memory_order_relaxed);
  has_received_since_sweep_ = true;
  ping_time_.reset();
}

void ClientConnection::handle_timer() {
  const TimePoint now = Clock::now();
  if (phase_ == Phase::kDelayed) resolve_address();
  expire_calls(now);
  if (now >= liveness_check_time_) {
    liveness_check_time_ = now + target_->options.liveness_timeout / kLivenessChecksPerTimeout;
    if (const Status status = check_liveness(now); !status) return close(status.error());
  }
  schedule_sweep();
}

void ClientConnection::expire_calls(TimePoint now) {
  std::vector<std::pair<uint64_t, PendingCall>> expired_calls;
  // Pacing may delay a call for any time, and repeating the call would only add to its queue.
  const TimePoint min_deadline = get_progress_time() + target_->options.liveness_timeout;
  {
    const std::lock_guard lock(calls_mutex_);
    for (auto& [id, call] : calls_) {
      if (target_->options.is_background) call.deadline = std::max(call.deadline, min_deadline);
      if (call.deadline <= now) expired_calls.emplace_back(id, std::move(call));
    }
    for (const auto& [id, call] : expired_calls) calls_.erase(id);
  }
  for (auto& [id, call] : expired_calls) {
    call.callback(
        make_error(ErrorCode::kTimeout, "{} to {} timed out", call.method_name, target_->address),
        {});
  }
}

Status ClientConnection::check_liveness(TimePoint now) {
  const Duration timeout = target_->options.liveness_timeout;
  if (!is_established()) {
    // Another attempt would only return to the end of the server's queue.
    const Duration phase_timeout =
        phase_ == Phase::kConnecting ? timeout : target_->options.handshake_timeout;
    if (now - phase_start_time_ < phase_timeout) return {};
    return make_error(ErrorCode::kUnavailable, "no {} within {} s",
                      phase_ == Phase::kResolving    ? "address"
                      : phase_ == Phase::kConnecting ? "TCP connection"
                                                     : "handshake",
                      get_seconds(phase_timeout));
  }
  TRY(check_peer(get_peer()));
  if (std::exchange(has_received_since_sweep_, false)) return {};
  if (ping_time_) {
    // The ping, or its answer, may be queued behind a payload on a slow link.
    ping_time_ = std::max(*ping_time_, sample_activity().payload_time);
    if (now - *ping_time_ < timeout - timeout / kLivenessChecksPerTimeout) return {};
    return make_error(ErrorCode::kUnavailable, "no response for {} s", get_seconds(timeout));
  }
  std::unique_lock lock(calls_mutex_);
  if (calls_.empty() && !has_unanswered_request_) return {};
  lock.unlock();
  ping_time_ = now;
  send_frame(encode_empty_frame(FrameType::kPing));
  return {};
}

void ClientConnection::schedule_sweep() {
  const std::lock_guard lock(calls_mutex_);
  const TimePoint now = Clock::now();
  if (calls_.empty() && !has_unanswered_request_ && !ping_time_ && is_established()) {
    sweep_time_ = TimePoint::max();
    return;
  }
  if (liveness_check_time_ < now) {  // The connection was idle.
    liveness_check_time_ = now + target_->options.liveness_timeout / kLivenessChecksPerTimeout;
  }
  sweep_time_ = liveness_check_time_;
  for (const auto& [id, call] : calls_) sweep_time_ = std::min(sweep_time_, call.deadline);
  sweep_time_ = std::max(sweep_time_, now + kMinSweepInterval);
  set_timer(sweep_time_);
}

void ClientConnection::handle_close(const Error& cause) {
  lookup_timer_.cancel();
  connecting_socket_ = tcp::socket(get_loop().get_context());
  std::unique_lock lock(calls_mutex_);
  auto calls = std::exchange(calls_, {});
  lock.unlock();
  // On an established connection a request may have been executed, whatever the cause.
  const bool is_outcome_unknown = is_established() && cause.code != ErrorCode::kCancelled;
  for (auto& [id, call] : calls) {
    call.callback(make_error(is_outcome_unknown ? ErrorCode::kUnavailable : cause.code,
                             "{} to {} failed: {}", call.method_name, target_->address, cause),
                  {});
  }
}

}  // namespace exnode::rpc
