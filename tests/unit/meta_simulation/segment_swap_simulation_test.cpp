#include "protocol/operations/operation.h"
#include "unit/meta_simulation/simulation_fixture.h"

namespace exnode::simulation {
namespace {

TEST_F(SimulationTest, KeepsInvariantsWhileWholeSegmentsAreSwapped) {
  const uint64_t seed_count = get_setting("EXNODE_SEED_COUNT", 60);
  auto event_counts = run_seeds(get_setting("EXNODE_FIRST_SEED", 1000), seed_count,
                                {.format_version = op::kFormatVersion, .swaps_segments = true});
  if (seed_count < 60) return;
  for (const char* name : {"prepare_segment_swap", "swapped segments", "cancelled segment swaps",
                           "replace_fragment", "succeeded jobs with files"}) {
    EXPECT_GT(event_counts[name], 0U) << "no run covers: " << name;
  }
}

TEST_F(SimulationTest, KeepsInvariantsWhileSegmentsOfSnapshotsAreSwapped) {
  const uint64_t seed_count = get_setting("EXNODE_SEED_COUNT", 30);
  auto event_counts = run_seeds(
      get_setting("EXNODE_FIRST_SEED", 2000), seed_count,
      {.format_version = op::kFormatVersion, .swaps_segments = true, .uses_snapshots = true});
  if (seed_count < 30) return;
  for (const char* name : {"swapped segments", "swapped versions"})
    EXPECT_GT(event_counts[name], 0U) << "no run covers: " << name;
}

}  // namespace
}  // namespace exnode::simulation
