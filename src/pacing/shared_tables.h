// Tables in memory that the daemons of one device share. They hold only atomic words, start from
// all zeros and tolerate any contents, so a killed or stopped daemon blocks no other.
#pragma once

#include <array>
#include <atomic>

#include "common/clock.h"

namespace exnode {

/// Stored times may be from an earlier boot, so those in the future count as distant too.
/// Zero means never, also just after a boot.
inline bool is_near(TimePoint time, TimePoint now, Duration distance) {
  return time != TimePoint() && time > now - distance && time < now + distance;
}

struct SlotTable {
  std::atomic<uint32_t> release_count;  // The futex on which threads wait for a slot.
  /// When the holder of each slot last renewed its lease.
  std::array<std::atomic<TimePoint>, 64> slots;
};

/// The right to send requests to the device. Not thread-safe.
class Slot {
 public:
  static constexpr Duration kLease = 100ms;

  /// `lease` is how long another holder keeps its slot without a renewal.
  explicit Slot(SlotTable& table, Duration lease = kLease) : table_(table), lease_(lease) {}
  Slot(const Slot&) = delete;
  ~Slot() { release(); }

  /// Takes or renews one of the first `slot_count` slots, or else waits until one is released, for
  /// at most kLease and until `deadline`. Returns whether it holds one.
  bool acquire(size_t slot_count, TimePoint deadline);
  /// Extends the lease, unless another thread has taken the slot. Returns whether it holds one.
  bool renew();
  /// Wakes one thread in acquire(). Returns whether there was one.
  bool wake_waiter();

 private:
  void release();

  SlotTable& table_;
  const Duration lease_;
  std::atomic<TimePoint>* slot_ = nullptr;
  TimePoint renewal_time_;
};

/// The start times of some foreground requests that are in progress.
class MarkerTable {
 public:
  size_t add_marker(TimePoint now);
  void remove_marker(size_t index, TimePoint start_time);
  /// Returns false if a request is still in progress at `deadline`, which must be within 1 s.
  bool wait_until_empty(TimePoint deadline);
  bool has_active_request(TimePoint now) const;

 private:
  std::array<std::atomic<TimePoint>, 64> markers_;
  std::atomic<uint64_t> request_count_;
  std::atomic<uint32_t> is_awaited_;  // A futex.
};

}  // namespace exnode
