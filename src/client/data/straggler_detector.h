#pragma once

#include <vector>

#include "common/clock.h"

namespace exnode::client {

/// Finds the fragment for which a segment's writer mostly waits. Every segment waits for its
/// slowest depot, so unless new segments avoid that depot, it collects the workers of all migrators
/// and limits the whole cluster (journal/separate-machines.md).
class StragglerDetector {
 public:
  StragglerDetector(size_t fragment_count, TimePoint start_time)
      : start_time_(start_time), batch_end_time_(start_time), sole_waits_(fragment_count) {}

  /// Records that the reply of fragment `index` completed a batch whose other replies had arrived
  /// by `peer_time`. Returns true if that fragment is a straggler.
  bool record_batch(size_t index, TimePoint peer_time, TimePoint now) {
    sole_waits_[index] += now - std::max(peer_time, batch_end_time_);
    batch_end_time_ = now;
    return sole_waits_[index] > std::max(kMinSoleWait, (now - start_time_) / kSoleWaitDivisor);
  }

 private:
  static constexpr Duration kMinSoleWait = 300ms;
  static constexpr int kSoleWaitDivisor = 3;

  TimePoint start_time_;
  TimePoint batch_end_time_;
  std::vector<Duration>
      sole_waits_;  ///< By fragment: the time in which only its reply was missing.
};

}  // namespace exnode::client
