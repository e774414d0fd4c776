#pragma once

#include "unit/meta_simulation/scenario.h"

namespace exnode::simulation {

enum class WitnessBug : uint8_t {
  kNone,
  /// K7: a node proceeds without the witnesses that have not answered it within 3 s of its start.
  kIgnoresSilentWitnesses,
  /// A leader confirms an entry although no witness has stored it.
  kIgnoresFailedWrites,
};

/// Creates files while one metadata node keeps returning to old copies of its disk, other processes
/// fail, and depots come, drain and lose their records. No confirmed file may disappear. Unlike in
/// run_scenario(), an entry that is committed but not confirmed may, so there is no Oracle.
RunResult run_old_disk_scenario(uint64_t seed, WitnessBug bug = WitnessBug::kNone);

}  // namespace exnode::simulation
