#pragma once

#include "common/buffer.h"
#include "common/clock.h"

namespace exnode::meta {

/// Estimates from a queue's recent copies how long one takes, to find those that a slow host
/// delays.
class CopyDurations {
 public:
  /// `cost` is the order's size in bytes, including an allowance for each range.
  void record_finished_copy(uint64_t cost, Duration duration) {
    cost_ = cost_ * kDecay + static_cast<double>(cost + kFixedCost);
    seconds_ = seconds_ * kDecay + get_seconds(duration);
    ++finished_count_;
  }
  /// Raises the estimate, so that revocations end if all copies have become slow.
  void record_revoked_copy() { seconds_ *= kRevocationGrowth; }

  bool is_overdue(uint64_t cost, Duration duration) const {
    return finished_count_ >= kMinFinishedCount &&
           get_seconds(duration - kOverdueMargin) * cost_ >
               kOverdueFactor * seconds_ * static_cast<double>(cost + kFixedCost);
  }

 private:
  static constexpr uint64_t kFixedCost = 4 * kMiB;  ///< For the reservation, syncs and swap.
  static constexpr double kDecay = 63.0 / 64;
  static constexpr double kRevocationGrowth = 1.05;
  static constexpr double kOverdueFactor = 1.5;
  static constexpr Duration kOverdueMargin = 2s;
  static constexpr uint64_t kMinFinishedCount = 8;

  double cost_ = 0;
  double seconds_ = 0;
  uint64_t finished_count_ = 0;
};

}  // namespace exnode::meta
