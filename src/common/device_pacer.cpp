#include "common/device_pacer.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <span>
#include <thread>

#include "common/background_thread.h"
#include "common/device_model.h"
#include "common/file.h"
#include "common/metrics.h"

namespace exnode {
namespace {

constexpr uint32_t kStateVersion = 1;

/// The window, which bounds the bytes in flight, is divided into slots of at most kMaxPieceSize.
/// Requests below kMinPieceSize take a device hardly less long.
constexpr size_t kMinPieceSize = 256 * kKiB;
constexpr size_t kMaxPieceSize = kMiB;
/// A device with slow requests gains nothing from parallel ones, but from larger ones.
constexpr size_t kMaxSlowPieceSize = 4 * kMiB;
/// The window is such that background work uses the reciprocal of this share of a device's IOPS.
constexpr int kRequestHeadroomFactor = 2;
/// Under a quota, every request costs at least this much of the rate.
constexpr size_t kQuotaRequestSize = kMiB;
/// The sync of a new file writes its checksums, inode, directory and journal record, with flushes.
constexpr size_t kSyncRequestCount = 8;
constexpr Duration kMinQuotaStall = 30ms;
/// Stalls this soon after the detection are still due to the small pieces before it.
constexpr Duration kQuotaRefillTime = 1s;
/// The least rate is the device's bandwidth divided by this. Every stripe waits for its slowest
/// disk, so a low floor on one busy slow disk would all but stop a whole tier.
constexpr uint64_t kFloorDivisor = 4;
constexpr uint64_t kSlowFloorDivisor = 2;
/// The size of a quota is unknown, because other requests use it too.
constexpr uint64_t kQuotaFloorRate = 100 * kQuotaRequestSize;
constexpr uint64_t kRepairRateFactor = 4;
/// Unused time is kept for this long, so that late wake-ups cost no bandwidth.
constexpr Duration kMaxCredit = 2ms;
constexpr Duration kMaxDebt = 100ms;
constexpr size_t kPieceAlignment = 16 * kKiB;

/// Background work is unlimited once there has been no foreground request for this long.
constexpr Duration kContentionTimeout = 1s;
/// Longer, because unlimited work exhausts a quota, which stalls the next foreground request.
constexpr Duration kQuotaContentionTimeout = 4s;
constexpr Duration kSlotLease = 100ms;
/// Lets a woken thread take a released slot before its last holder can return for it, so that
/// transfers run in the order of their arrival.
constexpr Duration kHandoffTime = 100us;
/// Below the silence after which a client gives up on a background request.
constexpr Duration kMaxTransferDelay = 700ms;

/// A foreground request makes several trips to the device, and each would wait for a piece. So the
/// only piece in flight waits up to this long for the requests to end, and N pieces an Nth of it.
constexpr Duration kMaxDeferral = 8ms;
/// The marker of a request that has taken this long may belong to a killed daemon.
constexpr Duration kMarkerLifetime = 50ms;

/// Streams have this many pieces of kMaxPieceSize in flight: enough to saturate a device, or,
/// beside small requests, just enough to keep it busy.
constexpr size_t kStreamSlotCount = 16;
constexpr size_t kContendedStreamSlotCount = 2;
/// Short, so that streams keep about half of a device on which small requests never pause.
constexpr Duration kMaxStreamDeferral = 1ms;

/// Below the silence after which a client gives up on a foreground append.
constexpr Duration kMaxStreamDelay = 150ms;

constexpr Duration kPausePeriod = 2s;
constexpr Duration kPauseDuration = 80ms;
/// Background work has ended after this long without a piece; during a pause, after kSettlingTime,
/// in which migrators finish their work on the last pieces.
constexpr Duration kActivityTimeout = 100ms;
constexpr Duration kSettlingTime = 30ms;

/// `timeout` must be below 1 s.
void wait_on_futex(std::atomic<uint32_t>& futex, uint32_t expected_value, Duration timeout) {
  const timespec duration{.tv_nsec = timeout / 1ns};
  syscall(SYS_futex, &futex, FUTEX_WAIT, expected_value, &duration);
}

/// Returns whether a thread was waiting.
bool wake_futex(std::atomic<uint32_t>& futex, int thread_count) {
  return syscall(SYS_futex, &futex, FUTEX_WAKE, thread_count) > 0;
}

size_t get_slot_count(size_t window, Duration request_cost) {
  const size_t slot_size =
      request_cost < DeviceModel::kSlowRequestCost ? kMaxPieceSize : kMaxSlowPieceSize;
  return (window + slot_size - 1) / slot_size;
}

/// Divides `remaining_size` evenly, because a short last piece would cost a whole request.
size_t get_piece_size(size_t remaining_size, size_t slot_size) {
  const size_t target_size = std::max(slot_size, kMinPieceSize);
  const size_t piece_count = (remaining_size + target_size / 2) / target_size;
  if (piece_count <= 1) return remaining_size;
  return remaining_size / piece_count / kPieceAlignment * kPieceAlignment;
}

uint64_t get_floor_rate(const DeviceModel& model, TimePoint now) {
  if (model.has_quota(now)) return kQuotaFloorRate;
  const bool is_slow = model.get_request_cost(now) >= DeviceModel::kSlowRequestCost;
  return model.get_bandwidth(now) / (is_slow ? kSlowFloorDivisor : kFloorDivisor);
}

bool is_large(RequestClass request_class) {
  return request_class == RequestClass::kLargeRead || request_class == RequestClass::kLargeAppend;
}

struct SlotTable {
  std::atomic<uint32_t> release_count;  // The futex on which threads wait for a slot.
  /// When the holder of each slot last renewed its lease.
  std::array<std::atomic<TimePoint>, 64> slots;
};

/// The start times of some foreground requests that are in progress.
class MarkerTable {
 public:
  size_t add_marker(TimePoint now) {
    const size_t index = request_count_++ % markers_.size();
    markers_[index] = now;
    return index;
  }

  void remove_marker(size_t index, TimePoint start_time) {
    markers_[index].compare_exchange_strong(start_time, {});
    if (is_awaited_ == 0 || has_active_request(Clock::now())) return;
    is_awaited_ = 0;
    wake_futex(is_awaited_, INT_MAX);
  }

  void wait_until_empty(TimePoint deadline) {
    for (TimePoint now = Clock::now(); now < deadline && has_active_request(now);
         now = Clock::now()) {
      // The markers are checked again after the flag is set, so that no wake-up is missed.
      if (is_awaited_.exchange(1) == 1) wait_on_futex(is_awaited_, 1, deadline - now);
    }
  }

 private:
  bool has_active_request(TimePoint now) const {
    return std::ranges::any_of(
        markers_, [now](TimePoint time) { return is_near(time, now, kMarkerLifetime); });
  }

  std::array<std::atomic<TimePoint>, 64> markers_;
  std::atomic<uint64_t> request_count_;
  std::atomic<uint32_t> is_awaited_;  // A futex.
};

/// The right to have one piece in flight.
class Slot {
 public:
  explicit Slot(SlotTable& table) : table_(table) {}
  Slot(const Slot&) = delete;
  ~Slot() { release(); }

  /// Takes or renews one of the first `slot_count` slots, or else waits for one to be released.
  /// Returns whether it holds one.
  bool acquire(size_t slot_count, TimePoint deadline) {
    const TimePoint now = Clock::now();
    const auto slots = std::span(table_.slots).first(std::min(slot_count, table_.slots.size()));
    if (slot_ != nullptr && slot_ < std::to_address(slots.end()) &&
        slot_->compare_exchange_strong(renewal_time_, now)) {
      renewal_time_ = now;
      return true;
    }
    if (slot_ != nullptr && slot_ >= std::to_address(slots.end())) release();
    slot_ = nullptr;
    const uint32_t release_count = table_.release_count;
    for (std::atomic<TimePoint>& slot : slots) {
      TimePoint time = slot;
      if (is_near(time, now, kSlotLease) || !slot.compare_exchange_strong(time, now)) continue;
      slot_ = &slot;
      renewal_time_ = now;
      if (&slot != &slots.back()) wake_waiter();  // The window may have grown.
      return true;
    }
    wait_on_futex(table_.release_count, release_count, std::clamp(deadline - now, {}, kSlotLease));
    return false;
  }

 private:
  void release() {
    if (slot_ == nullptr || !slot_->compare_exchange_strong(renewal_time_, {})) return;
    ++table_.release_count;
    if (wake_waiter()) std::this_thread::sleep_for(kHandoffTime);
  }
  bool wake_waiter() { return wake_futex(table_.release_count, 1); }

  SlotTable& table_;
  std::atomic<TimePoint>* slot_ = nullptr;
  TimePoint renewal_time_;
};

}  // namespace

/// All zeros is the initial state.
struct DevicePacer::SharedState {
  std::atomic<uint32_t> version;
  std::atomic<TimePoint> last_foreground_time;
  std::atomic<TimePoint> last_small_request_time;
  std::atomic<TimePoint> last_background_time;
  std::atomic<TimePoint> next_start_time;  // Of the next piece, at the fixed or adaptive rate.
  SlotTable background_slots;
  SlotTable stream_slots;
  MarkerTable small_requests;
  MarkerTable large_requests;
  std::array<char, 10328> reserved;  // Daemons of the first release write here.
  RateController controller;
  DeviceModel model;
  std::atomic<TimePoint> last_small_piece_time;  // Before a quota was detected.
  std::atomic<TimePoint> running_piece_time;     // The last piece's start, or zero after its end.

  MarkerTable& get_markers(RequestClass request_class) {
    return is_large(request_class) ? large_requests : small_requests;
  }
};

Result<std::unique_ptr<DevicePacer>> DevicePacer::open(const PacingConfig& config) {
  FileDescriptor file;
  if (!config.state_file.empty()) {
    file = TRY(open_file(config.state_file, O_RDWR | O_CREAT));
    // Allocated now, because a write fault on a full file system would raise SIGBUS.
    errno = posix_fallocate(file.get(), 0, sizeof(SharedState));
    if (errno != 0) return make_system_error("allocate", config.state_file.native());
  }
  void* memory = mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE,
                      MAP_SHARED | (file.get() < 0 ? MAP_ANONYMOUS : 0), file.get(), 0);
  if (memory == MAP_FAILED) return make_system_error("map", "the pacing state");
  std::unique_ptr<DevicePacer> pacer(new DevicePacer(config, static_cast<SharedState*>(memory)));
  uint32_t version = 0;
  if (!pacer->state_->version.compare_exchange_strong(version, kStateVersion) &&
      version != kStateVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "pacing_state_file {} has version {}; this build supports {}",
                      config.state_file.native(), version, kStateVersion);
  }
  return pacer;
}

DevicePacer::~DevicePacer() { munmap(state_, sizeof(SharedState)); }

size_t DevicePacer::get_window() const {
  if (!is_adaptive()) return config_.fixed_window;
  const TimePoint now = Clock::now();
  if (state_->model.has_quota(now)) {
    return is_near(state_->last_foreground_time, now, kQuotaContentionTimeout) ? kMaxSlowPieceSize
                                                                               : 0;
  }
  if (!is_near(state_->last_foreground_time, now, kContentionTimeout)) return 0;
  const Duration interval = kRequestHeadroomFactor * state_->model.get_request_cost(now);
  return std::max(state_->controller.get_rate() * (interval / 1us) / (1s / 1us), kMinPieceSize);
}

Duration DevicePacer::get_remaining_pause(TimePoint now) const {
  if (!is_adaptive()) return {};
  return std::max(kPauseDuration - now.time_since_epoch() % kPausePeriod, {});
}

Duration DevicePacer::get_start_delay(TimePoint now) const {
  const TimePoint start_time = state_->next_start_time;
  return std::max(get_remaining_pause(now),
                  is_near(start_time, now, kMaxTransferDelay) ? start_time - now : 0s);
}

void DevicePacer::charge_bytes(uint64_t size, TimePoint now) {
  const uint64_t bandwidth = state_->model.get_bandwidth(now);
  state_->controller.record_usage(size, get_floor_rate(state_->model, now), now);
  if (config_.fixed_window >= kMinPieceSize) return;
  // A smaller fixed window is the mean over pieces and the idle times between them.
  const uint64_t rate = is_adaptive() ? state_->controller.get_rate()
                                      : bandwidth * config_.fixed_window / kMinPieceSize + 1;
  const Duration duration = std::chrono::nanoseconds(size * 1'000'000'000 / rate);
  TimePoint next_time = state_->next_start_time;
  // Overdue transfers do not wait, so their debt needs a limit.
  const auto add_duration = [&] {
    return std::min(std::clamp(next_time, now - kMaxCredit, now + kMaxDebt) + duration,
                    now + kMaxDebt);
  };
  while (!state_->next_start_time.compare_exchange_weak(next_time, add_duration())) {
  }
}

void DevicePacer::charge_piece(BackgroundWork work, size_t size, TimePoint start_time,
                               TimePoint end_time) {
  const Duration duration = end_time - start_time;
  uint64_t cost = size;
  if (work == BackgroundWork::kMaintenance) {
    cost = std::min(state_->model.get_bandwidth(end_time) * (duration / 1us) / (1s / 1us),
                    kMaxSlowPieceSize);
  }
  if (state_->model.has_quota(end_time)) {
    cost = std::max(cost, kQuotaRequestSize * (size == 0 ? kSyncRequestCount : 1));
    if (!is_near(state_->last_small_piece_time, end_time, kQuotaRefillTime)) {
      state_->controller.add_quota_sample(duration >= kMinQuotaStall, end_time);
    }
  } else {
    state_->last_small_piece_time = end_time;
  }
  charge_bytes(work == BackgroundWork::kRepairTransfer ? cost / kRepairRateFactor : cost,
               start_time);
}

Status DevicePacer::run_transfer(size_t size, PieceFunction function, BackgroundWork work) {
  if (config_.fixed_bandwidth != 0) {
    const bool is_exempt = is_bypassed_ || work == BackgroundWork::kMaintenance;
    return is_exempt ? function(0, size) : run_at_fixed_bandwidth(size, function);
  }
  const TimePoint deadline = Clock::now() + kMaxTransferDelay;
  Slot slot(state_->background_slots);
  for (size_t offset = 0;;) {
    if (is_bypassed_) return function(offset, size - offset);
    yield_to_foreground();
    const TimePoint now = Clock::now();
    const size_t window = get_window();
    const size_t slot_count = get_slot_count(window, state_->model.get_request_cost(now));
    const bool may_wait = window != 0 && now < deadline;
    if (may_wait) {
      if (!slot.acquire(slot_count, deadline)) continue;
      const Duration delay = get_start_delay(now);
      std::this_thread::sleep_for(std::min(delay, kSlotLease / 2));
      if (delay > 0s) continue;
      const TimePoint deferral_end = now + kMaxDeferral / slot_count;
      state_->large_requests.wait_until_empty(deferral_end);
      state_->small_requests.wait_until_empty(deferral_end);
    } else if (window != 0) {
      state_->small_requests.wait_until_empty(now + kMaxStreamDeferral);
    }

    const size_t piece_size =
        window == 0 ? size - offset : get_piece_size(size - offset, window / slot_count);
    const TimePoint start_time = state_->running_piece_time = state_->last_background_time =
        Clock::now();
    TRY(function(offset, piece_size));
    const TimePoint end_time = state_->last_background_time = Clock::now();
    state_->running_piece_time = TimePoint();
    if (may_wait && slot_count == 1 && work != BackgroundWork::kMaintenance) {
      state_->model.record_piece(piece_size, end_time - start_time, end_time);
    }
    if (window != 0) charge_piece(work, piece_size, start_time, end_time);
    offset += piece_size;
    if (offset == size) return {};
  }
}

Status DevicePacer::run_stream_transfer(size_t size, PieceFunction function) {
  const TimePoint deadline = Clock::now() + kMaxStreamDelay;
  Slot slot(state_->stream_slots);
  for (size_t offset = 0; offset < size;) {
    const TimePoint now = Clock::now();
    const bool is_contended = is_near(state_->last_small_request_time, now, kActivityTimeout);
    const size_t slot_count = is_contended ? kContendedStreamSlotCount : kStreamSlotCount;
    if (now < deadline && !slot.acquire(slot_count, deadline)) continue;
    if (is_contended) state_->small_requests.wait_until_empty(Clock::now() + kMaxStreamDeferral);
    const size_t piece_size = std::min(size - offset, kMaxPieceSize);
    TRY(function(offset, piece_size));
    offset += piece_size;
  }
  return {};
}

Status DevicePacer::run_at_fixed_bandwidth(size_t size, PieceFunction function) {
  constexpr Duration kMaxBacklog = 10min;
  const Duration duration =
      std::chrono::nanoseconds(size * 1'000'000'000 / config_.fixed_bandwidth);
  const TimePoint now = Clock::now();
  TimePoint next_time = state_->next_start_time;
  const auto get_start_time = [&] {
    return is_near(next_time, now, kMaxBacklog) ? std::max(next_time, now) : now;
  };
  while (!state_->next_start_time.compare_exchange_weak(next_time, get_start_time() + duration)) {
  }
  while (!is_bypassed_ && Clock::now() < get_start_time()) {
    std::this_thread::sleep_until(std::min(get_start_time(), Clock::now() + kSlotLease));
  }
  return function(0, size);
}

DevicePacer::Sample DevicePacer::start_request(RequestClass request_class, Duration queue_delay) {
  const TimePoint now = Clock::now();
  const Duration timeout = get_remaining_pause(now) > 0s ? kSettlingTime : kActivityTimeout;
  // A migration's destination has had no requests before, and the pauses alone are too few.
  const bool is_baseline = !is_near(state_->last_background_time, now, timeout + queue_delay) ||
                           (!state_->controller.has_baseline(request_class) &&
                            !is_near(state_->running_piece_time, now, kActivityTimeout));
  return {now, request_class, state_->get_markers(request_class).add_marker(now), queue_delay,
          is_baseline};
}

void DevicePacer::finish_request(const Sample& sample) {
  const TimePoint now = Clock::now();
  const RequestClass request_class = sample.request_class;
  state_->get_markers(request_class).remove_marker(sample.marker_index, sample.start_time);
  if (request_class == RequestClass::kLogWrite) return;
  state_->last_foreground_time = now;
  if (!is_large(request_class)) state_->last_small_request_time = now;
  // Large requests are pipelined, so they mostly queue behind each other.
  const Duration latency =
      now - sample.start_time + (is_large(request_class) ? 0s : sample.queue_delay);
  if (sample.is_baseline) return state_->controller.add_baseline_sample(request_class, latency);
  state_->controller.add_loaded_sample(request_class, latency, config_.slowdown_percent, now);
  static auto& window_gauge = get_gauge("exnode_depot_background_window_bytes",
                                        "Background bytes in flight that the foreground tolerates");
  static auto& rate_gauge = get_gauge("exnode_depot_background_bytes_per_second",
                                      "The background rate that the foreground tolerates");
  window_gauge.Set(static_cast<double>(get_window()));
  rate_gauge.Set(static_cast<double>(state_->controller.get_rate()));
}

}  // namespace exnode
