#include "rpc/server.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <asio/ip/tcp.hpp>
#include <deque>

#include "rpc/address.h"
#include "rpc/server_connection.h"

namespace exnode::rpc {
namespace {

using asio::ip::tcp;

/// The handshakes whose first step awaits an I/O thread. Further connections wait in a queue, so
/// that thousands do not delay the established ones. A peer that is silent or slow does not count.
constexpr long kMaxHandshakeCount = 8;
constexpr Duration kHandshakePollInterval = 1ms;
constexpr int kMaxAcceptCountPerTurn = 64;
constexpr size_t kMinBacklogSize = 24;
constexpr Duration kBacklogWindow = 2s;
constexpr Duration kAcceptRetryDelay = 500ms;

std::string format_endpoint(const tcp::endpoint& endpoint) {
  const std::string host = endpoint.address().to_string();
  return fmt::format("{}:{}", endpoint.address().is_v6() ? "[" + host + "]" : host,
                     endpoint.port());
}

Result<tcp::endpoint> resolve_endpoint(asio::io_context& context, const std::string& text) {
  const Address address = TRY(parse_address(text));
  std::error_code error;
  const auto results = tcp::resolver(context).resolve(address.host, std::to_string(address.port),
                                                      tcp::resolver::numeric_service, error);
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot resolve {}: {}", text, error.message());
  }
  return results.begin()->endpoint();
}

}  // namespace

/// Owns the listening socket and distributes connections over the loops.
class ServerCore final : public LoopResource, public std::enable_shared_from_this<ServerCore> {
 public:
  ServerCore(Runtime& runtime, Credentials credentials, ServerOptions options)
      : runtime_(runtime),
        loop_(runtime.select_loop()),
        readiness_(loop_->get_context()),
        retry_timer_(loop_->get_context()),
        queue_timer_(loop_->get_context()),
        state_(new ServerState{std::move(credentials), std::move(options)}) {}

  void add_handler(const MethodInfo& method, Server::RawHandler handler) {
    CHECK(address_.empty());
    CHECK(state_->handlers.emplace(method.id, ServerState::Handler{method, std::move(handler)})
              .second);
  }

  Status listen(const std::string& address) {
    CHECK(address_.empty());
    tcp::endpoint endpoint = TRY(resolve_endpoint(loop_->get_context(), address));
    FileDescriptor listener(
        socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (listener.get() < 0) return make_system_error("listen on", address);
    select_congestion_control(listener.get(), endpoint.address());
    const int enabled = 1;
    socklen_t size = endpoint.size();
    if (setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled) != 0 ||
        bind(listener.get(), endpoint.data(), size) != 0 ||
        ::listen(listener.get(), SOMAXCONN) != 0 ||
        getsockname(listener.get(), endpoint.data(), &size) != 0) {
      return make_system_error("listen on", address);
    }
    address_ = format_endpoint(endpoint);
    loop_->post([self = shared_from_this(), listener = std::move(listener)]() mutable {
      self->loop_->add_resource(self);
      self->listener_ = std::move(listener);
      self->readiness_.assign(self->listener_.get());
      self->accept_connections();
    });
    return {};
  }

  void stop() {
    loop_->run_and_wait([this] { shut_down(); });
    std::unique_lock lock(state_->mutex);
    state_->is_stopped = true;
    const auto connections = std::exchange(state_->connections, {});
    const auto loops = std::exchange(state_->loops, {});
    lock.unlock();
    for (const auto& connection : connections) {
      connection->get_loop().post([connection] { connection->shut_down(); });
    }
    for (const auto& loop : loops) loop->run_and_wait([] {});
    state_->handlers.clear();
  }

  void shut_down() override {
    if (readiness_.is_open()) readiness_.release();
    retry_timer_.cancel();
    queue_timer_.cancel();
    queued_connections_.clear();
    listener_ = FileDescriptor();
    loop_->remove_resource(this);
  }

  const std::string& get_address() const { return address_; }
  bool has_connection_backlog() const {
    return Clock::now() - kBacklogWindow < backlog_time_.load();
  }

 private:
  void accept_connections() {
    if (!readiness_.is_open()) return;
    const auto retry = [self = shared_from_this()](std::error_code) { self->accept_connections(); };
    for (int count = 0; count < kMaxAcceptCountPerTurn; ++count) {
      tcp::endpoint peer;
      socklen_t size = peer.capacity();
      FileDescriptor socket(
          accept4(listener_.get(), peer.data(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (socket.get() >= 0) {
        queue_connection(std::move(socket), peer);
      } else if (errno == EAGAIN || errno == ECONNABORTED) {
        break;
      } else {
        spdlog::warn("{}", make_system_error("accept a connection on", address_).error());
        retry_timer_.expires_after(kAcceptRetryDelay);
        return retry_timer_.async_wait(retry);
      }
    }
    readiness_.async_wait(asio::posix::stream_descriptor::wait_read, retry);
  }

  /// Unlike the kernel's listen queue, this one holds as many connections as the server does.
  void queue_connection(FileDescriptor socket, const tcp::endpoint& peer) {
    std::unique_lock lock(state_->mutex);
    if (state_->connections.size() + queued_connections_.size() >= state_->options.max_connections)
      return;
    lock.unlock();
    queued_connections_.emplace_back(std::move(socket), peer);
    if (queued_connections_.size() == 1) start_queued_connections();
  }

  void start_queued_connections() {
    if (queued_connections_.size() >= kMinBacklogSize) backlog_time_ = Clock::now();
    for (; !queued_connections_.empty() && handshake_token_.use_count() <= kMaxHandshakeCount;
         queued_connections_.pop_front()) {
      auto& [socket, peer] = queued_connections_.front();
      start_connection(std::move(socket), peer);
    }
    if (queued_connections_.empty()) return;
    queue_timer_.expires_after(kHandshakePollInterval);
    queue_timer_.async_wait(
        [self = shared_from_this()](std::error_code) { self->start_queued_connections(); });
  }

  void start_connection(FileDescriptor socket, const tcp::endpoint& peer) {
    pollfd hangup{.fd = socket.get(), .events = POLLRDHUP};
    if (poll(&hangup, 1, 0) == 1) return;  // The peer gave up while it was queued.
    const ServerOptions& options = state_->options;
    const bool is_own_address = get_socket_address(socket.get(), getsockname) == peer.address();
    std::make_shared<ServerConnection>(runtime_.select_loop(), state_, format_endpoint(peer))
        ->start(std::move(socket), handshake_token_,
                allows_plaintext(options.is_data_channel, options.encrypt_remote_data,
                                 peer.address(), is_own_address));
  }

  Runtime& runtime_;
  std::shared_ptr<EventLoop> loop_;
  FileDescriptor listener_;
  asio::posix::stream_descriptor readiness_;  // Borrows listener_.
  asio::steady_timer retry_timer_;
  asio::steady_timer queue_timer_;  // Runs while a connection is queued.
  std::deque<std::pair<FileDescriptor, tcp::endpoint>> queued_connections_;
  std::shared_ptr<ServerState> state_;
  std::string address_;
  std::shared_ptr<void> handshake_token_ = std::make_shared<char>();  // One copy a handshake.
  std::atomic<TimePoint> backlog_time_ = TimePoint::min();
};

Server::Server(Runtime& runtime, Credentials credentials, ServerOptions options)
    : core_(std::make_shared<ServerCore>(runtime, std::move(credentials), std::move(options))) {}

Server::~Server() { stop(); }

void Server::add_raw_handler(const MethodInfo& method, RawHandler handler) {
  core_->add_handler(method, std::move(handler));
}

Status Server::listen(const std::string& address) { return core_->listen(address); }

const std::string& Server::get_address() const { return core_->get_address(); }

bool Server::has_connection_backlog() const { return core_->has_connection_backlog(); }

void Server::stop() { core_->stop(); }

}  // namespace exnode::rpc
