#pragma once

#include <atomic>
#include <mutex>

#include "common/buffer.h"
#include "common/clock.h"

namespace exnode::client {

/// Bounds the bytes of the hedges of reads whose depots answer but are slow. Such a hedge helps
/// only if other depots have spare bandwidth, and multiplies the overload otherwise. A hedge that
/// ends quickly returns its bytes to the budget. Those of any other return only as a fraction of
/// the bytes that later reads deliver, or after a long pause. Reads no clock. Thread-safe.
class HedgeLimiter {
 public:
  static constexpr uint64_t kMaxBudget = 24 * kMiB;
  /// A smaller hedge is charged this much, as it costs a disk a seek.
  static constexpr uint64_t kMinCost = 256 * kKiB;
  /// The budget grows by one byte for this many delivered ones.
  static constexpr uint64_t kReadBytesPerHedgeByte = 10;
  /// A longer hedge met a queue too. It suspends hedging for a multiple of its duration.
  static constexpr Duration kMaxUsefulDuration = 500ms;

  /// Returns whether a hedge of `size` bytes may start. If so, the caller must call finish_hedge.
  bool try_start_hedge(uint64_t size, TimePoint now);
  void finish_hedge(uint64_t size, TimePoint start_time, TimePoint now);
  /// Records a finished read of `size` bytes.
  void record_read(uint64_t size);

 private:
  std::mutex mutex_;
  uint64_t pending_bytes_ = 0;
  std::atomic<uint64_t> wasted_bytes_ = 0;  ///< Changes only under `mutex_`.
  TimePoint suspension_end_time_;
};

}  // namespace exnode::client
