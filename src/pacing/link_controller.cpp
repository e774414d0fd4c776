#include "pacing/link_controller.h"

#include <algorithm>
#include <cmath>

namespace exnode::rpc {
namespace {

constexpr double kInitialRate = 16e6;
/// The rate after a reduction, as a share of the throughput that built a queue.
constexpr double kUtilization = 0.75;
constexpr Duration kInterval = 25ms;
/// Pacing ends once both this rate and this multiple of the last capacity have harmed no job.
constexpr double kUnlimitedRate = 256e6;
constexpr double kUnlimitedCapacityFactor = 4;
/// The rate grows only while it is the limit.
constexpr double kMinBusyShare = 0.8;
/// The times in which the rate doubles, before and after the first reduction.
constexpr Duration kInitialDoublingTime = 700ms;
constexpr Duration kDoublingTime = 1s;
/// The same on a link with jitter, back to the rate before a much lower result.
constexpr Duration kRecoveryDoublingTime = 250ms;

/// A queue stands once this many pieces in a row were delayed, over this long.
constexpr uint32_t kMinDelayedCount = 8;
constexpr Duration kMinDelayedTime = 20ms;
/// For this long, delays are those of the queue that a reduction left.
constexpr Duration kDrainTime = 100ms;
/// A link that carries this share of the rate keeps up; its queue is the remainder of a pause.
constexpr double kMaxSaturatedShare = 0.92;
/// A throughput below these shares of the capacity, or at first of the rate, may be that of a pause
/// or of the peers' links. It counts only if it recurs.
constexpr double kMinCapacityShare = 0.85;
constexpr double kMinRateShare = 0.6;
constexpr uint32_t kMinSlowQueueCount = 5;
constexpr Duration kMaxSlowQueueInterval = 300ms;

/// A saturated link delivers evenly. A gap of this share of a run is a host's pause.
constexpr double kMaxGapShare = 0.3;

/// A probe ends in a queue that lasts some 50 ms, so probes become rare while they agree. A wrong
/// capacity slows every stripe that includes this host, so one that disagrees is repeated soon.
constexpr Duration kMinProbeInterval = 1s;
constexpr Duration kFirstProbeInterval = 4s;
constexpr Duration kMaxProbeInterval = 64s;
constexpr int kProbeIntervalFactor = 8;
/// Jitter looks like a queue at any rate, so its results agree although they are wrong. It also
/// delays jobs more than probes do. So for kJitterLifetime after it, probes have this interval.
constexpr Duration kJitterProbeInterval = 300ms;
constexpr Duration kJitterLifetime = 4s;

constexpr double kPieceSeconds = 0.001;
constexpr size_t kMinPieceSize = 16 * kKiB;  // One TLS record.
constexpr size_t kMaxPieceSize = 512 * kKiB;
/// Unused time is kept for this long, so that late wake-ups cost no bandwidth.
constexpr Duration kMaxIdleCredit = 500us;
constexpr Duration kMaxForegroundDebt = 100ms;

}  // namespace

double LinkController::get_rate() const {
  const double rate = rate_;
  return rate >= kMinRate ? rate : kInitialRate;
}

void LinkController::raise_rate(TimePoint now) {
  TimePoint raise_time = raise_time_;
  if (is_unlimited_ || now < raise_time + kInterval ||
      !raise_time_.compare_exchange_strong(raise_time, now))
    return;
  rate_ = get_rate() * std::exp2(get_seconds(kInterval) / get_seconds(kInitialDoublingTime));
  probe_time_ = now + kDrainTime;  // Suspends the growth in finish_interval().
  is_unlimited_ = get_rate() >= std::max(kUnlimitedRate, kUnlimitedCapacityFactor * capacity_);
}

void LinkController::reset_rate() {
  is_unlimited_ = false;
  rate_ = kUtilization * capacity_;  // get_rate() replaces 0.
}

size_t LinkController::get_piece_size() const {
  const auto size = static_cast<size_t>(std::lround(get_rate() * kPieceSeconds / kMinPieceSize));
  return std::clamp(size * kMinPieceSize, kMinPieceSize, kMaxPieceSize);
}

Duration LinkController::get_transfer_time(size_t size) const {
  return std::chrono::duration_cast<Duration>(1s * (static_cast<double>(size) / get_rate()));
}

TimePoint LinkController::reserve_transfer(size_t size, TimePoint now) {
  const Duration duration = get_transfer_time(size);
  const Duration debt = foreground_debt_;
  TimePoint next_time = next_start_time_;
  // Time in which no background transfer was waiting has paid a part of the debt.
  const Duration open_debt = std::max(debt - std::max(now - next_time, {}), {});
  const double min_share = std::max(kMinBackgroundShare, kMinBackgroundRate / get_rate());
  const Duration payment =
      std::min(open_debt, std::chrono::duration_cast<Duration>(duration * (1 / min_share - 1)));
  foreground_debt_ = open_debt - payment;
  const auto get_start_time = [&] { return std::max(next_time, now - kMaxIdleCredit) + payment; };
  while (!next_start_time_.compare_exchange_weak(next_time, get_start_time() + duration)) {
  }
  return get_start_time();
}

void LinkController::record_background(size_t size, TimePoint now) {
  finish_interval(now);
  interval_bytes_ += size;
}

void LinkController::record_foreground(size_t size, TimePoint now) {
  record_background(size, now);
  delayed_bytes_ += size;
  Duration debt = foreground_debt_;
  TimePoint next_time = next_start_time_;
  if (next_time < now && next_start_time_.compare_exchange_strong(next_time, now)) {
    debt = std::max(debt - (now - next_time), {});
  }
  foreground_debt_ = std::min(debt + get_transfer_time(size), kMaxForegroundDebt);
}

void LinkController::finish_interval(TimePoint now) {
  TimePoint start_time = interval_start_time_;
  if (now < start_time + kInterval ||
      !interval_start_time_.compare_exchange_strong(start_time, now))
    return;
  const double seconds = get_seconds(now - start_time);
  const double throughput = static_cast<double>(interval_bytes_.exchange(0)) / seconds;
  const double rate = get_rate();
  if (now < probe_time_.load() || throughput < kMinBusyShare * rate) return;
  // Only pieces can show that the rate is too high, so jobs alone must not raise it.
  if (std::max<TimePoint>(last_prompt_time_, last_delay_time_) < start_time) return;
  const Duration usual_time = capacity_ == 0 ? kInitialDoublingTime : kDoublingTime;
  const Duration doubling_time = rate < recovery_rate_ ? kRecoveryDoublingTime : usual_time;
  rate_ = rate * std::exp2(get_seconds(kInterval) / get_seconds(doubling_time));
}

void LinkController::record_prompt_piece(TimePoint now) {
  last_prompt_time_ = now;
  delayed_count_ = 0;
  if (!has_long_delay_ || !has_long_delay_.exchange(false)) return;
  jitter_end_time_ = now + kJitterLifetime;
  probe_time_ = std::min(probe_time_.load(), reduction_time_.load() + kJitterProbeInterval);
}

void LinkController::record_long_delay(TimePoint now) {
  if (get_rate() <= kMinCapacityShare * capacity_ && now >= reduction_time_.load() + kDrainTime) {
    has_long_delay_ = true;
  }
}

void LinkController::record_delayed_piece(size_t size, uint64_t peer, TimePoint now) {
  longest_gap_ = std::max(longest_gap_.load(), now - last_delay_time_.exchange(now));
  if (now < reduction_time_.load() + kDrainTime) {
    delayed_count_ = 0;
  } else if (++delayed_count_ == 1) {
    first_delay_time_ = now;
    first_delayed_peer_ = peer;
    delayed_bytes_ = 0;
    longest_gap_ = Duration();
  } else {
    const uint64_t byte_count = delayed_bytes_ += size;
    const Duration duration = now - first_delay_time_.load();
    // A single peer's delay may be that of its own link.
    if (delayed_count_ < kMinDelayedCount || duration < kMinDelayedTime ||
        peer == first_delayed_peer_)
      return;
    delayed_count_ = 0;
    if (longest_gap_.load() > duration * kMaxGapShare) return;
    handle_standing_queue(static_cast<double>(byte_count) / get_seconds(duration), now);
  }
}

void LinkController::handle_standing_queue(double throughput, TimePoint now) {
  const double rate = get_rate();
  if (throughput > kMaxSaturatedShare * rate) return;
  const double capacity = capacity_;
  const bool is_slow =
      throughput < (capacity == 0 ? kMinRateShare * rate : kMinCapacityShare * capacity);
  if (is_slow) {
    if (now > slow_queue_time_.exchange(now) + kMaxSlowQueueInterval) slow_queue_count_ = 0;
    const double earlier_throughput = slow_queue_count_ == 0 ? 0 : slow_queue_throughput_.load();
    slow_queue_throughput_ = throughput = std::max({throughput, earlier_throughput, rate / 4});
    if (++slow_queue_count_ < kMinSlowQueueCount) return;
  }
  slow_queue_count_ = 0;
  const bool agrees = !is_slow && throughput * kMinCapacityShare < capacity;
  const bool has_jitter = now < jitter_end_time_.load();
  if (capacity == 0 && !is_slow) {
    probe_interval_ = kFirstProbeInterval;
  } else {
    probe_interval_ =
        agrees && !has_jitter
            ? std::min(probe_interval_.load() * kProbeIntervalFactor, kMaxProbeInterval)
            : kMinProbeInterval;
  }
  recovery_rate_ =
      is_slow && has_jitter ? std::max(recovery_rate_.load(), kUtilization * capacity) : 0;
  capacity_ = throughput;
  has_long_delay_ = false;
  rate_ = std::max(kUtilization * capacity_, kMinRate);
  reduction_time_ = now;
  probe_time_ = now + (has_jitter ? kJitterProbeInterval : probe_interval_.load());
}

}  // namespace exnode::rpc
