#pragma once

#include <algorithm>
#include <atomic>

#include "common/clock.h"

namespace exnode {

/// Recognizes a disk that seeks by the durations of the first pieces of background transfers.
/// Does no I/O. Lock-free; concurrent updates may be lost, which only slows it.
class SeekDetector {
 public:
  /// No flash device takes this long for a piece.
  static constexpr Duration kMinSeekDuration = 2ms;

  void record_first_piece(Duration duration) {
    const int score =
        std::clamp(score_ + (duration >= kMinSeekDuration ? 1 : -1), -kMaxScore, kMaxScore);
    score_ = score;
    if (std::abs(score) < kDecisionScore) return;
    is_seeking_ = score > 0;
    has_decision_ = true;
  }

  bool has_decision() const { return has_decision_; }
  bool is_seeking() const { return is_seeking_; }

 private:
  static constexpr int kDecisionScore = 4;
  /// A reversal of a decision takes kMaxScore + kDecisionScore more contrary pieces.
  static constexpr int kMaxScore = 8;

  std::atomic<int> score_ = 0;
  std::atomic<bool> has_decision_ = false;
  std::atomic<bool> is_seeking_ = false;
};

}  // namespace exnode
