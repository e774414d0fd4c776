#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "common/ids.h"
#include "proto/cluster_map.pb.h"
#include "raft/options.h"

namespace exnode::simulation {

inline constexpr DepotId kDepotCount = 5;

raft::Options make_raft_options(uint64_t seed);
pb::ClusterMap make_cluster_map(uint32_t shard_count, std::optional<uint32_t> format_version);

struct RunResult {
  std::optional<std::string> violation;
  uint64_t trace_hash = 0;  ///< Covers every request and the time of its arrival.
  std::map<std::string, uint64_t> event_counts;
};

enum class CommandBug : uint8_t { kNone, kNoEntryIntents, kNoRecordIntents, kNoPreconditions };

struct ScenarioOptions {
  /// The newest that the metadata nodes support. If absent, the seed selects it.
  std::optional<uint32_t> format_version;
  /// Injects a bug: mounts take the record with the highest (version, policy epoch) as current.
  bool orders_records_by_epoch = false;
  bool has_archiver = false;
  /// A segment of one file already counts as packed, and is swapped as a whole.
  bool swaps_segments = false;
  // These require format version 4.
  bool uses_trash = false;
  bool uses_snapshots = false;
  /// If set, a CommandWorkload with this injected bug replaces the model mounts.
  std::optional<CommandBug> command_workload;
};

/// Runs a workload under the faults of `seed`, ends the faults, and waits until all work is done.
RunResult run_scenario(uint64_t seed, const ScenarioOptions& options = {});

}  // namespace exnode::simulation
