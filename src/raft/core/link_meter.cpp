#include "raft/core/link_meter.h"

#include <algorithm>
#include <numeric>
#include <vector>

namespace exnode::raft {
namespace {

constexpr size_t kMinIntervalCount = 5;
constexpr size_t kIntervalsPerPause = 2;

}  // namespace

void LinkMeter::fill_envelope(pb::RaftEnvelope& envelope, TimePoint now) {
  envelope.set_sent_time_ns(now.time_since_epoch().count());
  if (!echo_offset_) return;
  envelope.set_echoed_time_ns((now + *echo_offset_).time_since_epoch().count());
  echo_offset_.reset();
}

void LinkMeter::record_envelope(const pb::RaftEnvelope& envelope, TimePoint now) {
  if (envelope.sent_time_ns() == 0) return;
  const Duration offset = TimePoint(Duration(envelope.sent_time_ns())) - now;
  echo_offset_ = std::min(echo_offset_.value_or(offset), offset);
  if (envelope.echoed_time_ns() == 0) return;
  // The clocks drift, and the echo may be of a time from before a reboot.
  const Duration time =
      std::clamp(now - TimePoint(Duration(envelope.echoed_time_ns())), Duration{}, kWindow);
  while (!intervals_.empty() && intervals_.front().start_time <= now - kWindow)
    intervals_.pop_front();
  if (intervals_.empty() || now >= intervals_.back().start_time + kInterval)
    intervals_.push_back({now, time});
  intervals_.back().max_time = std::max(intervals_.back().max_time, time);
}

std::optional<Duration> LinkMeter::find_mean_time(TimePoint now) const {
  return find_trimmed_mean(0, now);
}

std::optional<Duration> LinkMeter::find_recurring_time(TimePoint now) const {
  return find_trimmed_mean(kIntervalsPerPause, now);
}

std::optional<Duration> LinkMeter::find_trimmed_mean(size_t omitted_count, TimePoint now) const {
  std::vector<Duration> times;
  for (const Interval& interval : intervals_) {
    if (interval.start_time > now - kWindow) times.push_back(interval.max_time);
  }
  if (times.size() < kMinIntervalCount) return std::nullopt;
  std::ranges::sort(times);
  times.resize(times.size() - omitted_count);
  return std::accumulate(times.begin(), times.end(), Duration{}) / std::ssize(times);
}

}  // namespace exnode::raft
