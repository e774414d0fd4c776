#include "client/data/slow_depot_detector.h"

#include <gmock/gmock.h>

#include <set>

namespace exnode::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SlowDepotDetectorTest : public testing::Test {
 protected:
  /// Returns when a depot that runs for 20 of every 200 ms answers a probe.
  static TimePoint get_stuttered_time(TimePoint time) {
    const Duration phase = time.time_since_epoch() % 200ms;
    return phase < 20ms ? time + 1ms : time - phase + 200ms;
  }

  /// `get_reply_time` describes `faulty_depots`; the others answer after 1 ms.
  void run_for(Duration duration, const std::set<DepotId>& faulty_depots,
               const std::function<TimePoint(TimePoint)>& get_reply_time = get_stuttered_time) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;
         now_ += SlowDepotDetector::kTickInterval) {
      for (; !replies_.empty() && replies_.begin()->first <= now_; replies_.erase(replies_.begin()))
        detector_.record_reply(replies_.begin()->second, replies_.begin()->first,
                               request_rates_[replies_.begin()->second.depot]);
      for (const DepotId depot : faulty_depots) detector_.record_reply_gap(depot, 180ms);
      for (const auto& probe :
           detector_.tick(now_, [](DepotId) { return std::vector<DepotId>{1, 2, 3, 4, 5, 6}; })) {
        ++probe_count_;
        replies_.emplace(faulty_depots.contains(probe.depot) ? get_reply_time(now_) : now_ + 1ms,
                         probe);
      }
    }
  }

  SlowDepotDetector detector_;
  TimePoint now_{1h};
  std::multimap<TimePoint, SlowDepotDetector::Probe> replies_;
  std::map<DepotId, uint64_t> request_rates_;
  int probe_count_ = 0;
};

TEST_F(SlowDepotDetectorTest, DepotWithFarMoreRequestsThanItsPeersIsNotSlowAndRarelyProbed) {
  request_rates_ = {{1, 500}, {2, 500}, {3, 3000}, {4, 500}, {5, 500}, {6, 500}};
  for (int second = 0; second < 60; ++second) {
    run_for(1s, {3});
    ASSERT_THAT(detector_.list_slow_depots(1), IsEmpty());
  }
  EXPECT_EQ(probe_count_, 4 * SlowDepotDetector::kProbesPerRound);

  for (auto& [depot, rate] : request_rates_) rate = 3000;
  run_for(35s, {3});
  EXPECT_THAT(detector_.list_slow_depots(2), ElementsAre(3));
}

TEST_F(SlowDepotDetectorTest, FindsAStutteringDepotUntilItRecovers) {
  run_for(10s, {});
  EXPECT_EQ(probe_count_, 0);
  run_for(1100ms, {3});
  EXPECT_THAT(detector_.list_slow_depots(1), ElementsAre(3));
  EXPECT_THAT(detector_.list_slow_depots(2), IsEmpty());
  for (int second = 0; second < 30; ++second) {
    run_for(1s, {3});
    ASSERT_THAT(detector_.list_slow_depots(2), ElementsAre(3));
  }
  run_for(6s, {});
  EXPECT_THAT(detector_.list_slow_depots(1), IsEmpty());
  const int earlier_count = probe_count_;
  run_for(10s, {});
  EXPECT_EQ(probe_count_, earlier_count);
}

TEST_F(SlowDepotDetectorTest, FindsNoneIfAllDepotsStutter) {
  for (int second = 0; second < 30; ++second) {
    run_for(1s, {1, 2, 3, 4, 5, 6});
    ASSERT_THAT(detector_.list_slow_depots(1), IsEmpty());
  }
}

TEST_F(SlowDepotDetectorTest, DepotWithALongQueueOrWithoutRepliesIsNotSlow) {
  for (const Duration latency : {Duration(1ms), Duration(1h)}) {
    for (int second = 0; second < 10; ++second) {
      run_for(1s, {3}, [&](TimePoint time) { return time + latency; });
      ASSERT_THAT(detector_.list_slow_depots(1), IsEmpty());
    }
  }
}

}  // namespace
}  // namespace exnode::client
