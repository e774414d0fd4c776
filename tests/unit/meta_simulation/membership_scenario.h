#pragma once

#include "unit/meta_simulation/scenario.h"

namespace exnode::simulation {

enum class MembershipBug : uint8_t {
  kNone,
  /// CN1 and CN4: the map stays at format version 4, which knows no founding or cancelled move.
  kUntrackedGroups,
  /// CN3: a node on an old disk knows only the nodes of that disk's map.
  kForgottenNodes,
};

/// Creates files on all shards while nodes are added, removed, killed and paused, shards are added,
/// and one node returns to old copies of its disk. Each shard must have one group, whose voters are
/// in the map and which loses no confirmed file. In the end all replicas must be equal.
RunResult run_membership_scenario(uint64_t seed, MembershipBug bug = MembershipBug::kNone);

}  // namespace exnode::simulation
