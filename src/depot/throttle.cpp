#include "depot/throttle.h"

#include <algorithm>

namespace exnode::depot {
namespace {

// Unused device time is kept for this long, so that late wake-ups cost no bandwidth.
constexpr Duration kMaxCredit = 2ms;
// Foreground requests preempt at most this much device time, so the limit also holds for the sum.
constexpr Duration kMaxDebt = 250ms;
// A background class gets at least the reciprocal of this as its share.
constexpr int kGuaranteeFactor = 10;

}  // namespace

Duration Throttle::get_transfer_duration(size_t size) const {
  if (bytes_per_second_ == 0) return {};
  return std::chrono::nanoseconds(size * 1'000'000'000 / bytes_per_second_);
}

TimePoint Throttle::get_start_time(pb::Priority priority, size_t size, TimePoint queue_time) const {
  if (priority == pb::PRIORITY_FOREGROUND) {
    const Duration background_debt = last_transfers_[pb::PRIORITY_REPAIR].duration +
                                     last_transfers_[pb::PRIORITY_MIGRATION].duration;
    return std::max(foreground_busy_until_, busy_until_ - kMaxDebt - background_debt);
  }
  const Transfer& last = last_transfers_[priority];
  const TimePoint guaranteed_time =
      std::max(queue_time, last.start_time) +
      kGuaranteeFactor * std::max(last.duration, get_transfer_duration(size));
  return std::min(busy_until_, guaranteed_time);
}

TimePoint Throttle::start_transfer(pb::Priority priority, size_t size, TimePoint now) {
  const Duration duration = get_transfer_duration(size);
  last_transfers_[priority] = {now, duration};
  busy_until_ = std::max(busy_until_, now - kMaxCredit) + duration;
  if (priority != pb::PRIORITY_FOREGROUND) return busy_until_;
  foreground_busy_until_ = std::max(foreground_busy_until_, now - kMaxCredit) + duration;
  return foreground_busy_until_;
}

}  // namespace exnode::depot
