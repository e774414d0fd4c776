#pragma once

#include <deque>
#include <optional>

#include "common/clock.h"
#include "proto/raft.pb.h"

namespace exnode::raft {

/// Measures the round-trip time to one peer from the times that envelopes carry. It keeps the
/// longest of each interval, as a lossy link delivers most envelopes at once and a few very late.
class LinkMeter {
 public:
  static constexpr Duration kInterval = 100ms;
  static constexpr Duration kWindow = 2s;

  void fill_envelope(pb::RaftEnvelope& envelope, TimePoint now);
  void record_envelope(const pb::RaftEnvelope& envelope, TimePoint now);

  /// Returns the mean over the intervals of the last kWindow, or nothing if too few have a sample.
  std::optional<Duration> find_mean_time(TimePoint now) const;
  /// Like find_mean_time(), but without the two longest intervals, which one pause can cause.
  std::optional<Duration> find_recurring_time(TimePoint now) const;

 private:
  struct Interval {
    TimePoint start_time;
    Duration max_time;
  };

  std::optional<Duration> find_trimmed_mean(size_t omitted_count, TimePoint now) const;

  std::deque<Interval> intervals_;
  /// The peer's sending time minus the local arrival time, for the most delayed envelope that has
  /// not been echoed.
  std::optional<Duration> echo_offset_;
};

}  // namespace exnode::raft
