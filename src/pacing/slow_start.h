#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

namespace exnode::meta {

/// Lets a shard's concurrent copies grow only gradually beside jobs. Each starts by connecting and
/// by faulting in tens of MiB, and all at once would stall every host (journal/link-pacing.md).
class SlowStart {
 public:
  /// Call every kTickInterval.
  void tick(size_t claim_count) {
    const double peak = static_cast<double>(std::exchange(peak_count_, claim_count));
    limit_ = std::max(limit_ * kDecay, peak * kGrowth + 1);
  }

  /// Returns whether a claim may join the `claim_count` active ones, and if so counts it.
  bool admit_claim(size_t claim_count, bool has_foreground) {
    if (has_foreground && static_cast<double>(claim_count + 1) > limit_) return false;
    peak_count_ = std::max(peak_count_, claim_count + 1);
    return true;
  }

 private:
  static constexpr double kGrowth = 1.1;
  static constexpr double kDecay = 0.97;  // Migrators keep idle buffers for a few seconds.

  size_t peak_count_ = 0;  // Since the last tick.
  double limit_ = 1;
};

}  // namespace exnode::meta
