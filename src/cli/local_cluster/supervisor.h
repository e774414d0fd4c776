#pragma once

#include <sys/types.h>

#include <span>

#include "cli/local_cluster/manifest.h"
#include "common/file.h"

namespace exnode::cli {

/// A daemon holds a lock on its PID file for as long as it lives, so a reused PID is never
/// signalled.
struct ProcessState {
  pid_t pid = 0;  ///< Of the last start; 0 if there was none.
  bool is_running = false;
};

ProcessState get_process_state(const Manifest& manifest, const Process& process);

/// Waits until no other command starts or restores the cluster, and excludes them while the result
/// exists.
Result<FileDescriptor> lock_cluster_directory(const std::filesystem::path& directory);

/// Starts those of `processes` that are not running, and waits until each serves.
Status start_processes(const Manifest& manifest, std::span<const Process> processes);

/// Sends SIGTERM, and SIGKILL after a timeout; returns once all have exited and are unmounted.
Status stop_processes(const Manifest& manifest, std::span<const Process> processes);

}  // namespace exnode::cli
