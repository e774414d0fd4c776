#include "pacing/pace_controller.h"

#include <gtest/gtest.h>

#include <random>

namespace exnode::meta {
namespace {

/// Mounts whose reads take about 1 ms, and migrators that delay a share of them by 5 ms.
struct Site {
  struct Summary {
    double mean_rate = 0;
    Duration p99{};
  };

  Summary run_for(Duration duration) {
    LatencyHistogram latencies;
    double rate_sum = 0;
    const int64_t interval_count = duration / PaceController::kInterval;
    for (int64_t interval = 0; interval < interval_count; ++interval) {
      // Migrators learn of a rate one interval late.
      const double rate =
          std::min(std::exchange(next_rate, controller.get_rate().value_or(max_rate)), max_rate);
      for (int mount = 0; mount < mount_count; ++mount) report_reads(rate, latencies);
      controller.finish_interval(rate, 0.25);
      rate_sum += rate;
    }
    return {rate_sum / static_cast<double>(interval_count), latencies.get_quantile(0.99)};
  }

  void report_reads(double rate, LatencyHistogram& latencies) {
    pb::LatencySamples samples;
    samples.set_kind(pb::LatencySamples::KIND_READ);
    samples.set_tier(tier);
    for (int count = 0; count < reads_per_interval; ++count) {
      Duration latency =
          duration_cast<Duration>(median_latency * distribution(random)) + added_latency;
      if (std::bernoulli_distribution(std::min(1.0, rate / harmful_rate / 100))(random))
        latency += 5ms;
      ++(*samples.mutable_counts())[LatencyHistogram::get_bucket_index(latency)];
      latencies.add_samples(LatencyHistogram::get_bucket_index(latency), 1);
    }
    controller.add_samples(samples);
  }

  int mount_count = 4;
  int reads_per_interval = 20;
  std::string tier = "ssd";
  Duration median_latency = 1ms;
  Duration added_latency{};
  double max_rate = 0;         ///< What the hardware allows; 0 without a job.
  double harmful_rate = 1e12;  ///< Delays 1% of the reads.
  double next_rate = 0;
  PaceController controller;
  std::mt19937_64 random{1};
  std::lognormal_distribution<double> distribution{0, 0.3};
};

TEST(PaceControllerTest, FinalizesBelowTheHarmfulRateWithAnyNumberOfMounts) {
  for (const auto& [mount_count, read_count] : {std::pair(1, 16), {4, 20}, {2000, 1}}) {
    Site site{.mount_count = mount_count, .reads_per_interval = read_count, .harmful_rate = 100e6};
    const Duration idle_p99 = site.run_for(30s).p99;
    site.max_rate = 1000e6;
    site.run_for(40s);
    const Site::Summary summary = site.run_for(100s);
    EXPECT_LT(get_seconds(summary.p99), 1.25 * get_seconds(idle_p99)) << mount_count;
    EXPECT_GT(summary.mean_rate, 50e6) << mount_count;
  }
}

TEST(PaceControllerTest, LeavesHarmlessMigrationNearlyAtFullSpeed) {
  Site site;
  site.run_for(30s);
  site.max_rate = 200e6;
  EXPECT_GT(site.run_for(300s).mean_rate, 0.93 * site.max_rate);
}

TEST(PaceControllerTest, BacksOffWithinASecondOfABurstAndRecoversWithinFive) {
  Site site;
  site.run_for(30s);
  site.max_rate = 200e6;
  site.run_for(20s);
  site.added_latency = 5ms;
  site.run_for(1s);
  EXPECT_LT(site.run_for(2s).mean_rate, 0.1 * site.max_rate);
  site.added_latency = 0ms;
  site.run_for(5s);
  EXPECT_EQ(site.run_for(1s).mean_rate, site.max_rate);
}

TEST(PaceControllerTest, KeepsTheFloorAndThenAcceptsALastingRiseOfTheBaseline) {
  Site site;
  site.run_for(30s);
  site.max_rate = 200e6;
  site.run_for(20s);
  site.added_latency = 5ms;
  site.run_for(3s);
  EXPECT_EQ(site.run_for(1s).mean_rate, PaceController::kMinRate);
  site.run_for(15s);
  EXPECT_GT(site.run_for(30s).mean_rate, 0.9 * site.max_rate);
}

TEST(PaceControllerTest, ForgetsTheBaselineOfAnEarlierHeavyLoad) {
  Site site{.added_latency = 20ms, .harmful_rate = 50e6};
  site.run_for(30s);
  site.added_latency = 0ms;
  site.run_for(10s);
  site.max_rate = 1000e6;
  site.run_for(20s);
  EXPECT_LT(site.run_for(60s).mean_rate, site.harmful_rate);
}

TEST(PaceControllerTest, JudgesATierWithoutBaselineByTheTailOfAnother) {
  for (const double harmful_rate : {50e6, 1e12}) {
    Site site{.harmful_rate = harmful_rate};
    site.run_for(30s);
    site.max_rate = 200e6;
    site.run_for(2s);
    site.tier = "capacity";
    site.added_latency = 500us;
    site.run_for(20s);
    const double rate = site.run_for(60s).mean_rate;
    EXPECT_LT(rate, harmful_rate);
    EXPECT_GT(rate, std::min(harmful_rate, site.max_rate) / 2);
  }
}

TEST(PaceControllerTest, DoesNotTakeTheFirstReadsOfADiskTierForAnOverload) {
  Site site;
  site.run_for(30s);
  site.max_rate = 100e6;
  site.run_for(2s);
  site.tier = "capacity";
  site.median_latency = 12ms;
  EXPECT_GT(site.run_for(10s).mean_rate, 0.9 * site.max_rate);
}

TEST(PaceControllerTest, KeepsItsLimitWhileNothingMigrates) {
  Site site{.harmful_rate = 100e6};
  site.run_for(30s);
  site.max_rate = 1000e6;
  site.run_for(60s);
  site.max_rate = 0;
  site.run_for(60s);
  site.max_rate = 1000e6;
  EXPECT_LT(site.run_for(4s).mean_rate, site.harmful_rate);
}

TEST(PaceControllerTest, FindsABaselineIfTheMigrationCameFirst) {
  Site site{.max_rate = 200e6, .harmful_rate = 50e6, .next_rate = 200e6};
  site.run_for(150s);
  EXPECT_LT(site.run_for(60s).mean_rate, site.harmful_rate);
}

TEST(PaceControllerTest, HasNoLimitSoonAfterTheJobsEnd) {
  Site site{.harmful_rate = 20e6};
  site.run_for(30s);
  site.max_rate = 200e6;
  site.run_for(30s);
  site.mount_count = 0;
  site.run_for(3s);
  EXPECT_FALSE(site.controller.has_foreground());
  EXPECT_EQ(site.controller.get_rate(), std::nullopt);
}

}  // namespace
}  // namespace exnode::meta
