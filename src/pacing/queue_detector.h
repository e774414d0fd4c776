#pragma once

#include <algorithm>

#include "common/clock.h"

namespace exnode {

/// Tells a standing queue on one path from the pauses of its hosts, by round trips that are
/// measured one after another. Does no I/O.
class QueueDetector {
 public:
  enum class Verdict : uint8_t { kNoQueue, kUncertain, kQueue };

  Verdict add_sample(Duration round_trip_time) {
    base_time_ = std::min(base_time_, round_trip_time);
    // On a longer path, jobs notice a queue less, and delays vary more without one.
    const bool is_delayed = round_trip_time - base_time_ > std::max(kMinDelay, base_time_);
    score_ = is_delayed ? score_ + 1 : std::max(score_ - kPromptWeight, 0);
    if (score_ < kMinQueueScore) return score_ == 0 ? Verdict::kNoQueue : Verdict::kUncertain;
    score_ = 0;
    return Verdict::kQueue;
  }

 private:
  static constexpr Duration kMinDelay = 1ms;
  /// A pause delays one sample. The score rises only while over two thirds of them are delayed.
  static constexpr int kPromptWeight = 2;
  static constexpr int kMinQueueScore = 8;

  Duration base_time_ = Duration::max();
  int score_ = 0;
};

}  // namespace exnode
