#pragma once

#include <absl/container/flat_hash_map.h>

#include "rpc/connection.h"
#include "rpc/server.h"

namespace exnode::rpc {

/// What the connections of one Server share.
struct ServerState {
  struct Handler {
    MethodInfo method;
    Server::RawHandler function;
  };

  Credentials credentials;
  ServerOptions options;
  absl::flat_hash_map<uint16_t, Handler> handlers;  ///< Constant while listening.
  std::atomic<size_t> total_bytes = 0;

  std::mutex mutex;
  absl::flat_hash_set<std::shared_ptr<ServerConnection>> connections;
  absl::flat_hash_set<std::shared_ptr<EventLoop>> loops;  ///< Those that ever had a connection.
  bool is_stopped = false;
};

/// An accepted connection. It stops reading while its requests and replies hold too much memory.
class ServerConnection final : public Connection {
 public:
  ServerConnection(std::shared_ptr<EventLoop> loop, std::shared_ptr<ServerState> server,
                   std::string peer_address);

  // Thread-safe.
  /// Keeps `handshake_token` until the loop has run the handshake's first step.
  void start(FileDescriptor socket, std::shared_ptr<void> handshake_token, bool allows_plaintext);
  void charge_bytes(size_t size);
  /// Ends a request that was charged `charged_size` bytes, and sends its reply, if any.
  void finish_request(size_t charged_size, std::optional<OutgoingFrame> reply);

 private:
  void register_and_run(Task task);
  void send_charged_frame(OutgoingFrame frame);
  /// Returns null if this connection stays on its loop.
  Runtime* select_runtime(const Transport& transport) const;
  void send_pong();
  bool exceeds_limits() const;
  void resume_if_within_limits();
  void schedule_timer();

  Status check_peer(const Identity& peer) override;
  bool hand_over(const std::shared_ptr<Transport>& transport) override;
  Status handle_frame(IncomingFrame frame) override;
  void handle_bytes_received(size_t size) override;
  void handle_timer() override;
  void handle_close(const Error& cause) override;
  bool serves_jobs() const override;
  bool should_pause_reading() override;
  void handle_bytes_dequeued(size_t size) override;

  std::shared_ptr<ServerState> server_;
  std::string peer_address_;
  size_t bytes_since_pong_ = 0;
  TimePoint pong_time_;
  bool is_handshake_extended_ = false;
  TimePoint timer_deadline_ = TimePoint::max();
  std::atomic<size_t> charged_bytes_ = 0;
  std::atomic<size_t> request_count_ = 0;
  std::atomic<bool> is_paused_ = false;
};

}  // namespace exnode::rpc
