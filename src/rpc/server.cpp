#include "rpc/server.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <asio/ip/tcp.hpp>

#include "rpc/address.h"
#include "rpc/server_connection.h"

namespace exnode::rpc {
namespace {

using asio::ip::tcp;

// Further connections wait in the listen queue. If thousands shared the CPU, all would time out.
constexpr long kMaxHandshakeCount = 32;
constexpr Duration kHandshakePollInterval = 1ms;
/// One connection is accepted this often even at the limit, so silent peers cannot block others.
constexpr Duration kMaxAcceptInterval = 10ms;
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
    const TimePoint now = Clock::now();
    if (handshake_token_.use_count() > kMaxHandshakeCount &&
        now < accept_time_ + kMaxAcceptInterval) {
      backlog_time_ = now;
      retry_timer_.expires_after(kHandshakePollInterval);
      return retry_timer_.async_wait(retry);
    }
    accept_time_ = now;
    tcp::endpoint peer;
    socklen_t size = peer.capacity();
    FileDescriptor socket(
        accept4(listener_.get(), peer.data(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.get() >= 0) {
      start_connection(std::move(socket), peer);
    } else if (errno != EAGAIN && errno != ECONNABORTED) {
      spdlog::warn("{}", make_system_error("accept a connection on", address_).error());
      retry_timer_.expires_after(kAcceptRetryDelay);
      return retry_timer_.async_wait(retry);
    }
    readiness_.async_wait(asio::posix::stream_descriptor::wait_read, retry);
  }

  void start_connection(FileDescriptor socket, const tcp::endpoint& peer) {
    pollfd hangup{.fd = socket.get(), .events = POLLRDHUP};
    if (poll(&hangup, 1, 0) == 1) return;  // The peer gave up while it was in the listen queue.
    const ServerOptions& options = state_->options;
    std::unique_lock lock(state_->mutex);
    if (state_->connections.size() >= options.max_connections) return;
    lock.unlock();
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
  std::shared_ptr<ServerState> state_;
  std::string address_;
  std::shared_ptr<void> handshake_token_ = std::make_shared<char>();  // One copy a handshake.
  TimePoint accept_time_;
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
