#include "rpc/metrics_server.h"

#include <fcntl.h>
#include <prometheus/text_serializer.h>

#include <asio/executor_work_guard.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <deque>
#include <thread>

#include "common/clock.h"
#include "common/metrics.h"
#include "rpc/address.h"

namespace exnode::rpc {
namespace {

using asio::ip::tcp;

constexpr size_t kMaxRequestSize = 16384;
/// A further connection closes the oldest one, so idle ones delay no scrape.
constexpr size_t kMaxConnectionCount = 32;
constexpr Duration kAcceptRetryDelay = 500ms;

std::string make_response(std::string_view request) {
  const bool is_found =
      request.starts_with("GET /metrics ") || request.starts_with("GET /metrics?");
  const std::string body =
      is_found ? prometheus::TextSerializer().Serialize(get_metrics_registry()->Collect()) : "";
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "Content-Length: {}\r\nConnection: close\r\n\r\n{}",
      is_found ? "200 OK" : "404 Not Found", body.size(), body);
}

struct Scrape {
  tcp::socket socket;
  std::string text;  ///< The request, and then the response.
};

void serve_scrape(const std::shared_ptr<Scrape>& scrape) {
  asio::async_read_until(scrape->socket, asio::dynamic_buffer(scrape->text, kMaxRequestSize),
                         "\r\n\r\n", [scrape](std::error_code error, size_t) {
                           if (error) return;
                           scrape->text = make_response(scrape->text);
                           asio::async_write(scrape->socket, asio::buffer(scrape->text),
                                             [scrape](std::error_code, size_t) {});
                         });
}

class MetricsServer {
 public:
  /// Throws std::system_error.
  explicit MetricsServer(const Address& address)
      : acceptor_(context_, tcp::resolver(context_)
                                .resolve(address.host, std::to_string(address.port))
                                .begin()
                                ->endpoint()) {
    fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
  }

  void serve_connections() {
    while (true) {
      acceptor_.async_accept(std::bind_front(&MetricsServer::add_connection, this));
      for (is_accepting_ = true; is_accepting_;) context_.run_one();
    }
  }

 private:
  void add_connection(std::error_code error, tcp::socket socket) {
    is_accepting_ = false;
    if (error) return std::this_thread::sleep_for(kAcceptRetryDelay);
    fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
    std::erase_if(scrapes_, [](const auto& scrape) { return scrape.expired(); });
    if (scrapes_.size() == kMaxConnectionCount) {
      std::ignore = scrapes_.front().lock()->socket.close(error);
      scrapes_.pop_front();
    }
    const auto scrape = std::make_shared<Scrape>(std::move(socket));
    scrapes_.push_back(scrape);
    serve_scrape(scrape);
  }

  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_{context_.get_executor()};
  tcp::acceptor acceptor_;
  std::deque<std::weak_ptr<Scrape>> scrapes_;  ///< Oldest first.
  bool is_accepting_ = false;
};

}  // namespace

Status start_metrics_server(const std::string& address) {
  std::unique_ptr<MetricsServer> server;
  try {
    server = std::make_unique<MetricsServer>(TRY(parse_address(address)));
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kIo, "cannot listen on metrics_address={}: {}", address,
                      error.code().message());
  }
  std::thread(&MetricsServer::serve_connections, std::move(server)).detach();
  return {};
}

}  // namespace exnode::rpc
