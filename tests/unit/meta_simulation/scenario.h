#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace exnode::simulation {

struct RunResult {
  std::optional<std::string> violation;
  uint64_t trace_hash = 0;  ///< Covers every request and the time of its arrival.
  std::map<std::string, uint64_t> event_counts;
};

/// Runs a workload under the faults of `seed`, ends the faults, and waits until all work is done.
RunResult run_scenario(uint64_t seed);

}  // namespace exnode::simulation
