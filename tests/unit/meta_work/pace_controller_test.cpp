#include "pacing/pace_controller.h"

#include <gtest/gtest.h>

#include "pace_simulation.h"

namespace exnode::meta {
namespace {

constexpr double kMaxRate = 100e6;

/// Returns the means over several seeds of the `duration` that follows `prepare`, which gets a
/// simulation of `model` whose migration is about to start.
PaceSimulation::Summary simulate_migrations(
    const PaceSimulation& model, Duration duration,
    const std::function<void(PaceSimulation&)>& prepare = [](PaceSimulation&) {}) {
  constexpr int kSeedCount = 8;
  PaceSimulation::Summary mean;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    PaceSimulation simulation = model;
    simulation.seed = seed;
    simulation.random.seed(seed);
    simulation.run_for(30s);
    simulation.max_rate = kMaxRate;
    prepare(simulation);
    const PaceSimulation::Summary summary = simulation.run_for(duration);
    mean.mean_rate += summary.mean_rate / kSeedCount;
    mean.p99_ratio += summary.p99_ratio / kSeedCount;
  }
  return mean;
}

void wait_for_convergence(PaceSimulation& simulation) { simulation.run_for(15s); }

/// Raises the limit as an earlier migration without harm or noise does, and starts the next one.
void complete_harmless_migration(PaceSimulation& simulation) {
  const double knee_rate = std::exchange(simulation.knee_rate, 1e15);
  const double delaying_rate = std::exchange(simulation.delaying_rate, 1e15);
  const bool has_noise = std::exchange(simulation.has_noise, false);
  simulation.run_for(20s);
  simulation.knee_rate = knee_rate;
  simulation.delaying_rate = delaying_rate;
  simulation.has_noise = has_noise;
  simulation.max_rate = 0;
  simulation.run_for(30s);
  simulation.max_rate = kMaxRate;
}

TEST(PaceControllerTest, ConvergesBelowTheKneeWithAnyNumberOfMounts) {
  for (const auto& [request_count, interval_count] : {std::pair(16, 1), {40, 1}, {200, 5}}) {
    const auto summary = simulate_migrations({.requests_per_interval = request_count,
                                              .report_interval_count = interval_count,
                                              .knee_rate = 50e6},
                                             100s, wait_for_convergence);
    EXPECT_LT(summary.p99_ratio, 1.25) << request_count;
    EXPECT_GT(summary.mean_rate, 32e6) << request_count;
  }
}

TEST(PaceControllerTest, KeepsTheAllowedSlowdownFromTheStartOfAMigration) {
  for (const Duration duration : {10s, 30s}) {
    EXPECT_LT(simulate_migrations({.knee_rate = 25e6}, duration).p99_ratio, 1.25);
  }
}

TEST(PaceControllerTest, LeavesHarmlessMigrationNearlyAtFullSpeed) {
  EXPECT_GT(simulate_migrations({}, 10s, wait_for_convergence).mean_rate, 0.88 * kMaxRate);
  EXPECT_GT(simulate_migrations({}, 120s, wait_for_convergence).mean_rate, 0.93 * kMaxRate);
}

TEST(PaceControllerTest, DoesNotTakeRecordedNoiseForHarm) {
  for (const int interval_count : {1, 5}) {
    const PaceSimulation model{.report_interval_count = interval_count, .has_noise = true};
    EXPECT_GT(simulate_migrations(model, 120s, complete_harmless_migration).mean_rate,
              0.8 * kMaxRate)
        << interval_count;
  }
}

TEST(PaceControllerTest, FindsHarmInRecordedNoise) {
  const auto summary = simulate_migrations({.has_noise = true, .knee_rate = 15e6}, 120s,
                                           [](auto& simulation) { simulation.run_for(30s); });
  EXPECT_LT(summary.mean_rate, 0.35 * kMaxRate);
}

TEST(PaceControllerTest, LimitsADelayOfFewRequests) {
  const auto summary = simulate_migrations({.delaying_rate = 30e6}, 100s, wait_for_convergence);
  EXPECT_LT(summary.mean_rate, 40e6);
  EXPECT_GT(summary.mean_rate, 15e6);
}

TEST(PaceControllerTest, EndsAnOverloadWithinSeconds) {
  const auto summary = simulate_migrations({}, 5s, [](auto& simulation) {
    simulation.run_for(20s);
    simulation.knee_rate = 5e6;
    simulation.run_for(8s);
  });
  EXPECT_LT(summary.mean_rate, 0.25 * kMaxRate);
}

TEST(PaceControllerTest, KeepsItsRateIfJobsSlowDownForAnotherReason) {
  // At the migration's start, and during it.
  for (const Duration delay : {0s, 20s}) {
    const auto summary = simulate_migrations({}, 30s, [&](auto& simulation) {
      complete_harmless_migration(simulation);
      simulation.run_for(delay);
      simulation.median_latency *= 5;
    });
    EXPECT_GT(summary.mean_rate, 0.85 * kMaxRate);
  }
}

TEST(PaceControllerTest, IgnoresAnOverloadAtTheStartOfAMigration) {
  const auto summary = simulate_migrations({.knee_rate = 2e6}, 15s, [](auto& simulation) {
    complete_harmless_migration(simulation);
    simulation.run_for(3s);
    simulation.knee_rate = 1e15;
  });
  EXPECT_GT(summary.mean_rate, 0.95 * kMaxRate);
}

TEST(PaceControllerTest, GoesBelowItsMinimumLimitOnlyInAnOverload) {
  const auto get_mean_rate = [](double knee_rate) {
    return simulate_migrations({.knee_rate = knee_rate}, 60s,
                               [](auto& simulation) { simulation.run_for(40s); })
        .mean_rate;
  };
  EXPECT_GT(get_mean_rate(10e6), 0.85 * PaceController::kMinLimit);
  EXPECT_LT(get_mean_rate(0.3e6), 0.6 * PaceController::kMinLimit);
}

TEST(PaceControllerTest, ReturnsToItsMinimumLimitIfALowerOneDoesNotHelp) {
  const auto summary = simulate_migrations(
      {.knee_rate = 1e5, .harmless_rate = 5e6, .max_slowdown = 4}, 100s, wait_for_convergence);
  EXPECT_GT(summary.mean_rate, 0.8 * PaceController::kMinLimit);
}

TEST(PaceControllerTest, RecoversFromADelayAtTheStartOfAMigration) {
  const auto summary = simulate_migrations({.delaying_rate = 15e6}, 30s, [](auto& simulation) {
    complete_harmless_migration(simulation);
    simulation.run_for(6s);
    simulation.delaying_rate = 1e15;
  });
  EXPECT_GT(summary.mean_rate, 0.75 * kMaxRate);
}

TEST(PaceControllerTest, KeepsItsRateIfALowerOneDoesNotHelp) {
  const PaceSimulation model{.knee_rate = 8e6, .max_slowdown = 0.3};
  EXPECT_GT(simulate_migrations(model, 120s, complete_harmless_migration).mean_rate,
            0.7 * kMaxRate);
}

TEST(PaceControllerTest, ForgetsTheReferenceOfAnEarlierHeavyLoad) {
  const auto summary =
      simulate_migrations({.median_latency = 20ms, .knee_rate = 50e6}, 60s, [](auto& simulation) {
        simulation.median_latency = 2ms;
        simulation.run_for(60s);
      });
  EXPECT_LT(summary.p99_ratio, 1.25);
}

TEST(PaceControllerTest, ProbesATierWithoutReference) {
  for (const double knee_rate : {50e6, 1e15}) {
    const auto summary = simulate_migrations({.knee_rate = knee_rate}, 30s, [](auto& simulation) {
      simulation.tier = "capacity";
      simulation.median_latency = 12ms;
      wait_for_convergence(simulation);
    });
    EXPECT_LT(summary.p99_ratio, 1.25);
    EXPECT_GT(summary.mean_rate, 0.6 * std::min(knee_rate, kMaxRate));
  }
}

TEST(PaceControllerTest, KeepsItsLimitWhileNothingMigrates) {
  const auto summary = simulate_migrations({.knee_rate = 50e6}, 2s, [](auto& simulation) {
    simulation.run_for(60s);
    simulation.max_rate = 0;
    simulation.run_for(60s);
    simulation.max_rate = kMaxRate;
  });
  EXPECT_LT(summary.mean_rate, 50e6);
}

TEST(PaceControllerTest, RecoversAfterTheHarmHasEnded) {
  const auto summary = simulate_migrations({.knee_rate = 50e6}, 30s, [](auto& simulation) {
    simulation.run_for(60s);
    simulation.knee_rate = 1e15;
    simulation.run_for(45s);
  });
  EXPECT_GT(summary.mean_rate, 0.9 * kMaxRate);
}

TEST(PaceControllerTest, FindsAReferenceIfTheMigrationCameFirst) {
  PaceSimulation simulation{.max_rate = kMaxRate, .knee_rate = 50e6};
  wait_for_convergence(simulation);
  EXPECT_LT(simulation.run_for(60s).mean_rate, simulation.knee_rate);
}

TEST(PaceControllerTest, HasNoLimitSoonAfterTheJobsEnd) {
  PaceSimulation simulation{.max_rate = kMaxRate, .knee_rate = 20e6};
  simulation.run_for(30s);
  simulation.requests_per_interval = 0;
  simulation.run_for(3s);
  EXPECT_FALSE(simulation.controller.has_foreground());
  EXPECT_EQ(simulation.controller.get_rate(), std::nullopt);
}

}  // namespace
}  // namespace exnode::meta
