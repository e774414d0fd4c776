#include "pacing/device_scheduler.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <algorithm>
#include <future>
#include <thread>

#include "common/background_thread.h"
#include "common/file.h"
#include "common/metrics.h"
#include "pacing/blocked_timer.h"
#include "pacing/shared_tables.h"

namespace exnode {
namespace {

constexpr uint32_t kStateVersion = 1;

/// The background bytes in flight, in two pieces; journal/device-priority.md compares sizes.
constexpr size_t kDefaultWindow = 512 * kKiB;
constexpr size_t kPieceAlignment = 16 * kKiB;
constexpr size_t kMaxFlashPieceSize = kMiB;
/// For a piece that pays a seek by itself, or counts against a quota.
constexpr size_t kLargePieceSize = 4 * kMiB;
/// A request that arrives during a seek also waits for the two pieces that are then in flight. So
/// a disk's pieces start at this size after each seek, and double.
constexpr size_t kFirstDiskPieceSize = 32 * kKiB;
/// A smaller transfer may come from the page cache, and so says nothing about the device.
constexpr size_t kMinSampledSize = 128 * kKiB;

/// The typical time until a request's transfer begins.
constexpr Duration kFlashPositioningTime = 250us;
constexpr Duration kDiskPositioningTime = 12500us;
/// One piece can wait for a queue of requests, and a second stream would add a seek to each piece.
constexpr Duration kDiskSlotLease = 1s;
/// Keeps two threads' pieces in order when both resume at once.
constexpr Duration kMinPieceInterval = 200us;

/// Work on flash is unlimited once there has been no foreground request for this long.
constexpr Duration kContentionTimeout = 1s;
/// Longer, because unlimited work exhausts a quota, which stalls the next foreground request.
constexpr Duration kQuotaContentionTimeout = 4s;
/// The longest wait for other daemons or a quota. Below the reply gap after which a client gives up
/// on a background request.
constexpr Duration kMaxTransferDelay = 700ms;
/// The time of about three transfers on a disk. Lease renewal and the health probe wait for it.
constexpr Duration kMaxSmallOperationDelay = 400ms;
/// The sync of a new file writes its checksums, inode, directory and journal record, with flushes.
constexpr uint64_t kQuotaStepCost = 8 * QuotaController::kRequestCost;

/// Streams have this many pieces of kMaxFlashPieceSize in flight: enough to saturate a device, or,
/// beside small requests, just enough to keep it busy.
constexpr size_t kStreamSlotCount = 16;
constexpr size_t kContendedStreamSlotCount = 2;
constexpr Duration kStreamContentionTimeout = 100ms;
/// Short, so that streams keep about half of a device on which small requests never pause.
constexpr Duration kMaxStreamDeferral = 1ms;
/// Below the reply gap after which a client gives up on a foreground append.
constexpr Duration kMaxStreamDelay = 150ms;

/// Leaves no short last piece, which would cost a whole request.
size_t get_piece_size(size_t remaining_size, size_t target_size) {
  return remaining_size < target_size + target_size / 2 ? remaining_size : target_size;
}

size_t align_piece_size(size_t size) {
  return std::max<size_t>(size / kPieceAlignment, 1) * kPieceAlignment;
}

prometheus::Counter& get_overdue_counter() {
  static auto& counter = get_counter("exnode_depot_overdue_background_pieces_total",
                                     "Pieces that did not wait for the foreground any longer");
  return counter;
}

}  // namespace

/// All zeros is the initial state.
struct DeviceScheduler::SharedState {
  std::atomic<uint32_t> version;
  std::atomic<TimePoint> last_foreground_time;
  std::atomic<TimePoint> last_small_request_time;
  std::array<char, 8> reserved;            // Keeps the stored offsets of the following members.
  std::atomic<TimePoint> next_start_time;  // Under a fixed bandwidth or a quota.
  SlotTable background_slots;
  SlotTable stream_slots;
  MarkerTable small_requests;
  MarkerTable large_requests;

  MarkerTable& get_markers(RequestClass request_class) {
    return request_class == RequestClass::kLarge ? large_requests : small_requests;
  }
};

struct DeviceScheduler::Limits {
  size_t slot_count = 0;  ///< Concurrent transfers; 0 if work neither waits nor is divided.
  size_t piece_size = 0;
  bool is_seeking = false;
  bool has_quota = false;
};

/// One transfer, or series of steps, which keeps its slot from its first piece to its last.
class DeviceScheduler::Transfer {
 public:
  Transfer(DeviceScheduler& device, BackgroundClass work_class, size_t size,
           TimePoint deadline = TimePoint::max())
      : device_(device),
        state_(*device.state_),
        class_(work_class),
        size_(size),
        slot_(state_.background_slots, device.is_seeking() ? kDiskSlotLease : Slot::kLease) {
    // The journal and lease renewal wait for maintenance, so the limit does not apply to it.
    if (const uint64_t rate = device.config_.fixed_bandwidth;
        rate != 0 && size != 0 && work_class != BackgroundClass::kMaintenance) {
      device.wait_for_rate(size, rate, TimePoint::max());
    }
    limits_ = device.get_limits(size);
    deadline_ = !device.is_shared() && !limits_.has_quota
                    ? deadline
                    : std::min(deadline, Clock::now() + kMaxTransferDelay);
    if (limits_.slot_count != 0) wait_for_slot();
    start_time_ = Clock::now();
  }

  Transfer(const Transfer&) = delete;
  ~Transfer() {
    if (limits_.slot_count == 0) return;
    const std::lock_guard lock(device_.queue_mutex_);
    device_.queue_.charge_class(class_, Clock::now() - start_time_);
    device_.queue_changed_.notify_all();
  }

  bool has_several_disk_pieces() const { return limits_.is_seeking && size_ > limits_.piece_size; }

  /// Runs pieces until none is left or one has failed. Two threads may call it at once.
  Status run_pieces(PieceFunction function) {
    std::unique_lock lock(mutex_);
    while (!is_finished_) {
      std::this_thread::sleep_until(next_piece_time_);
      const size_t offset = offset_;
      const size_t size = wait_for_piece();
      offset_ += size;
      is_finished_ = offset_ == size_;
      const TimePoint start_time = Clock::now();
      if (limits_.is_seeking) next_piece_time_ = start_time + kMinPieceInterval;
      lock.unlock();
      std::optional<BlockedTimer> timer;
      if (!is_unlimited() && size_ >= kMinSampledSize && !device_.is_shared()) timer.emplace();
      Status status = function(offset, size);
      if (status && timer) record_piece(offset, size, Clock::now() - timer->get_elapsed_time());
      lock.lock();
      if (status) continue;
      is_finished_ = true;
      return status;
    }
    return {};
  }

  void wait_for_step() {
    if (is_unlimited()) return;
    if (limits_.has_quota)
      device_.wait_for_rate(kQuotaStepCost, device_.quota_.get_rate(), deadline_);
    wait_for_foreground();
  }

 private:
  bool is_unlimited() const { return limits_.slot_count == 0 || device_.is_bypassed_; }

  /// Of this daemon's waiters, only the next one competes for the slots.
  void wait_for_slot() {
    std::unique_lock lock(device_.queue_mutex_);
    const BackgroundQueue::Ticket ticket = device_.queue_.add_waiter(class_);
    for (bool has_slot = false; !has_slot && !is_unlimited() && Clock::now() < deadline_;) {
      if (!device_.queue_.is_next(ticket)) {
        device_.queue_changed_.wait_until(lock, std::min(deadline_, Clock::now() + Slot::kLease));
        continue;
      }
      lock.unlock();
      has_slot = slot_.acquire(limits_.slot_count, deadline_);
      lock.lock();
      // A release wakes one thread, and the new first waiter may sleep behind this one.
      if (!has_slot && !device_.queue_.is_next(ticket)) slot_.wake_waiter();
    }
    device_.queue_.remove_waiter(ticket);
    device_.queue_changed_.notify_all();
  }

  /// Returns the size of the next piece once it may start.
  size_t wait_for_piece() {
    const size_t remaining_size = size_ - offset_;
    yield_to_foreground();
    if (is_unlimited()) return remaining_size;
    if (limits_.has_quota) {
      const size_t cost = get_piece_size(remaining_size, limits_.piece_size);
      device_.wait_for_rate(std::max(cost, QuotaController::kRequestCost),
                            device_.quota_.get_rate(), deadline_);
    }
    const bool is_alone = wait_for_foreground();
    if (!limits_.is_seeking) return get_piece_size(remaining_size, limits_.piece_size);
    const TimePoint foreground_time = state_.last_foreground_time;
    const bool needs_seek =
        std::exchange(foreground_time_, foreground_time) != foreground_time || offset_ == 0;
    disk_piece_size_ =
        std::min(needs_seek ? kFirstDiskPieceSize : 2 * disk_piece_size_, limits_.piece_size);
    return get_piece_size(remaining_size, is_alone ? disk_piece_size_ : kLargePieceSize);
  }

  /// Returns false if a request is still in progress when the class's reservation is due.
  bool wait_for_foreground() {
    const Duration max_deferral =
        kBackgroundClassPolicies[std::to_underlying(class_)].max_deferral_count *
        (limits_.is_seeking ? kDiskPositioningTime : kFlashPositioningTime);
    TimePoint now = Clock::now();
    const TimePoint due_time =
        std::min(now + max_deferral, std::max(deadline_, now + kMaxStreamDeferral));
    for (; now < due_time && !is_unlimited(); now = Clock::now()) {
      slot_.renew();
      const TimePoint renewal_time = std::min(due_time, now + Slot::kLease / 2);
      if (state_.large_requests.wait_until_empty(renewal_time) &&
          state_.small_requests.wait_until_empty(renewal_time) &&
          !state_.large_requests.has_active_request(Clock::now())) {
        slot_.renew();
        return true;
      }
    }
    slot_.renew();
    get_overdue_counter().Increment();
    return false;
  }

  void record_piece(size_t offset, size_t size, TimePoint start_time) {
    if (is_unlimited() || (limits_.is_seeking ? size_ : size) < kMinSampledSize) return;
    const TimePoint now = Clock::now();
    if (offset == 0 && size <= kDefaultWindow) {
      device_.seek_detector_.record_first_piece(now - start_time);
    }
    // A disk's sequential pieces are fast too, between its seeks.
    const bool may_seek =
        limits_.is_seeking || (device_.detects_seeks() && !device_.seek_detector_.has_decision());
    if (may_seek || now >= deadline_) return;
    const bool had_quota = device_.quota_.has_quota(now);
    device_.quota_.record_piece(now - start_time, now);
    if (device_.quota_.has_quota(now) == had_quota) return;
    spdlog::info(had_quota ? "the device also stalls at the minimum rate; removing the quota limit"
                           : "the device stalls as if it had a quota; limiting background work");
  }

  DeviceScheduler& device_;
  SharedState& state_;
  const BackgroundClass class_;
  const size_t size_;
  Limits limits_;
  TimePoint deadline_;
  TimePoint start_time_;

  std::mutex mutex_;  // Guards the following members in run_pieces().
  Slot slot_;
  size_t offset_ = 0;
  TimePoint next_piece_time_;
  TimePoint foreground_time_;  // As of the previous piece.
  size_t disk_piece_size_ = 0;
  bool is_finished_ = false;
};

Result<std::unique_ptr<DeviceScheduler>> DeviceScheduler::open(const PacingConfig& config) {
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
  std::unique_ptr<DeviceScheduler> device(
      new DeviceScheduler(config, static_cast<SharedState*>(memory)));
  uint32_t version = 0;
  if (!device->state_->version.compare_exchange_strong(version, kStateVersion) &&
      version != kStateVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "pacing_state_file {} has version {}; this build supports {}",
                      config.state_file.native(), version, kStateVersion);
  }
  return device;
}

DeviceScheduler::~DeviceScheduler() { munmap(state_, sizeof(SharedState)); }

bool DeviceScheduler::is_seeking() const {
  return config_.is_seeking.value_or(detects_seeks() && seek_detector_.is_seeking());
}

uint32_t DeviceScheduler::get_slowdown_percent() const {
  const bool is_fixed = config_.fixed_window != 0 || config_.fixed_bandwidth != 0;
  return is_fixed ? PacingConfig::kUnlimitedSlowdownPercent : config_.slowdown_percent;
}

DeviceScheduler::Limits DeviceScheduler::get_limits(size_t size) const {
  const size_t window = config_.fixed_window != 0 ? config_.fixed_window : kDefaultWindow;
  // Also without jobs: the pieces cost no bandwidth, and a first request must not wait for more.
  if (is_seeking()) {
    return {.slot_count = 1, .piece_size = align_piece_size(window / 2), .is_seeking = true};
  }
  const TimePoint now = Clock::now();
  const bool is_fixed = config_.fixed_window != 0 || config_.fixed_bandwidth != 0;
  if (!is_fixed && quota_.has_quota(now)) {
    if (!is_near(state_->last_foreground_time, now, kQuotaContentionTimeout)) return {};
    return {.slot_count = 1, .piece_size = kLargePieceSize, .has_quota = true};
  }
  const bool needs_sample =
      detects_seeks() && !seek_detector_.has_decision() && size >= kMinSampledSize;
  if (config_.fixed_window == 0 && !needs_sample &&
      !is_near(state_->last_foreground_time, now, kContentionTimeout)) {
    return {};
  }
  const size_t slot_count = std::max<size_t>(window / kMaxFlashPieceSize, 2);
  return {.slot_count = slot_count, .piece_size = align_piece_size(window / slot_count)};
}

void DeviceScheduler::wait_for_rate(uint64_t size, uint64_t rate, TimePoint deadline) {
  // Work that stops waiting at its deadline must not accumulate debt.
  const Duration max_backlog = deadline == TimePoint::max() ? 10min : kMaxTransferDelay;
  const Duration duration = std::chrono::nanoseconds(size * 1'000'000'000 / rate);
  const TimePoint now = Clock::now();
  TimePoint next_time = state_->next_start_time;
  const auto get_start_time = [&] {
    return is_near(next_time, now, max_backlog) ? std::max(next_time, now) : now;
  };
  while (!state_->next_start_time.compare_exchange_weak(next_time, get_start_time() + duration)) {
  }
  const TimePoint start_time = std::min(get_start_time(), deadline);
  while (!is_bypassed_ && Clock::now() < start_time) {
    std::this_thread::sleep_until(std::min(start_time, Clock::now() + Slot::kLease));
  }
}

Status DeviceScheduler::run_transfer(BackgroundClass work_class, size_t size,
                                     PieceFunction function) {
  return Transfer(*this, work_class, size).run_pieces(function);
}

Status DeviceScheduler::run_sequential_write(BackgroundClass work_class, size_t size,
                                             PieceFunction function) {
  Transfer transfer(*this, work_class, size);
  if (!transfer.has_several_disk_pieces()) return transfer.run_pieces(function);
  const auto run_pieces = [&] {
    // It only submits writes, and each late wake-up costs the disk a rotation.
    set_background_thread(false);
    return transfer.run_pieces(function);
  };
  std::future<Status> first = std::async(std::launch::async, run_pieces);
  std::future<Status> second = std::async(std::launch::async, run_pieces);
  TRY(first.get());
  return second.get();
}

void DeviceScheduler::run_steps(BackgroundClass work_class, StepFunction function) {
  Transfer transfer(*this, work_class, 0);
  for (bool has_step = true; has_step; has_step = function()) transfer.wait_for_step();
}

Status DeviceScheduler::run_small_operation(absl::FunctionRef<Status()> function) {
  if (!is_seeking()) return function();
  Transfer transfer(*this, BackgroundClass::kMaintenance, 0,
                    Clock::now() + kMaxSmallOperationDelay);
  transfer.wait_for_step();
  return function();
}

Status DeviceScheduler::run_stream_transfer(size_t size, PieceFunction function) {
  const TimePoint deadline = Clock::now() + kMaxStreamDelay;
  Slot slot(state_->stream_slots);
  for (size_t offset = 0; offset < size;) {
    const TimePoint now = Clock::now();
    const bool is_contended =
        is_near(state_->last_small_request_time, now, kStreamContentionTimeout);
    const size_t slot_count = is_contended ? kContendedStreamSlotCount : kStreamSlotCount;
    if (now < deadline && !slot.acquire(slot_count, deadline)) continue;
    if (is_contended) state_->small_requests.wait_until_empty(Clock::now() + kMaxStreamDeferral);
    const size_t piece_size = std::min(size - offset, kMaxFlashPieceSize);
    TRY(function(offset, piece_size));
    offset += piece_size;
  }
  return {};
}

DeviceScheduler::Request DeviceScheduler::start_request(RequestClass request_class) {
  const TimePoint now = Clock::now();
  if (request_class != RequestClass::kLogWrite) state_->last_foreground_time = now;
  return {now, request_class, state_->get_markers(request_class).add_marker(now)};
}

void DeviceScheduler::finish_request(const Request& request) {
  state_->get_markers(request.request_class)
      .remove_marker(request.marker_index, request.start_time);
  if (request.request_class == RequestClass::kLogWrite) return;
  const TimePoint now = state_->last_foreground_time = Clock::now();
  if (request.request_class == RequestClass::kSmall) state_->last_small_request_time = now;
}

}  // namespace exnode
