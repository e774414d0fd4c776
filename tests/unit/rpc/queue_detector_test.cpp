#include "pacing/queue_detector.h"

#include <gtest/gtest.h>

#include "rpc/link.h"

namespace exnode::rpc {
namespace {

bool detect_queue(Duration base_time, const std::vector<Duration>& delays) {
  QueueDetector detector;
  detector.add_sample(base_time);
  for (size_t index = 0; index < 100; ++index) {
    const Duration round_trip_time = base_time + delays[index % delays.size()];
    if (detector.add_sample(round_trip_time) == QueueDetector::Verdict::kQueue) return true;
  }
  return false;
}

TEST(QueueDetectorTest, TellsAStandingQueueFromPausesAndJitter) {
  EXPECT_TRUE(detect_queue(100us, {2ms}));
  EXPECT_TRUE(detect_queue(100us, {5ms, 5ms, 5ms, 5ms, 0ms}));
  EXPECT_FALSE(detect_queue(100us, {500ms, 0ms}));
  EXPECT_FALSE(detect_queue(100us, {900us}));
  EXPECT_FALSE(detect_queue(20ms, {10ms}));
}

/// Passes pieces for `duration`, and returns the time at its end.
TimePoint pass_pieces(Link& link, TimePoint now, Duration duration, size_t piece_size = kMiB) {
  for (const TimePoint end_time = now + duration; now < end_time; now += 5ms) {
    link.adapt_to_probes(piece_size, now);
  }
  return now;
}

TEST(QueueDetectorTest, LightTrafficDoesNotEndPacing) {
  Link link{.foreground_end_time = TimePoint::max()};
  const TimePoint now = pass_pieces(link, TimePoint(1h), 10s);
  EXPECT_FALSE(link.is_contended(now));
  EXPECT_TRUE(link.is_contended(pass_pieces(link, now, 1min, 4 * kKiB)));
}

TEST(QueueDetectorTest, PacingEndsGraduallyAndReturnsForLongerAfterEachQueue) {
  Link link{.foreground_end_time = TimePoint::max()};
  const double initial_rate = link.outgoing.get_rate();
  TimePoint now = pass_pieces(link, TimePoint(1h), 1s);
  EXPECT_TRUE(link.is_contended(now));
  EXPECT_LT(link.outgoing.get_rate(), 4 * initial_rate);
  for (const Duration pacing_duration : {1min, 10min}) {
    now = pass_pieces(link, now, 10s);
    EXPECT_FALSE(link.is_contended(now));
    link.record_shared_queue(now);
    link.record_shared_queue(now + 100ms);
    now = pass_pieces(link, now, pacing_duration - 1s);
    EXPECT_TRUE(link.is_contended(now));
    EXPECT_EQ(link.outgoing.get_rate(), initial_rate);
  }
  link.foreground_end_time = now;
  EXPECT_FALSE(link.is_contended(now));
}

}  // namespace
}  // namespace exnode::rpc
