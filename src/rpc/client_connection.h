#pragma once

#include <absl/container/flat_hash_map.h>

#include <asio/ip/tcp.hpp>

#include "rpc/channel.h"
#include "rpc/connection.h"
#include "rpc/host_resolver.h"

namespace exnode::rpc {

struct ChannelTarget {
  Credentials credentials;
  std::string address;
  ChannelOptions options;
};

struct PendingCall {
  std::string_view method_name;
  TimePoint deadline;
  Channel::RawCallback callback;
};

/// One connection attempt of a Channel, and the calls that use it.
class ClientConnection final : public Connection {
 public:
  ClientConnection(std::shared_ptr<EventLoop> loop, std::shared_ptr<const ChannelTarget> target);

  /// Starts connecting after `delay`. Returns false if the loop has stopped. Thread-safe.
  bool start(Duration delay);

  /// Sends `frame` and registers `*call`, which is null for a one-way request. Returns false, and
  /// consumes neither, if the connection is closed. Thread-safe.
  bool send_request(uint64_t call_id, OutgoingFrame& frame, PendingCall* call);

 private:
  enum class Phase : uint8_t { kDelayed, kResolving, kConnecting, kConnected };

  void start_phase(Phase phase);
  void resolve_address();
  /// Ignores all but the first result.
  void finish_resolution(const Result<HostAddresses>& addresses, uint16_t port);
  void connect_to(std::vector<asio::ip::tcp::endpoint> endpoints);
  void expire_calls(TimePoint now);
  Status check_liveness(TimePoint now);
  void schedule_sweep();

  Status check_peer(const Identity& peer) override;
  Status handle_frame(IncomingFrame frame) override;
  void handle_bytes_received(size_t size) override;
  void handle_timer() override;
  void handle_close(const Error& cause) override;

  std::shared_ptr<const ChannelTarget> target_;
  asio::basic_waitable_timer<Clock> lookup_timer_;
  asio::ip::tcp::socket connecting_socket_;
  Phase phase_ = Phase::kDelayed;
  TimePoint phase_start_time_;
  std::optional<TimePoint> ping_time_;  // Of the ping that no byte has followed yet.
  bool has_received_since_sweep_ = false;
  TimePoint liveness_check_time_;
  std::atomic<bool> has_unanswered_request_ = false;

  std::mutex calls_mutex_;
  absl::flat_hash_map<uint64_t, PendingCall> calls_;
  TimePoint sweep_time_ = TimePoint::min();  // max() while no sweep is scheduled.
  Status idle_peer_status_;                  // Of check_peer() after the last idle period.
};

}  // namespace exnode::rpc
