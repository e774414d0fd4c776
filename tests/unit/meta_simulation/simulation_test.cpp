#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "unit/meta_simulation/scenario.h"

namespace exnode::simulation {
namespace {

uint64_t get_setting(const char* variable, uint64_t default_value) {
  const char* text = std::getenv(variable);
  return text == nullptr ? default_value : std::stoull(text);
}

class SimulationTest : public testing::Test {
 protected:
  SimulationTest() {
    const bool is_verbose = get_setting("EXNODE_VERBOSE", 0) != 0;
    spdlog::set_level(is_verbose ? spdlog::level::debug : spdlog::level::critical);
  }
};

TEST_F(SimulationTest, KeepsInvariantsUnderRandomFaults) {
  const uint64_t first_seed = get_setting("EXNODE_FIRST_SEED", 0);
  const uint64_t seed_count = get_setting("EXNODE_SEED_COUNT", 100);
  std::map<std::string, uint64_t> event_counts;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const RunResult result = run_scenario(seed);
    EXPECT_FALSE(result.violation) << "seed " << seed << ": " << *result.violation;
    for (const auto& [name, count] : result.event_counts) event_counts[name] += count;
  }
  for (const auto& [name, count] : event_counts) spdlog::debug("{} {}", count, name);
  if (seed_count < 100) return;
  for (const char* name : {"advance_transaction",
                           "commit_write",
                           "swap_claim",
                           "replace_fragment",
                           "evict_session",
                           "fence_commands",
                           "end_job",
                           "delete_unlinked",
                           "installed snapshots",
                           "repetitions",
                           "revocations",
                           "stale swap ranges",
                           "fenced swaps",
                           "released allocations",
                           "succeeded jobs with files",
                           "write-back commits",
                           "write-back policy refusals",
                           "decreased policy epochs",
                           "policy changes by set_policy",
                           "policy changes by apply_moves",
                           "policy changes by rename",
                           "policy changes by visit_inodes",
                           "unset_policy",
                           "update_job"}) {
    EXPECT_GT(event_counts[name], 0U) << "no run covers: " << name;
  }
}

TEST_F(SimulationTest, FindsAMountThatOrdersRecordsByTheEpochOfFormatVersion1) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const RunResult result =
        run_scenario(seed, {.format_version = 1, .orders_records_by_epoch = true});
    if (!result.violation) continue;
    EXPECT_TRUE(result.violation->starts_with("write-back: two commits")) << *result.violation;
    // The right mount and the monotonic epoch each suffice.
    EXPECT_EQ(run_scenario(seed, {.format_version = 1}).violation, std::nullopt);
    EXPECT_EQ(run_scenario(seed, {.format_version = 2, .orders_records_by_epoch = true}).violation,
              std::nullopt);
    return;
  }
  FAIL() << "no seed finds the injected bug";
}

uint64_t sum_trace_hashes() {
  uint64_t sum = 0;
  for (uint64_t seed = 10; seed < 16; ++seed) sum += run_scenario(seed).trace_hash;
  return sum;
}

TEST_F(SimulationTest, ReplaysSeedsInOneProcess) {
  EXPECT_EQ(sum_trace_hashes(), sum_trace_hashes());
  EXPECT_NE(run_scenario(1).trace_hash, run_scenario(2).trace_hash);
}

// A new process has other addresses, and so other hash seeds in Abseil.
TEST_F(SimulationTest, ReplaysSeedsInAnotherProcess) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // Executes this binary again.
  const std::string sum = std::to_string(sum_trace_hashes());
  EXPECT_EXIT((std::cerr << "sum " << sum << '\n', std::_Exit(0)), testing::ExitedWithCode(0),
              "sum " + sum);
}

}  // namespace
}  // namespace exnode::simulation
