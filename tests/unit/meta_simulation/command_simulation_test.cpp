#include <gmock/gmock.h>

#include "unit/meta_simulation/simulation_fixture.h"

namespace exnode::simulation {
namespace {

constexpr uint64_t kSeedCount = 30;
/// About 3% of the seeds find the rarest bug, and each change to the simulation selects others.
constexpr uint64_t kMaxSearchSeedCount = 500;

using CommandSimulationTest = SimulationTest;

std::string find_violation(CommandBug bug) {
  for (uint64_t seed = 0; seed < kMaxSearchSeedCount; ++seed) {
    if (const auto violation = run_scenario(seed, {.command_workload = bug}).violation)
      return *violation;
  }
  return "no seed finds the injected bug";
}

TEST_F(CommandSimulationTest, KeepsInvariantsWhileMountsDie) {
  const uint64_t first_seed = get_setting("EXNODE_FIRST_SEED", 0);
  const uint64_t seed_count = get_setting("EXNODE_SEED_COUNT", kSeedCount);
  auto event_counts = run_seeds(first_seed, seed_count, {.command_workload = CommandBug::kNone});
  if (seed_count < kSeedCount) return;
  for (const char* name :
       {"outdated permissions", "outdated states", "expired intents", "claimed intents",
        "quota refusals", "advance_transaction", "reads after a dead mount's change"}) {
    EXPECT_GT(event_counts[name], 0U) << "no run covers: " << name;
  }
}

// RM2.
TEST_F(CommandSimulationTest, FindsMountThatDeclaresNoEntries) {
  EXPECT_THAT(find_violation(CommandBug::kNoEntryIntents),
              testing::ContainsRegex("^late command: .* entry"));
}

// RM5.
TEST_F(CommandSimulationTest, FindsMountThatDeclaresNoRecords) {
  EXPECT_THAT(find_violation(CommandBug::kNoRecordIntents),
              testing::ContainsRegex("^late command: .* record"));
}

TEST_F(CommandSimulationTest, FindsMountThatSendsNoPreconditions) {
  EXPECT_THAT(find_violation(CommandBug::kNoPreconditions), testing::StartsWith("permission:"));
}

TEST_F(CommandSimulationTest, ReplaysSeedsDespiteFibers) {
  const ScenarioOptions options{.command_workload = CommandBug::kNone};
  EXPECT_EQ(run_scenario(2, options).trace_hash, run_scenario(2, options).trace_hash);
}

}  // namespace
}  // namespace exnode::simulation
