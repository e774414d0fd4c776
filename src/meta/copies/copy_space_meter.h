#pragma once

#include "meta/copies/cached_files.h"
#include "meta/leader_service.h"

namespace exnode::meta {

/// Follows the space of a shard's cached copies, with that of the dropped ones that the cluster map
/// may still count as used.
class CopySpaceMeter {
 public:
  explicit CopySpaceMeter(LeaderContext& context) : context_(context) {}

  /// To be called at each tick.
  void take_sample() {
    constexpr Duration kReleaseDelay = 4s;  // Beyond two renewals of a depot.
    const TimePoint now = context_.get_time();
    if (now >= window_end_time_) {
      window_end_time_ = now + context_.get_cluster()->get_lease_period() / 2 + kReleaseDelay;
      previous_peak_bytes_ = std::exchange(peak_bytes_, 0);
    }
    peak_bytes_ = std::max(peak_bytes_, get_cached_bytes(*context_.get_snapshot()));
  }
  uint64_t get_byte_count() const { return std::max(peak_bytes_, previous_peak_bytes_); }

 private:
  LeaderContext& context_;
  uint64_t peak_bytes_ = 0;
  uint64_t previous_peak_bytes_ = 0;
  TimePoint window_end_time_;
};

}  // namespace exnode::meta
