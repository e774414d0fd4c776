#include "unit/meta_simulation/membership_scenario.h"
#include "unit/meta_simulation/simulation_fixture.h"

namespace exnode::simulation {
namespace {

TEST_F(SimulationTest, KeepsOneGroupThroughChangesOfMembership) {
  constexpr uint64_t kDefaultSeedCount = 24;
  const uint64_t first_seed = get_setting("EXNODE_FIRST_SEED", 0);
  const uint64_t seed_count = get_setting("EXNODE_SEED_COUNT", kDefaultSeedCount);
  std::map<std::string, uint64_t> event_counts;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const RunResult result = run_membership_scenario(seed);
    EXPECT_EQ(result.violation, std::nullopt) << "seed " << seed;
    for (const auto& [name, count] : result.event_counts) event_counts[name] += count;
  }
  if (seed_count < kDefaultSeedCount) return;
  for (const char* name : {"add_meta_node", "set_shard_count", "departed nodes", "restored disks"})
    EXPECT_GT(event_counts[name], 0U) << "no run covers: " << name;
}

void expect_violation(MembershipBug bug, std::string_view prefix) {
  constexpr uint64_t kMaxSearchSeedCount = 300;
  for (uint64_t seed = 0; seed < kMaxSearchSeedCount; ++seed) {
    if (run_membership_scenario(seed, bug).violation.value_or("").starts_with(prefix)) return;
  }
  FAIL() << "no seed finds the injected bug";
}

TEST_F(SimulationTest, FindsASecondGroupOfARemovedFounder) {
  expect_violation(MembershipBug::kUntrackedGroups, "CN1:");
}

TEST_F(SimulationTest, FindsAVoterThatHasLeftTheMap) {
  expect_violation(MembershipBug::kUntrackedGroups, "CN4:");
}

TEST_F(SimulationTest, FindsARestoredSoleVoterThatLeadsAlone) {
  expect_violation(MembershipBug::kForgottenNodes, "P1:");
}

}  // namespace
}  // namespace exnode::simulation
