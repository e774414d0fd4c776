#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "client/data/append_sizer.h"
#include "client/data/congestion_estimator.h"
#include "client/data/latency_window.h"
#include "client/data/slow_depot_detector.h"
#include "common/clock.h"
#include "common/ids.h"
#include "protocol/depot_protocol.h"

namespace exnode::client {

/// How often a thread that waits for depots checks for stalls and for a stop request.
inline constexpr Duration kStallCheckInterval = 20ms;
/// A request of this age may be stuck by itself, on a channel whose other requests advance.
inline constexpr Duration kOverdueRequestAge = 30s;
/// Background stalls take seconds to establish, and each wake-up costs jobs some CPU time.
constexpr Duration get_stall_check_interval(pb::Priority priority) {
  return priority == pb::PRIORITY_FOREGROUND ? kStallCheckInterval : 5 * kStallCheckInterval;
}

/// kSmallAppend is for foreground segments that small uploads share. kUrgentRead is a foreground
/// read with ReadRequest.is_urgent.
enum class Transfer : uint8_t { kRead, kAppend, kSmallAppend, kUrgentRead };

/// Why a channel has had no reply, and no payload in transit, for several times the usual interval.
enum class Stall : uint8_t {
  kNone,
  kQueued,  ///< The depot answers probes, so its disk is busy or hung.
  kSilent,  ///< Its process or the network has stopped.
};

/// Shared by a process's connections: one for foreground and one for background Transfer::kAppend.
using AppendCongestion = std::array<CongestionEstimator, 2>;

/// Returns a request that the depot counts and refuses at once, ahead of its disk's queue.
pb::ReadRequest make_probe_request(DepotId depot);

/// The channels to one depot and its observed health. Each kind of transfer, foreground and
/// background, has its own channel, so that one class's payloads do not delay another. Thread-safe.
class DepotConnection : public std::enable_shared_from_this<DepotConnection> {
 public:
  /// Callbacks run on an I/O thread.
  using ReadCallback = std::move_only_function<void(Result<pb::ReadReply>, Buffer)>;
  using AppendCallback = std::move_only_function<void(Status)>;

  DepotConnection(rpc::Runtime& runtime, const rpc::Credentials& credentials, DepotId id,
                  const std::string& address, bool encrypt_remote_data,
                  std::shared_ptr<AppendCongestion> congestion,
                  std::shared_ptr<SlowDepotDetector> detector);

  void start_read(const pb::ReadRequest& request, ReadCallback callback);
  /// Asks the depot to fail the background reads with `cancellation_id`. It may still serve them.
  void cancel_reads(uint64_t cancellation_id);
  void start_append(Transfer transfer, const pb::AppendRequest& request, BufferList payload,
                    AppendCallback callback);
  void start_position_sync(const pb::AppendRequest& request, Duration timeout,
                           AppendCallback callback);
  /// Sends a probe of the SlowDepotDetector, and passes the reply to it.
  void start_probe(const SlowDepotDetector::Probe& probe);
  /// Cancels all requests and waits for their callbacks.
  void close();

  /// Judges a request that has been due since `due_time`. Probes the depot, so call it
  /// periodically.
  Stall detect_stall(Transfer transfer, pb::Priority priority, TimePoint due_time);
  /// Returns true if the channel's connection has failed, and neither a reply nor a new TCP
  /// connection has followed.
  bool is_disconnected(Transfer transfer, pb::Priority priority);
  /// Returns true if so many bytes await transmission that further appends may soon be refused.
  bool has_send_backlog(Transfer transfer, pb::Priority priority);
  /// Makes is_unresponsive true until the depot's next reply, or a part of one.
  void mark_unresponsive();
  /// While it returns true, calling it probes the depot periodically.
  bool is_unresponsive();
  /// Returns true if the depot is unresponsive or slow, or recently failed or stalled an append.
  bool is_excluded();
  bool is_slow() const { return is_slow_; }
  void set_slow(bool is_slow) { is_slow_ = is_slow; }
  void exclude_for(Duration duration);
  /// Excludes the depot for the lifetime of the result.
  std::shared_ptr<void> hold_exclusion() const { return exclusion_token_; }

  /// Returns a rank for choosing among depots, which grows with pending reads and recent slowness.
  uint64_t get_read_cost(pb::Priority priority);
  /// Returns the size that suits the next append.
  size_t get_append_size(Transfer transfer, pb::Priority priority);
  /// Returns the `preferred_window` of the last reply.
  size_t get_preferred_window() const { return preferred_window_; }
  /// Returns the share of recent requests' latency that passed outside the depot, from 0 to 1. It
  /// is 0 for a depot that does not report its own time.
  double get_transit_share(Transfer transfer, pb::Priority priority);
  /// Returns the least latency of the recent small foreground appends, if there were enough.
  std::optional<Duration> find_min_append_latency();
  /// Returns the `foreground_slowdown_percent` of the depot that last acknowledged an append.
  static std::optional<uint32_t> get_last_slowdown_percent();
  const std::string& get_address() const { return address_; }
  /// Returns whether a connection waits in the depot's queue of handshakes.
  bool awaits_handshake();

 private:
  struct Lane {
    std::optional<rpc::Channel> channel;
    uint32_t pending_count = 0;
    TimePoint last_activity_time;  ///< The last reply, or the request that ended an idle period.
    Duration reply_interval{};     ///< Follows increases quickly and decreases slowly.
    Duration min_stall_timeout{};
    CongestionEstimator* congestion = nullptr;
    AppendSizer append_sizer;
    Duration mean_latency{};
    Duration mean_transit_time{};
    LatencyWindow latencies;
    std::optional<TimePoint> probe_time;  ///< When detect_stall sent the pending probe.
    /// Of the last request, if its connection failed.
    std::optional<TimePoint> failure_time;
    /// Of the connection that has_new_connection has accepted since the last reply.
    std::optional<TimePoint> awaited_connect_time;

    void record_outcome(bool has_connection_failed);
    /// Returns whether TCP has connected since `failure_time`, and may be queued at a busy depot.
    /// Only one connection counts, so that a peer which accepts and never answers is a failure.
    bool has_new_connection(const rpc::Activity& activity);
    Duration get_stall_timeout() const;
  };

  Lane& get_lane(Transfer transfer, pb::Priority priority);
  void record_request(Lane& lane);
  void probe_lane(Lane& lane);
  template <typename Reply>
  void record_reply(Lane& lane, const Result<Reply>& reply, TimePoint start_time,
                    size_t appended_size = 0);

  const DepotId id_;
  const std::string address_;
  const std::shared_ptr<AppendCongestion> congestion_;
  const std::shared_ptr<SlowDepotDetector> detector_;
  std::atomic<bool> is_slow_ = false;
  std::mutex mutex_;
  std::array<Lane, 6> lanes_;
  std::atomic<uint32_t> preferred_window_ = 0;
  bool is_unresponsive_ = false;
  TimePoint unresponsive_time_;  ///< When is_unresponsive_ was last set.
  bool is_probing_ = false;
  TimePoint next_probe_time_;
  TimePoint exclusion_end_time_;
  const std::shared_ptr<void> exclusion_token_ = std::make_shared<char>();
};

}  // namespace exnode::client
