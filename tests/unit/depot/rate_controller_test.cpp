#include "common/rate_controller.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "common/device_model.h"

namespace exnode {
namespace {

constexpr RequestClass kClass = RequestClass::kSmallRead;
constexpr uint64_t kBandwidth = 800 * kMiB;
constexpr uint64_t kFloorRate = 32 * kMiB;

/// A device with log-normal foreground latencies, which background work multiplies.
class RateControllerTest : public testing::TestWithParam<uint64_t> {
 protected:
  struct Summary {
    double mean_rate;
    double p99_ratio;
  };

  RateControllerTest() {
    for (int count = 0; count < 2000; ++count) {
      controller_.add_baseline_sample(kClass, draw_latency(1));
    }
  }

  Duration draw_latency(double factor) {
    return std::chrono::duration_cast<Duration>(10ms * factor * distribution_(random_));
  }

  /// Latency rises steeply with the rate, and has risen by 25% at `tolerated_rate`.
  Summary simulate(Duration duration, uint64_t tolerated_rate, Duration request_interval = 1ms,
                   uint64_t demand = kBandwidth) {
    constexpr double kIdleP99Seconds = 0.0201;  // 10 ms * exp(2.326 * 0.3).
    std::vector<Duration> latencies;
    double rate_sum = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += request_interval) {
      const uint64_t rate = std::min(controller_.get_rate(), demand);
      controller_.record_usage(rate / (1s / request_interval), kFloorRate, now_);
      const double load = static_cast<double>(rate) / static_cast<double>(tolerated_rate);
      latencies.push_back(draw_latency(1 + 0.25 * load * load));
      controller_.add_loaded_sample(kClass, latencies.back(), 25, now_);
      rate_sum += static_cast<double>(rate);
    }
    std::ranges::sort(latencies);
    return {rate_sum / static_cast<double>(latencies.size()),
            get_seconds(latencies[latencies.size() * 99 / 100]) / kIdleP99Seconds};
  }

  RateController controller_;
  TimePoint now_{1h};
  std::mt19937_64 random_{GetParam()};
  std::lognormal_distribution<double> distribution_{0, 0.3};
};

INSTANTIATE_TEST_SUITE_P(Seeds, RateControllerTest, testing::Range<uint64_t>(1, 6));

TEST_P(RateControllerTest, SettlesNearTheTargetAtAnyRequestRate) {
  for (const Duration request_interval : {1ms, 10ms, 50ms}) {
    simulate(5000 * request_interval, 400 * kMiB, request_interval);
    const Summary summary = simulate(30000 * request_interval, 400 * kMiB, request_interval);
    EXPECT_NEAR(summary.p99_ratio, 1.25, 0.12);
    EXPECT_NEAR(summary.mean_rate / kMiB, 400, 120);
  }
}

TEST_P(RateControllerTest, BacksOffWithinOneSecondAndRecoversWithinFive) {
  simulate(10s, 700 * kMiB);
  simulate(1s, 110 * kMiB);
  EXPECT_LT(simulate(1s, 110 * kMiB).mean_rate, 150 * kMiB);
  simulate(10s, 110 * kMiB);
  simulate(5s, 700 * kMiB);
  EXPECT_GT(simulate(1s, 700 * kMiB).mean_rate, 500 * kMiB);
}

TEST_P(RateControllerTest, KeepsItsFloor) {
  simulate(2s, kMiB);
  EXPECT_EQ(controller_.get_rate(), kFloorRate);
  controller_.record_usage(0, 10 * kMiB, now_);
  for (int count = 0; count < 20; ++count)
    controller_.add_loaded_sample(kClass, 1s, 25, now_ += 1s);
  EXPECT_EQ(controller_.get_rate(), 10 * kMiB);
}

TEST_P(RateControllerTest, NeitherLimitsNorFarExceedsAHarmlessDemand) {
  EXPECT_GT(simulate(60s, kBandwidth, 1ms, 150 * kMiB).mean_rate, 148 * kMiB);
  EXPECT_LT(controller_.get_rate(), 610 * kMiB);
}

TEST_P(RateControllerTest, OneStallDoesNotRaiseTheBaseline) {
  for (int count = 0; count < 50; ++count) controller_.add_baseline_sample(kClass, 1s);
  for (int count = 0; count < 100; ++count)
    controller_.add_baseline_sample(kClass, draw_latency(1));
  EXPECT_LT(simulate(30s, 400 * kMiB).p99_ratio, 1.4);
}

TEST_P(RateControllerTest, AQuotaStallLowersTheRateAndSuspendsItsGrowth) {
  controller_.add_quota_sample(true, now_);
  const uint64_t rate = controller_.get_rate();
  EXPECT_LT(rate, RateController::kInitialRate);
  simulate(29s, kBandwidth);
  EXPECT_LE(controller_.get_rate(), rate);
  simulate(9s, kBandwidth);
  EXPECT_GT(controller_.get_rate(), rate);
}

class DeviceModelTest : public testing::Test {
 protected:
  void record_pieces(int count, Duration duration) {
    while (count-- > 0) model_.record_piece(256 * kKiB, duration, now_);
  }

  DeviceModel model_;
  const TimePoint now_{1h};
};

TEST_F(DeviceModelTest, IgnoresOneStallOfAFastDevice) {
  record_pieces(5, 50ms);
  record_pieces(500, 250us);
  EXPECT_EQ(model_.get_request_cost(now_), 250us);
  EXPECT_NEAR(static_cast<double>(model_.get_bandwidth(now_)) / kMiB, 1000, 20);
  EXPECT_FALSE(model_.has_quota(now_));
}

TEST_F(DeviceModelTest, HasNoQuotaJustAfterABoot) {
  EXPECT_FALSE(model_.has_quota(TimePoint(10s)));
}

TEST_F(DeviceModelTest, MeasuresSeeks) {
  record_pieces(200, 6ms);
  EXPECT_EQ(model_.get_request_cost(now_), 6ms);
  EXPECT_EQ(model_.get_request_cost(now_ + 2min), 3ms);
  EXPECT_FALSE(model_.has_quota(now_));
}

TEST_F(DeviceModelTest, RemembersAnExhaustedQuota) {
  for (int count = 0; count < 5; ++count) {
    record_pieces(19, 250us);
    record_pieces(1, 95ms);
  }
  record_pieces(500, 250us);
  EXPECT_TRUE(model_.has_quota(now_ + 1min));
  EXPECT_LT(model_.get_bandwidth(now_), 200 * kMiB);
  EXPECT_FALSE(model_.has_quota(now_ + 1h));
}

}  // namespace
}  // namespace exnode
