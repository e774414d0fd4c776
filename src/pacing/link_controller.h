#pragma once

#include <atomic>

#include "common/buffer.h"
#include "common/clock.h"

namespace exnode::rpc {

/// Paces the background traffic in one direction of a host's link. It finds the rate at which a
/// queue starts to stand, and keeps all traffic together at a share of that.
///
/// Does no I/O. Lock-free, so that it can live in memory that processes share; all zeros is the
/// initial state. A concurrent update may be lost, which only perturbs the rate.
class LinkController {
 public:
  static constexpr double kMinRate = 4e6;  ///< Like all rates here, in bytes a second.
  // Background traffic keeps the greater of these, however much the foreground sends.
  static constexpr double kMinBackgroundRate = 2e6;
  static constexpr double kMinBackgroundShare = 0.05;

  /// Returns when `size` background bytes may cross the link, and sets that time aside.
  TimePoint reserve_transfer(size_t size, TimePoint now);
  void record_background(size_t size, TimePoint now);
  /// Delays later reservations by the time of `size` bytes.
  void record_foreground(size_t size, TimePoint now);
  /// Records that a piece has arrived without meeting a queue.
  void record_prompt_piece(TimePoint now);
  /// Records that `size` bytes to or from the host `peer` have just arrived through a queue.
  void record_delayed_piece(size_t size, uint64_t peer, TimePoint now);
  /// Records that a packet to this host was delayed for longer than a probe's queue would. If that
  /// happens at a reduced rate and ends by itself, the link has jitter, such as from stolen CPU
  /// time.
  void record_long_delay(TimePoint now);

  /// Raises the rate whether or not it is the limit. Call it for each piece while jobs' packets
  /// meet no queue.
  void raise_rate(TimePoint now);
  /// Returns whether that has gone so far that pacing would only cost CPU time.
  bool is_unlimited() const { return is_unlimited_; }
  /// Undoes all calls of raise_rate().
  void reset_rate();

  double get_rate() const;
  /// Returns the bytes that may cross the link without a gap.
  size_t get_piece_size() const;

 private:
  Duration get_transfer_time(size_t size) const;
  void finish_interval(TimePoint now);
  /// `throughput` is that of the time in which the queue has stood.
  void handle_standing_queue(double throughput, TimePoint now);

  std::atomic<double> rate_;
  std::atomic<bool> is_unlimited_;
  std::atomic<TimePoint> raise_time_;
  std::atomic<TimePoint> next_start_time_;
  std::atomic<Duration> foreground_debt_;

  std::atomic<TimePoint> interval_start_time_;
  std::atomic<uint64_t> interval_bytes_;

  std::atomic<TimePoint> last_prompt_time_;
  std::atomic<TimePoint> last_delay_time_;

  std::atomic<bool> has_long_delay_;  // Since the last prompt piece or reduction.
  std::atomic<TimePoint> jitter_end_time_;

  // The current run of delayed pieces.
  std::atomic<uint32_t> delayed_count_;
  std::atomic<TimePoint> first_delay_time_;
  std::atomic<uint64_t> first_delayed_peer_;
  std::atomic<uint64_t> delayed_bytes_;  // With the jobs' bytes.
  std::atomic<Duration> longest_gap_;

  // Recent standing queues that drained slower than expected.
  std::atomic<uint32_t> slow_queue_count_;
  std::atomic<TimePoint> slow_queue_time_;
  std::atomic<double> slow_queue_throughput_;  // The highest.

  std::atomic<double> capacity_;       // 0 until it is measured.
  std::atomic<double> recovery_rate_;  // Up to which the rate grows fast.
  std::atomic<TimePoint> reduction_time_;
  std::atomic<Duration> probe_interval_;
  std::atomic<TimePoint> probe_time_;  // From which the rate grows again.
};

}  // namespace exnode::rpc
