#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "unit/meta_simulation/scenario.h"

namespace exnode::simulation {

inline uint64_t get_setting(const char* variable, uint64_t default_value) {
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

/// Expects that no run has a violation, and returns the sums of their event counts.
inline std::map<std::string, uint64_t> run_seeds(uint64_t first_seed, uint64_t seed_count,
                                                 const ScenarioOptions& options = {}) {
  std::map<std::string, uint64_t> event_counts;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const RunResult result = run_scenario(seed, options);
    EXPECT_FALSE(result.violation) << "seed " << seed << ": " << *result.violation;
    for (const auto& [name, count] : result.event_counts) event_counts[name] += count;
  }
  for (const auto& [name, count] : event_counts) spdlog::debug("{} {}", count, name);
  return event_counts;
}

}  // namespace exnode::simulation
