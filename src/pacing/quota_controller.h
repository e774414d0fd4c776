#pragma once

#include <atomic>

#include "common/buffer.h"
#include "common/clock.h"

namespace exnode {

/// Recognizes a volume with an IOPS or bandwidth quota, and chooses its background rate. Priority
/// cannot protect such a volume: it serves background requests at once until the quota is
/// exhausted, and then stalls every request. Does no I/O and reads no clock.
///
/// Lock-free; concurrent updates may be lost, which only slows it.
class QuotaController {
 public:
  /// Every request costs at least this much of the rate.
  static constexpr uint64_t kRequestCost = kMiB;
  /// The size of a quota is unknown, because other requests use it too.
  static constexpr uint64_t kMinRate = 100 * kRequestCost;

  /// Records the duration of a background read or write.
  void record_piece(Duration duration, TimePoint now);
  /// Returns whether the volume has recently served most pieces at once, but stalled so often that
  /// their mean was slow. Stalls that continue at kMinRate have another cause, and end the limit.
  /// So have stalls that do not return when it ends, which is after seconds at first.
  bool has_quota(TimePoint now) const;
  /// Returns the bytes per second that apply while has_quota().
  uint64_t get_rate() const;

 private:
  void detect_quota(Duration duration, TimePoint now);
  void record_stall(Duration duration, TimePoint now);

  std::atomic<TimePoint> last_slow_time_;  // The end of the last stalled piece without a limit.
  std::atomic<TimePoint> block_end_time_;  // Of the previous block.
  std::atomic<uint32_t> piece_count_ = 0;
  std::atomic<uint32_t> block_sum_us_ = 0;
  std::atomic<uint32_t> block_fast_count_ = 0;
  std::atomic<uint32_t> stalled_block_count_ = 0;  // Consecutive ones.
  std::atomic<uint32_t> fast_block_count_ = 0;     // Since the last recognition.
  std::atomic<uint32_t> recognition_count_ = 0;
  std::atomic<Duration> lifetime_;  // Of the limit, from `stall_time_`.
  std::atomic<TimePoint> stall_time_;
  std::atomic<uint32_t> min_rate_stall_count_ = 0;
  std::atomic<TimePoint> dismissal_time_;
  std::atomic<uint64_t> rate_ = 0;
};

}  // namespace exnode
