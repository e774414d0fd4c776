#include "protocol/operations/operation.h"
#include "unit/meta_simulation/old_disk_scenario.h"
#include "unit/meta_simulation/simulation_fixture.h"

namespace exnode::simulation {
namespace {

TEST_F(SimulationTest, KeepsInvariantsUnderRandomFaults) {
  const uint64_t first_seed = get_setting("EXNODE_FIRST_SEED", 0);
  const uint64_t seed_count = get_setting("EXNODE_SEED_COUNT", 100);
  auto event_counts = run_seeds(first_seed, seed_count);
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
    EXPECT_TRUE(result.violation->starts_with("write-back: ")) << *result.violation;
    // The right mount and the monotonic epoch each suffice.
    EXPECT_EQ(run_scenario(seed, {.format_version = 1}).violation, std::nullopt);
    EXPECT_EQ(run_scenario(seed, {.format_version = 2, .orders_records_by_epoch = true}).violation,
              std::nullopt);
    // The bug can also lose a write, whose retries keep the former policy.
    if (result.violation->starts_with("write-back: two commits")) return;
  }
  FAIL() << "no seed finds the injected bug";
}

TEST_F(SimulationTest, KeepsWhatTheRestorePointReferences) {
  std::map<std::string, uint64_t> event_counts;
  for (uint64_t seed = 0; seed < get_setting("EXNODE_SEED_COUNT", 15); ++seed) {
    const RunResult result =
        run_scenario(seed, {.format_version = op::kFormatVersion, .has_archiver = true});
    EXPECT_FALSE(result.violation) << "seed " << seed << ": " << *result.violation;
    for (const auto& [name, count] : result.event_counts) event_counts[name] += count;
  }
  for (const char* name : {"restore points", "release_held", "released allocations"})
    EXPECT_GT(event_counts[name], 0U) << "no run covers: " << name;
}

TEST_F(SimulationTest, KeepsConfirmedChangesThroughRestartsFromOldDisks) {
  const uint64_t first_seed = get_setting("EXNODE_FIRST_SEED", 0);
  const uint64_t seed_count = get_setting("EXNODE_SEED_COUNT", 60);
  std::map<std::string, uint64_t> event_counts;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const RunResult result = run_old_disk_scenario(seed);
    EXPECT_FALSE(result.violation) << "seed " << seed << ": " << *result.violation;
    for (const auto& [name, count] : result.event_counts) event_counts[name] += count;
  }
  for (const auto& [name, count] : event_counts) RecordProperty(name, std::to_string(count));
  if (seed_count < 60) return;
  EXPECT_GT(event_counts["restored disks"], seed_count);
  EXPECT_GT(event_counts["witness sets"], 2 * seed_count);
  EXPECT_GT(event_counts["recovered runs"], seed_count * 3 / 4);
  for (const char* name : {"changes confirmed without a node", "drains", "lost witness records"})
    EXPECT_GT(event_counts[name], 0U) << "no run covers: " << name;
}

/// About 1% of the seeds fail all witnesses at the right time, and each change to the simulation
/// selects others.
constexpr uint64_t kMaxSearchSeedCount = 1200;

void expect_lost_change(WitnessBug bug) {
  for (uint64_t seed = 0; seed < kMaxSearchSeedCount; ++seed) {
    const RunResult result = run_old_disk_scenario(seed, bug);
    if (!result.violation || !result.violation->starts_with("P1:")) continue;
    EXPECT_EQ(run_old_disk_scenario(seed).violation, std::nullopt);
    return;
  }
  FAIL() << "no seed finds the injected bug";
}

TEST_F(SimulationTest, FindsAnElectionThatIgnoresSilentWitnesses) {
  expect_lost_change(WitnessBug::kIgnoresSilentWitnesses);
}

TEST_F(SimulationTest, FindsAConfirmationThatNoWitnessHasStored) {
  expect_lost_change(WitnessBug::kIgnoresFailedWrites);
}

TEST_F(SimulationTest, KeepsRemovedNamesInTheTrash) {
  auto event_counts =
      run_seeds(get_setting("EXNODE_FIRST_SEED", 0), get_setting("EXNODE_SEED_COUNT", 30),
                {.format_version = op::kFormatVersion, .uses_trash = true});
  for (const char* name : {"restored files", "restored directories", "expired entries",
                           "purge_trash", "steps on protected files"})
    EXPECT_GT(event_counts[name], 0U) << "no run covers: " << name;
}

TEST_F(SimulationTest, KeepsSnapshotsConsistentAndUnchanged) {
  auto event_counts =
      run_seeds(get_setting("EXNODE_FIRST_SEED", 0), get_setting("EXNODE_SEED_COUNT", 30),
                {.format_version = op::kFormatVersion,
                 .swaps_segments = true,
                 .uses_trash = true,
                 .uses_snapshots = true});
  for (const char* name :
       {"finish_snapshot", "sweep_snapshot", "version inodes", "swapped versions"})
    EXPECT_GT(event_counts[name], 0U) << "no run covers: " << name;
}

uint64_t sum_trace_hashes() {
  uint64_t sum = 0;
  for (uint64_t seed = 10; seed < 16; ++seed) sum += run_scenario(seed).trace_hash;
  return sum + run_old_disk_scenario(1).trace_hash;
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
