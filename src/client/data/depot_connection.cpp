#include "client/data/depot_connection.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace exnode::client {
namespace {

/// A request's age says nothing about its depot, as it includes all queues. A silent connection
/// fails within seconds, and the cluster map shows a hung disk.
constexpr Duration kRequestTimeout = 1h;
/// By lane: foreground read, append, small append and urgent read; background read and append.
constexpr std::array<Duration, 6> kMinStallTimeouts{200ms, 250ms, 250ms, 200ms, 1s, 2s};
constexpr size_t kFirstBackgroundLane = 4;
constexpr Duration kMaxStallTimeout = 4s;
constexpr Duration kProbeInterval = 500ms;
/// Reply intervals older than this no longer influence decisions.
constexpr Duration kObservationLifetime = 3s;
constexpr Duration kIntervalPerCostUnit = 10ms;
/// A younger connection may be one that a proxy accepts and then closes.
constexpr Duration kMinQueuedConnectionAge = 500ms;

std::atomic<std::optional<uint32_t>> last_slowdown_percent;

template <typename Reply>
bool is_connection_failure(const Result<Reply>& reply) {
  return !reply && (reply.error().code == ErrorCode::kUnavailable ||
                    reply.error().code == ErrorCode::kTimeout);
}

}  // namespace

pb::ReadRequest make_probe_request(DepotId depot) {
  pb::ReadRequest request;
  request.set_depot(depot);
  return request;
}

Duration DepotConnection::Lane::get_stall_timeout() const {
  const Duration congested = congestion ? congestion->get_min_stall_timeout(Clock::now()) : 0s;
  return std::clamp(std::max(3 * reply_interval, congested), min_stall_timeout, kMaxStallTimeout);
}

void DepotConnection::Lane::record_outcome(bool has_connection_failed) {
  failure_time = has_connection_failed ? std::optional(Clock::now()) : std::nullopt;
  if (!has_connection_failed) awaited_connect_time.reset();
}

bool DepotConnection::Lane::has_new_connection(const rpc::Activity& activity) {
  if (activity.connect_time <= failure_time.value_or(TimePoint()) ||
      Clock::now() - activity.connect_time < kMinQueuedConnectionAge) {
    return false;
  }
  awaited_connect_time = awaited_connect_time.value_or(activity.connect_time);
  return awaited_connect_time == activity.connect_time;
}

DepotConnection::DepotConnection(rpc::Runtime& runtime, const rpc::Credentials& credentials,
                                 DepotId id, const std::string& address, bool encrypt_remote_data,
                                 std::shared_ptr<AppendCongestion> congestion,
                                 std::shared_ptr<SlowDepotDetector> detector)
    : id_(id),
      address_(address),
      congestion_(std::move(congestion)),
      detector_(std::move(detector)) {
  // Channels get I/O threads in turn. In a fixed order, one thread could get all depots' reads.
  for (size_t position = 0; position < lanes_.size(); ++position) {
    const size_t index = (position + id) % lanes_.size();
    rpc::ChannelOptions options = make_depot_channel_options(encrypt_remote_data);
    options.is_background = index >= kFirstBackgroundLane;
    lanes_[index].channel.emplace(runtime, credentials, address, options);
    if (options.is_background) {
      lanes_[index].append_sizer = AppendSizer(AppendSizer::kMaxBackgroundReplyInterval);
    }
    lanes_[index].min_stall_timeout = kMinStallTimeouts[index];
  }
  get_lane(Transfer::kAppend, pb::PRIORITY_FOREGROUND).congestion = &congestion_->front();
  get_lane(Transfer::kAppend, pb::PRIORITY_MIGRATION).congestion = &congestion_->back();
}

DepotConnection::Lane& DepotConnection::get_lane(Transfer transfer, pb::Priority priority) {
  return lanes_.at((priority == pb::PRIORITY_FOREGROUND ? 0 : kFirstBackgroundLane) +
                   static_cast<size_t>(transfer));
}

void DepotConnection::record_request(Lane& lane) {
  const std::lock_guard lock(mutex_);
  if (lane.pending_count++ == 0) lane.last_activity_time = Clock::now();
}

template <typename Reply>
void DepotConnection::record_reply(Lane& lane, const Result<Reply>& reply, TimePoint start_time,
                                   size_t appended_size) {
  const TimePoint now = Clock::now();
  const std::lock_guard lock(mutex_);
  --lane.pending_count;
  lane.record_outcome(is_connection_failure(reply));
  if (reply) {
    const Duration reply_gap = now - lane.last_activity_time;
    const Duration stall_timeout = lane.get_stall_timeout();
    if (reply_gap >= SlowDepotDetector::kLateLatency) detector_->record_reply_gap(id_, reply_gap);
    if (lane.congestion) lane.congestion->record_reply_gap(reply_gap, stall_timeout, now);
    lane.append_sizer.record_reply(appended_size, reply_gap, now);
    // The cap keeps one long pause from delaying the detection of the next.
    const Duration sample = std::min(reply_gap, stall_timeout);
    lane.reply_interval += (sample - lane.reply_interval) / (sample > lane.reply_interval ? 3 : 8);
    const Duration latency = now - start_time;
    const Duration service_time = reply->has_service_us() ? reply->service_us() * 1us : latency;
    lane.latencies.record_request(start_time, now);
    lane.mean_latency += (latency - lane.mean_latency) / 8;
    lane.mean_transit_time += (std::max(latency - service_time, {}) - lane.mean_transit_time) / 8;
  } else if (lane.failure_time) {
    unresponsive_time_ = now;
    if (!std::exchange(is_unresponsive_, true)) {
      spdlog::warn("depot {} at {} is unreachable: {}", id_, address_, reply.error());
    }
    return;
  }
  lane.last_activity_time = now;
  is_unresponsive_ = false;
}

void DepotConnection::start_read(const pb::ReadRequest& request, ReadCallback callback) {
  Lane& lane =
      get_lane(request.is_urgent() ? Transfer::kUrgentRead : Transfer::kRead, request.priority());
  record_request(lane);
  lane.channel->call_async(
      kDepotRead, request, kRequestTimeout,
      [self = shared_from_this(), &lane, start_time = Clock::now(), callback = std::move(callback)](
          Result<pb::ReadReply> reply, Buffer payload) mutable {
        self->record_reply(lane, reply, start_time);
        if (reply) self->preferred_window_ = reply->preferred_window();
        callback(std::move(reply), std::move(payload));
      });
}

void DepotConnection::cancel_reads(uint64_t cancellation_id) {
  pb::CancelReadsRequest request;
  request.set_cancellation_id(cancellation_id);
  // The depot stops receiving on the reads' own channel while too many are queued.
  get_lane(Transfer::kUrgentRead, pb::PRIORITY_FOREGROUND)
      .channel->send(kDepotCancelReads, request);
}

void DepotConnection::start_append(Transfer transfer, const pb::AppendRequest& request,
                                   BufferList payload, AppendCallback callback) {
  Lane& lane = get_lane(transfer, request.priority());
  record_request(lane);
  const size_t size = get_total_size(payload);
  lane.channel->call_async(kDepotAppend, request, std::move(payload), kRequestTimeout,
                           [self = shared_from_this(), &lane, size, start_time = Clock::now(),
                            callback = std::move(callback)](Result<pb::AppendReply> reply) mutable {
                             self->record_reply(lane, reply, start_time, size);
                             if (reply) self->preferred_window_ = reply->preferred_window();
                             if (reply && reply->has_slowdown_percent())
                               last_slowdown_percent = reply->slowdown_percent();
                             callback(reply ? Status() : std::unexpected(std::move(reply.error())));
                           });
}

void DepotConnection::start_position_sync(const pb::AppendRequest& request, Duration timeout,
                                          AppendCallback callback) {
  get_lane(Transfer::kSmallAppend, pb::PRIORITY_FOREGROUND)
      .channel->call_async(kDepotSyncPosition, request, timeout,
                           [self = shared_from_this(),
                            callback = std::move(callback)](Result<pb::Empty> reply) mutable {
                             callback(reply ? Status() : std::unexpected(std::move(reply.error())));
                           });
}

void DepotConnection::start_probe(const SlowDepotDetector::Probe& probe) {
  pb::ReadRequest request = make_probe_request(id_);
  request.set_asks_for_request_rate(true);
  get_lane(Transfer::kUrgentRead, pb::PRIORITY_FOREGROUND)
      .channel->call_async(kDepotRead, request, kMaxStallTimeout,
                           [detector = detector_, probe](const Result<pb::ReadReply>& reply) {
                             if (!is_connection_failure(reply))
                               detector->record_reply(probe, Clock::now(),
                                                      reply ? reply->request_rate() : 0);
                           });
}

std::optional<uint32_t> DepotConnection::get_last_slowdown_percent() {
  return last_slowdown_percent;
}

void DepotConnection::close() {
  for (Lane& lane : lanes_) lane.channel->close();
}

void DepotConnection::probe_lane(Lane& lane) {
  lane.channel->call_async(kDepotRead, make_probe_request(id_), kRequestTimeout,
                           [self = shared_from_this(), &lane](const Result<pb::ReadReply>& reply) {
                             const std::lock_guard lock(self->mutex_);
                             lane.probe_time.reset();
                             lane.record_outcome(is_connection_failure(reply));
                             self->is_unresponsive_ &= lane.failure_time.has_value();
                           });
}

Stall DepotConnection::detect_stall(Transfer transfer, pb::Priority priority, TimePoint due_time) {
  const TimePoint now = Clock::now();
  if (now - due_time <= kStallCheckInterval) return Stall::kNone;
  Lane& lane = get_lane(transfer, priority);
  const rpc::Activity activity = lane.channel->sample_activity();
  std::unique_lock lock(mutex_);
  const Duration timeout = is_unresponsive_ ? kStallCheckInterval : lane.get_stall_timeout();
  const Duration idle_duration =
      now - std::max({due_time, lane.last_activity_time, activity.payload_time});
  const Duration reply_gap = std::min(idle_duration, now - activity.contact_time);
  if (lane.probe_time) {
    if (reply_gap > timeout && now - *lane.probe_time > timeout / 2) return Stall::kSilent;
  } else if (reply_gap > lane.min_stall_timeout / 3) {
    lane.probe_time = now;
    lock.unlock();
    probe_lane(lane);
  }
  return idle_duration > timeout && reply_gap < idle_duration ? Stall::kQueued : Stall::kNone;
}

bool DepotConnection::is_disconnected(Transfer transfer, pb::Priority priority) {
  Lane& lane = get_lane(transfer, priority);
  std::unique_lock lock(mutex_);
  if (!lane.failure_time) return false;
  lock.unlock();
  const rpc::Activity activity = lane.channel->sample_activity();
  lock.lock();
  return lane.failure_time && !lane.has_new_connection(activity);
}

bool DepotConnection::awaits_handshake() {
  return std::ranges::any_of(lanes_, [&](Lane& lane) {
    const rpc::Activity activity = lane.channel->sample_activity();
    const std::lock_guard lock(mutex_);
    return activity.contact_time == TimePoint() && lane.has_new_connection(activity);
  });
}

bool DepotConnection::has_send_backlog(Transfer transfer, pb::Priority priority) {
  return get_lane(transfer, priority).channel->get_queued_bytes() >
         rpc::ChannelOptions().max_queued_bytes / 4;
}

void DepotConnection::mark_unresponsive() {
  const std::lock_guard lock(mutex_);
  is_unresponsive_ = true;
  unresponsive_time_ = Clock::now();
}

bool DepotConnection::is_unresponsive() {
  std::unique_lock lock(mutex_);
  if (!is_unresponsive_) return false;
  lock.unlock();
  const rpc::Activity activity =
      get_lane(Transfer::kRead, pb::PRIORITY_FOREGROUND).channel->sample_activity();
  lock.lock();
  if (activity.payload_time > unresponsive_time_) return is_unresponsive_ = false;
  if (is_probing_ || Clock::now() < next_probe_time_) return true;
  is_probing_ = true;
  lock.unlock();
  // Any reply clears is_unresponsive_.
  start_read(make_probe_request(id_), [this](Result<pb::ReadReply>, Buffer) {
    const std::lock_guard lock(mutex_);
    is_probing_ = false;
    next_probe_time_ = Clock::now() + kProbeInterval;
  });
  return true;
}

bool DepotConnection::is_excluded() {
  if (is_unresponsive() || is_slow_ || exclusion_token_.use_count() > 1) return true;
  const std::lock_guard lock(mutex_);
  return Clock::now() < exclusion_end_time_;
}

void DepotConnection::exclude_for(Duration duration) {
  const std::lock_guard lock(mutex_);
  exclusion_end_time_ = std::max(exclusion_end_time_, Clock::now() + duration);
}

size_t DepotConnection::get_append_size(Transfer transfer, pb::Priority priority) {
  const Lane& lane = get_lane(transfer, priority);
  const std::lock_guard lock(mutex_);
  return lane.append_sizer.get_size(Clock::now());
}

double DepotConnection::get_transit_share(Transfer transfer, pb::Priority priority) {
  const Lane& lane = get_lane(transfer, priority);
  const std::lock_guard lock(mutex_);
  return get_seconds(lane.mean_transit_time) / get_seconds(lane.mean_latency + 1us);
}

std::optional<Duration> DepotConnection::find_min_append_latency() {
  const Lane& lane = get_lane(Transfer::kSmallAppend, pb::PRIORITY_FOREGROUND);
  const std::lock_guard lock(mutex_);
  return lane.latencies.find_min_latency(Clock::now());
}

uint64_t DepotConnection::get_read_cost(pb::Priority priority) {
  const Lane& lane = get_lane(Transfer::kRead, priority);
  const std::lock_guard lock(mutex_);
  const bool is_recent = Clock::now() - lane.last_activity_time < kObservationLifetime;
  const uint64_t unit_cost = 1 + (is_recent ? lane.reply_interval / kIntervalPerCostUnit : 0);
  return (lane.pending_count + 1) * unit_cost;
}

}  // namespace exnode::client
