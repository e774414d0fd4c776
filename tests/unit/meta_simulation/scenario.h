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

struct ScenarioOptions {
  /// The newest that the metadata nodes support. If absent, the seed selects it.
  std::optional<uint32_t> format_version;
  /// Injects a bug: mounts take the record with the highest (version, policy epoch) as current.
  bool orders_records_by_epoch = false;
};

/// Runs a workload under the faults of `seed`, ends the faults, and waits until all work is done.
RunResult run_scenario(uint64_t seed, const ScenarioOptions& options = {});

}  // namespace exnode::simulation
