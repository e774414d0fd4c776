#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <memory>
#include <mutex>

#include "common/config.h"
#include "pacing/background_queue.h"
#include "pacing/quota_controller.h"
#include "pacing/seek_detector.h"

namespace exnode {

enum class RequestClass : uint8_t {
  kSmall,
  kLarge,
  kLogWrite,  ///< Precedes background pieces, but is no sign of jobs: migration causes them too.
};

/// Gives foreground requests priority on a device, and background work all the remaining time. A
/// request waits only for the short pieces that are in flight (docs/internals/pacing.md).
///
/// Daemons on one device share their state through a mapped file. They hold no locks in it, so a
/// killed or stopped one delays the others only until its leases end. Thread-safe.
class DeviceScheduler {
 public:
  /// Performs the synchronous I/O of bytes [offset, offset + size) of a transfer.
  using PieceFunction = absl::FunctionRef<Status(size_t offset, size_t size)>;
  /// Performs one operation, and returns whether another follows.
  using StepFunction = absl::FunctionRef<bool()>;

  /// A foreground request in progress.
  struct Request {
    TimePoint start_time;
    RequestClass request_class;
    size_t marker_index;
  };

  static Result<std::unique_ptr<DeviceScheduler>> open(const PacingConfig& config);
  ~DeviceScheduler();

  /// Calls `function` for consecutive pieces of `size` bytes, at least once, and stops at its first
  /// error. Pieces start at multiples of 4096.
  Status run_transfer(BackgroundClass work_class, size_t size, PieceFunction function);
  /// As run_transfer, but two threads may call `function` at once. A disk loses a rotation unless
  /// the next write is queued when the previous one ends.
  Status run_sequential_write(BackgroundClass work_class, size_t size, PieceFunction function);
  /// As run_transfer, for operations such as syncs, which cannot be divided and have no size.
  void run_steps(BackgroundClass work_class, StepFunction function);
  /// Runs one small read, write or sync that must not wait long. On a disk that seeks, it runs
  /// between two transfers if it can: among their pieces, it would queue two seeks before a
  /// request.
  Status run_small_operation(absl::FunctionRef<Status()> function);
  /// While set, background work neither waits nor is divided, also in calls that are in progress.
  /// For work on which the depot's start or stop depends.
  void set_bypassed(bool is_bypassed) { is_bypassed_ = is_bypassed; }
  /// As run_transfer, for a large foreground write, which yields only to small requests.
  Status run_stream_transfer(size_t size, PieceFunction function);

  /// Call these around each foreground request that uses the device; background pieces wait for it.
  Request start_request(RequestClass request_class);
  void finish_request(const Request& request);

  /// Returns whether the device is a disk that seeks, as configured or measured.
  bool is_seeking() const;
  /// Returns how much migration as a whole may slow jobs. A fixed window or bandwidth replaces that
  /// feedback.
  uint32_t get_slowdown_percent() const;
  const PacingConfig& get_config() const { return config_; }

 private:
  struct SharedState;
  struct Limits;
  class Transfer;

  DeviceScheduler(PacingConfig config, SharedState* state)
      : config_(std::move(config)), state_(state) {}

  /// Other daemons' I/O would pass for seeks or a quota, so a shared device is not measured.
  bool is_shared() const { return !config_.state_file.empty(); }
  bool detects_seeks() const { return !config_.is_seeking && !is_shared(); }
  /// Returns the limits for work of `size` bytes that starts now.
  Limits get_limits(size_t size) const;
  /// Waits until `size` bytes may start at `rate` bytes a second, or until `deadline`.
  void wait_for_rate(uint64_t size, uint64_t rate, TimePoint deadline);

  const PacingConfig config_;
  SharedState* const state_;
  SeekDetector seek_detector_;
  QuotaController quota_;
  std::atomic<bool> is_bypassed_ = false;

  std::mutex queue_mutex_;
  std::condition_variable queue_changed_;
  BackgroundQueue queue_;
};

}  // namespace exnode
