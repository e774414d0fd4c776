#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "common/config.h"
#include "common/rate_controller.h"

namespace exnode {

enum class BackgroundWork : uint8_t {
  kTransfer,
  kRepairTransfer,  ///< Gets a multiple of the rate, and so may exceed the latency target.
  kMaintenance,     ///< A sync or truncation, whose cost is its duration and not its size.
};

/// Keeps background I/O from delaying foreground requests, by spreading it evenly in time and
/// starting it only between them. Daemons on one device share their state through a mapped file.
/// They hold no locks in it, so a killed or stopped one delays the others by at most a lease of 100
/// ms. Thread-safe.
class DevicePacer {
 public:
  /// Performs the synchronous I/O of bytes [offset, offset + size) of a transfer.
  using PieceFunction = absl::FunctionRef<Status(size_t offset, size_t size)>;

  /// A foreground request in progress.
  struct Sample {
    TimePoint start_time;
    RequestClass request_class;
    size_t marker_index;
    Duration queue_delay;
    bool is_baseline;  ///< No background work was running at start_time.
  };

  static Result<std::unique_ptr<DevicePacer>> open(const PacingConfig& config);
  ~DevicePacer();

  /// Calls `function` for consecutive pieces of `size` bytes, at least once, and stops at its first
  /// error. Pieces start at multiples of 4096. Unless the bandwidth is fixed, it stops waiting
  /// after 700 ms, so that background work never starves.
  Status run_transfer(size_t size, PieceFunction function,
                      BackgroundWork work = BackgroundWork::kTransfer);
  /// While set, run_transfer neither waits nor divides, also in calls that are in progress. For
  /// work on which the depot's start or stop depends.
  void set_bypassed(bool is_bypassed) { is_bypassed_ = is_bypassed; }
  /// As run_transfer, for a large foreground write, which yields only to small requests.
  Status run_stream_transfer(size_t size, PieceFunction function);

  /// Call these around each foreground request that uses the device; background pieces wait for
  /// it. A log write neither adapts the rate nor counts as contention, since migration causes
  /// them too. `queue_delay` is the time since the request's arrival; it includes the wake-up of a
  /// thread, and so shows contention for CPUs.
  Sample start_request(RequestClass request_class, Duration queue_delay = {});
  void finish_request(const Sample& sample);

  /// Returns the bytes that may be in flight now, or 0 if they are not limited.
  size_t get_window() const;
  /// Returns how much migration as a whole may slow jobs. A fixed window or bandwidth replaces that
  /// feedback too.
  uint32_t get_slowdown_percent() const {
    return is_adaptive() ? config_.slowdown_percent : PacingConfig::kUnlimitedSlowdownPercent;
  }
  const PacingConfig& get_config() const { return config_; }

 private:
  struct SharedState;

  DevicePacer(PacingConfig config, SharedState* state)
      : config_(std::move(config)), state_(state) {}

  bool is_adaptive() const { return config_.fixed_window == 0 && config_.fixed_bandwidth == 0; }
  /// Returns the remaining duration of the periodic pause in which the baseline is sampled, or 0.
  Duration get_remaining_pause(TimePoint now) const;
  /// Returns how long the next piece must wait for the rate and the pause.
  Duration get_start_delay(TimePoint now) const;
  /// Delays the next piece by the time that `size` bytes take at the rate.
  void charge_bytes(uint64_t size, TimePoint now);
  void charge_piece(BackgroundWork work, size_t size, TimePoint start_time, TimePoint end_time);
  Status run_at_fixed_bandwidth(size_t size, PieceFunction function);

  PacingConfig config_;
  SharedState* state_;
  std::atomic<bool> is_bypassed_ = false;
};

}  // namespace exnode
