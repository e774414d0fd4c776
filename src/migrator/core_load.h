#pragma once

namespace exnode::migrator {

/// Returns true if the cores that this process may use have lately had almost no idle time.
/// Thread-safe.
bool has_busy_cores();

}  // namespace exnode::migrator
