#include "client/data/append_window.h"

#include "client/data/wait_observer.h"
#include "common/background_thread.h"
#include "common/metrics.h"

namespace exnode::client {
namespace {

constexpr size_t kMaxBatchCount = 4;
/// A migrator has many streams, which together keep the depots busy.
constexpr size_t kMaxBackgroundBatchCount = 2;
/// These bound the memory of a stream: no batch is sent while kMaxPendingSize bytes are in flight.
constexpr size_t kMaxBatchSize = 36 * kMiB;
constexpr size_t kMaxPendingSize = 32 * kMiB;
/// The limit where disks ask for more. Those bytes wait in the depots' memory, not in this one.
constexpr size_t kMaxPreferredSize = 256 * kMiB;
/// Added to the stall timeout of a batch that no depot has acknowledged.
constexpr Duration kFirstReplyTimeout = 2s;
/// A depot that answers probes is given up only after this multiple of its peers' latency.
constexpr int kStragglerFactor = 4;
/// One whose channel advances must also lag by this many stall check intervals.
constexpr int kMinLagIntervalCount = 25;
/// Slower peers may share this client's saturated link, on which flows advance unevenly.
constexpr Duration kMaxPeerLatency = 250ms;
/// More slow depots than this mean a general overload, to which each repeated upload would add.
constexpr ptrdiff_t kMaxSlowDepotCount = 4;
/// After this time, a foreground append gives up a depot that is down even without an alternative.
constexpr Duration kDownDepotTimeout = 5s;
constexpr Duration kStallExclusion = 1s;
constexpr Duration kFailureExclusion = 5s;
/// A migrator returns to a depot less often in a larger tier, so the exclusion grows with the tier.
constexpr Duration kStragglerExclusionPerDepot = 200ms;
/// A tier with fewer depots for each fragment has too little choice to avoid a straggler.
constexpr ptrdiff_t kMinDepotsPerFragment = 2;

constexpr uint64_t get_bit(uint32_t index) { return uint64_t{1} << index; }

/// Unreachable depots are excluded until they answer, so they need no fixed exclusion.
bool is_storage_failure(ErrorCode code) {
  return code == ErrorCode::kIo || code == ErrorCode::kNoSpace || code == ErrorCode::kNotFound ||
         code == ErrorCode::kCorrupt;
}

Duration get_straggler_exclusion(const ClusterView& cluster, const pb::Segment& segment) {
  const pb::DepotInfo* depot = cluster.find_depot(segment.fragments(0).depot());
  if (depot == nullptr) return 0s;
  const auto count =
      std::ranges::count(cluster.get_map().depots(), depot->tier(), &pb::DepotInfo::tier);
  return count > kMinDepotsPerFragment * segment.fragments_size()
             ? kStragglerExclusionPerDepot * count
             : 0s;
}

bool can_exclude_slow_depot(DepotPool& depots, DepotId depot) {
  const auto is_other_up = [&](DepotId id) { return id != depot && depots.is_up(id); };
  return std::ranges::count_if(depots.get_excluded_depots(), is_other_up) < kMaxSlowDepotCount;
}

/// Records that an append to `depot` lags although its channel advances.
bool detect_overload(DepotPool& depots, DepotId depot) {
  const auto cluster = depots.get_cluster();
  const pb::DepotInfo* info = cluster->find_depot(depot);
  return info != nullptr && info->state() == pb::DEPOT_STATE_UP &&
         depots.get_overload_detector().record_lag(info->host(), Clock::now());
}

const char* describe_stall(Stall stall) {
  if (stall == Stall::kSilent) return "it answers no probe";
  return stall == Stall::kQueued ? "it answers only probes" : "it lags behind its peers";
}

void report_wait(const pb::Segment& segment, uint64_t pending_fragments, TimePoint start_time) {
  WaitObserver* observer = WaitObserver::get_current();
  if (observer == nullptr) return;
  std::vector<DepotId> depots;
  for (int index = 0; index < segment.fragments_size(); ++index) {
    if ((pending_fragments & get_bit(index)) != 0)
      depots.push_back(segment.fragments(index).depot());
  }
  observer->record_depot_wait(Transfer::kAppend, depots, start_time);
}

}  // namespace

AppendWindow::AppendWindow(DepotPool& depots, const pb::Segment& segment, pb::Priority priority,
                           Transfer transfer)
    : depots_(depots),
      segment_(segment),
      priority_(priority),
      transfer_(transfer),
      straggler_exclusion_(priority == pb::PRIORITY_FOREGROUND
                               ? 0s
                               : get_straggler_exclusion(*depots.get_cluster(), segment)),
      stragglers_(segment.fragments_size(), Clock::now()) {
  for (const pb::Fragment& fragment : segment.fragments()) {
    connections_.push_back(depots.get_connection(fragment.depot()));
    durable_progress_.add_checksums(compute_fragment_checksum({}));
  }
  durable_progress_.set_segment(segment.id());
}

template <typename Predicate>
Status AppendWindow::wait_until(std::unique_lock<std::mutex>& lock,
                                const std::stop_token& stop_token, Predicate is_satisfied) {
  const AdaptiveWait wait;
  changed_.poll_until(wait, lock, [&] { return is_satisfied() || error_; });
  while (!is_satisfied()) {
    if (error_) return std::unexpected(*error_);
    if (stop_token.stop_requested()) return make_error(ErrorCode::kCancelled, "write cancelled");
    const uint64_t pending_fragments = batches_.empty() ? 0 : batches_.front().pending_fragments;
    const TimePoint start_time = Clock::now();
    if (changed_.wait_for(lock, get_stall_check_interval(priority_)) == std::cv_status::timeout) {
      check_for_stall(lock);
    }
    report_wait(segment_, pending_fragments, start_time);
  }
  return {};
}

size_t AppendWindow::get_append_size() const {
  if (transfer_ == Transfer::kSmallAppend) return AppendSizer::kMinSize;
  // Each byte in flight occupies memory and caches, which jobs need (journal/idle-class.md).
  if (priority_ != pb::PRIORITY_FOREGROUND && has_foreground_activity() &&
      connections_.front()->get_preferred_window() == 0) {
    return AppendSizer::kMinSize;
  }
  size_t size = std::bit_floor(kMaxBatchSize / connections_.size());
  for (const auto& connection : connections_) {
    size = std::min(size, connection->get_append_size(transfer_, priority_));
  }
  return std::max(size, AppendSizer::kMinSize);
}

Status AppendWindow::wait_for_capacity(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const size_t limit =
      priority_ == pb::PRIORITY_FOREGROUND ? kMaxBatchCount : kMaxBackgroundBatchCount;
  size_t preferred_size = 0;
  for (const auto& connection : connections_) preferred_size += connection->get_preferred_window();
  if (priority_ == pb::PRIORITY_FOREGROUND) preferred_size = 0;
  const auto has_backlog = [&](const auto& connection) {
    return connection->has_send_backlog(transfer_, priority_);
  };
  // An empty window never waits, because only a pending batch reveals a stall.
  return wait_until(lock, stop_token, [&] {
    const bool has_room = (batches_.size() < limit && pending_size_ < kMaxPendingSize) ||
                          pending_size_ < std::min(preferred_size, kMaxPreferredSize);
    return !error_ && has_room &&
           (batches_.empty() || std::ranges::none_of(connections_, has_backlog));
  });
}

Result<pb::SegmentProgress> AppendWindow::wait_for_progress(uint64_t length,
                                                            const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  TRY(wait_until(lock, stop_token, [&] { return durable_progress_.length() >= length; }));
  if (const auto sync = std::exchange(last_sync_, {});
      sync && priority_ == pb::PRIORITY_FOREGROUND) {
    depots_.record_latency(RequestKind::kWrite, segment_, sync->first, sync->second);
  }
  return durable_progress_;
}

Status AppendWindow::get_status() const {
  const std::lock_guard lock(mutex_);
  return error_ ? std::unexpected(*error_) : Status();
}

void AppendWindow::send_batch(std::vector<FragmentAppend> appends,
                              std::optional<pb::SegmentProgress> progress) {
  const bool is_sync = progress.has_value();
  uint64_t fragments = 0;
  size_t size = 0;
  for (uint32_t index = 0; index < appends.size(); ++index) {
    if (!appends[index].payload.empty()) fragments |= get_bit(index);
    size += get_total_size(appends[index].payload);
  }
  unsynced_fragments_ |= fragments;
  if (is_sync) fragments = std::exchange(unsynced_fragments_, 0);
  CHECK(fragments != 0);

  Batch* batch = nullptr;
  {
    const std::lock_guard lock(mutex_);
    batch = &batches_.emplace_back(
        Batch{fragments, Clock::now() + kFirstReplyTimeout, std::move(progress), size});
    pending_size_ += size;
  }
  pb::AppendRequest request;
  request.set_priority(priority_);
  request.set_sync(is_sync);
  if (is_sync)
    *request.mutable_seen_position() = depots_.get_seen_position(get_shard(segment_.id()));
  request.set_reserve_access(segment_.reserve_access());
  for (uint32_t index = 0; index < appends.size(); ++index) {
    if ((fragments & get_bit(index)) == 0) continue;
    FragmentAppend& append = appends[index];
    const pb::Fragment& fragment = segment_.fragments(index);
    request.set_depot(fragment.depot());
    request.set_allocation(fragment.allocation());
    request.set_capability(fragment.capability());
    request.set_offset(append.offset);
    request.mutable_checksums()->Assign(append.checksums.begin(), append.checksums.end());
    connections_[index]->start_append(transfer_, request, std::move(append.payload),
                                      [self = shared_from_this(), batch, index](Status status) {
                                        self->handle_reply(*batch, index, status);
                                      });
  }
}

void AppendWindow::handle_reply(Batch& batch, uint32_t index, const Status& status) {
  std::unique_lock lock(mutex_);
  if (exclusions_.contains(index)) {
    connections_[index]->exclude_for(std::min(Clock::now() - batch.start_time, kOverdueRequestAge));
  }
  if (error_) return;
  if (!status) {
    const ErrorCode code = status.error().code;
    if (is_storage_failure(code)) connections_[index]->exclude_for(kFailureExclusion);
    // To callers, kCancelled means that the writer is still usable.
    error_ = Error{code == ErrorCode::kCancelled ? ErrorCode::kUnavailable : code,
                   fmt::format("cannot append to segment {} on the depot at {}: {}",
                               durable_progress_.segment(), connections_[index]->get_address(),
                               status.error())};
  } else {
    batch.pending_fragments &= ~get_bit(index);
    exclude_straggler(batch, index);
    batch.last_reply_time = Clock::now();
    batch.due_time = std::min(batch.due_time, Clock::now());
    if (batches_.front().pending_fragments != 0) return;
    for (; !batches_.empty() && batches_.front().pending_fragments == 0; batches_.pop_front()) {
      pending_size_ -= batches_.front().size;
      if (!batches_.front().progress) continue;
      const uint64_t size = batches_.front().progress->length() - durable_progress_.length();
      last_sync_.emplace(size, Clock::now() - batches_.front().start_time);
      durable_progress_ = std::move(*batches_.front().progress);
    }
  }
  lock.unlock();
  changed_.notify_all();
}

void AppendWindow::exclude_straggler(const Batch& batch, uint32_t index) {
  if (straggler_exclusion_ == 0s) return;
  const TimePoint now = Clock::now();
  const auto peer_time = batch.last_reply_time;
  if (batch.pending_fragments == 0 && peer_time &&
      stragglers_.record_batch(index, *peer_time, now)) {
    connections_[index]->exclude_for(straggler_exclusion_);
  }
}

bool AppendWindow::Batch::has_stragglers(TimePoint now) const {
  return last_reply_time && *last_reply_time - start_time < kMaxPeerLatency &&
         now - start_time > kStragglerFactor * (*last_reply_time - start_time);
}

void AppendWindow::check_for_stall(std::unique_lock<std::mutex>& lock) {
  if (batches_.empty() || error_) return;
  const uint64_t pending_fragments = batches_.front().pending_fragments;
  const TimePoint due_time = batches_.front().due_time;
  const bool are_peers_idle = (batches_.back().pending_fragments & ~pending_fragments) == 0;
  const bool has_stragglers = are_peers_idle && batches_.front().has_stragglers(Clock::now());
  const Duration age = Clock::now() - batches_.front().start_time;
  const bool is_lagging =
      Clock::now() - due_time > kMinLagIntervalCount * get_stall_check_interval(priority_);
  lock.unlock();
  std::optional<Error> error;
  decltype(exclusions_) exclusions;
  for (uint32_t index = 0; index < connections_.size(); ++index) {
    DepotConnection& connection = *connections_[index];
    const DepotId depot = segment_.fragments(index).depot();
    if ((pending_fragments & get_bit(index)) == 0) continue;
    const Stall stall = connection.detect_stall(transfer_, priority_, due_time);
    if (stall == Stall::kNone && age < kOverdueRequestAge &&
        (!is_lagging || detect_overload(depots_, depot) || !has_stragglers)) {
      continue;
    }
    const bool is_up = depots_.is_up(depot);
    const bool is_slow = is_up && stall != Stall::kSilent;
    // While its peers are as slow, another upload would only add to their queues.
    if (is_slow && (!has_stragglers || !can_exclude_slow_depot(depots_, depot))) continue;
    // A repair onto a hung disk would otherwise hold its segment until it is overdue.
    const bool is_target_down =
        !is_up && (age > kDownDepotTimeout || priority_ != pb::PRIORITY_FOREGROUND);
    if (!is_target_down && !depots_.has_alternative(segment_, depot)) continue;
    static auto& stall_counter = get_counter("exnode_client_append_stalls_total",
                                             "Segments abandoned because a depot stalled.");
    stall_counter.Increment();
    if (stall == Stall::kSilent) connection.mark_unresponsive();
    if (is_slow) exclusions[index] = connection.hold_exclusion();
    connection.exclude_for(kStallExclusion);
    error = Error{ErrorCode::kBusy,
                  fmt::format("depot {} at {} stalled an append to segment {}: {}", depot,
                              connection.get_address(), segment_.id(), describe_stall(stall))};
  }
  lock.lock();
  exclusions_.merge(exclusions);
  if (error && !error_) {
    error_ = std::move(error);
    changed_.notify_all();
  }
}

}  // namespace exnode::client
