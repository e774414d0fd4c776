// A library that harness/faults.py preloads into the daemons of a local cluster.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>

namespace fault_shim {

/// The file CLUSTER/faults/NAME/control, which the harness changes while the process runs.
struct Control {
  std::atomic<int64_t> clock_offset_seconds;
  std::atomic<int64_t> is_sync_failing;
  std::atomic<int64_t> failed_sync_count;
  /// Set by the harness while the process is dead; the next start drops the unsynced writes.
  std::atomic<int64_t> is_power_lost;
  /// While set, only the sync of a depot's allocation or journal can fail, which clears it.
  std::atomic<int64_t> awaits_data_sync;
  std::atomic<int64_t> sync_delay_ms;
  /// While set, no sync starts.
  std::atomic<int64_t> is_sync_blocked;
};

struct Process {
  Control& control;
  std::filesystem::path data_directory;
  std::filesystem::path undo_directory;
  uint32_t source_address;  ///< In host byte order.
};

/// Null in any process that is not a daemon, and until the library has been initialized.
extern const Process* current_process;

/// Reverts every write and file creation under the data directory that no sync has covered.
void drop_unsynced_writes();

}  // namespace fault_shim
