#pragma once

namespace exnode::migrator {

/// The recent load of the cores that this process may use.
struct CoreLoad {
  bool is_saturated = false;  ///< They have had almost no idle time in the last sample.
  bool is_busy = false;       ///< A sample of the last few seconds was less than half idle.
};

/// Thread-safe.
CoreLoad get_core_load();

}  // namespace exnode::migrator
