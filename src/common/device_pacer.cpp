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

#include "common/file.h"
#include "common/metrics.h"

namespace exnode {
namespace {

constexpr uint32_t kStateVersion = 1;

/// A window is divided into slots of at most kMaxPieceSize. Below kMinPieceSize, the one slot idles
/// for a part of the time instead, because smaller requests take a device hardly less long.
constexpr size_t kMinPieceSize = 256 * kKiB;
constexpr size_t kMaxPieceSize = kMiB;
constexpr size_t kPieceAlignment = 16 * kKiB;

/// Background work is unlimited once there has been no foreground request for this long.
constexpr Duration kContentionTimeout = 1s;
constexpr Duration kSlotLease = 100ms;
/// Lets a woken thread take a released slot before its last holder can return for it, so that
/// transfers run in the order of their arrival.
constexpr Duration kHandoffTime = 100us;
constexpr Duration kMaxIdleTime = 20ms;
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

constexpr Duration kPausePeriod = 1s;
constexpr Duration kPauseDuration = 40ms;
/// Background work has ended after this long without a piece; during a pause, after kSettlingTime.
constexpr Duration kActivityTimeout = 100ms;
constexpr Duration kSettlingTime = 2ms;

/// Stored times may be from an earlier boot, so those in the future count as distant too.
bool is_near(TimePoint time, TimePoint now, Duration distance) {
  return time > now - distance && time < now + distance;
}

/// `timeout` must be below 1 s.
void wait_on_futex(std::atomic<uint32_t>& futex, uint32_t expected_value, Duration timeout) {
  const timespec duration{.tv_nsec = timeout / 1ns};
  syscall(SYS_futex, &futex, FUTEX_WAIT, expected_value, &duration);
}

/// Returns whether a thread was waiting.
bool wake_futex(std::atomic<uint32_t>& futex, int thread_count) {
  return syscall(SYS_futex, &futex, FUTEX_WAKE, thread_count) > 0;
}

size_t get_slot_count(size_t window) { return (window + kMaxPieceSize - 1) / kMaxPieceSize; }

size_t get_piece_size(size_t window) {
  return std::max(window / get_slot_count(window) / kPieceAlignment * kPieceAlignment,
                  kMinPieceSize);
}

bool is_large(RequestClass request_class) {
  return request_class == RequestClass::kLargeRead || request_class == RequestClass::kLargeAppend;
}

struct SlotTable {
  std::atomic<uint32_t> release_count;  // The futex on which threads wait for a slot.
  /// When the holder of each slot last renewed its lease.
  std::array<std::atomic<TimePoint>, WindowController::kMaxWindow / kMaxPieceSize> slots;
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
  std::atomic<TimePoint> next_start_time;  // Under a fixed bandwidth.
  SlotTable background_slots;
  SlotTable stream_slots;
  MarkerTable small_requests;
  MarkerTable large_requests;
  WindowController controller;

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
  const bool is_contended = is_near(state_->last_foreground_time, Clock::now(), kContentionTimeout);
  return is_contended ? state_->controller.get_window() : 0;
}

Duration DevicePacer::get_remaining_pause(TimePoint now) const {
  if (!is_adaptive()) return {};
  return std::max(kPauseDuration - now.time_since_epoch() % kPausePeriod, {});
}

Status DevicePacer::run_transfer(size_t size, PieceFunction function) {
  if (config_.fixed_bandwidth != 0) return run_at_fixed_bandwidth(size, function);
  const TimePoint deadline = Clock::now() + kMaxTransferDelay;
  Slot slot(state_->background_slots);
  for (size_t offset = 0;;) {
    const size_t window = get_window();
    const bool may_wait = window != 0 && Clock::now() < deadline;
    if (may_wait && !slot.acquire(get_slot_count(window), deadline)) continue;
    if (may_wait) {
      std::this_thread::sleep_for(get_remaining_pause(Clock::now()));
      const TimePoint deferral_end = Clock::now() + kMaxDeferral / get_slot_count(window);
      state_->large_requests.wait_until_empty(deferral_end);
      state_->small_requests.wait_until_empty(deferral_end);
    } else if (window != 0) {
      state_->small_requests.wait_until_empty(Clock::now() + kMaxStreamDeferral);
    }

    const size_t piece_size = std::min(size - offset, window == 0 ? size : get_piece_size(window));
    const TimePoint start_time = state_->last_background_time = Clock::now();
    TRY(function(offset, piece_size));
    const Duration duration = (state_->last_background_time = Clock::now()) - start_time;
    if (may_wait && window < kMinPieceSize) {
      std::this_thread::sleep_for(
          std::min<Duration>(duration * (kMinPieceSize - window) / window, kMaxIdleTime));
    }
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
  std::this_thread::sleep_until(get_start_time());
  return function(0, size);
}

DevicePacer::Sample DevicePacer::start_request(RequestClass request_class) {
  const TimePoint now = Clock::now();
  const Duration timeout = get_remaining_pause(now) > 0s ? kSettlingTime : kActivityTimeout;
  return {now, request_class, state_->get_markers(request_class).add_marker(now),
          !is_near(state_->last_background_time, now, timeout)};
}

void DevicePacer::finish_request(const Sample& sample) {
  const TimePoint now = Clock::now();
  const RequestClass request_class = sample.request_class;
  state_->get_markers(request_class).remove_marker(sample.marker_index, sample.start_time);
  if (request_class == RequestClass::kLogWrite) return;
  state_->last_foreground_time = now;
  if (!is_large(request_class)) state_->last_small_request_time = now;
  const Duration latency = now - sample.start_time;
  if (sample.is_baseline) return state_->controller.add_baseline_sample(request_class, latency);
  state_->controller.add_loaded_sample(request_class, latency, config_.slowdown_percent);
  static auto& window_gauge = get_gauge("exnode_depot_background_window_bytes",
                                        "Background bytes in flight that the foreground tolerates");
  window_gauge.Set(static_cast<double>(state_->controller.get_window()));
}

}  // namespace exnode
