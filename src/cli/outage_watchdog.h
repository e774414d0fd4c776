#pragma once

#include <filesystem>
#include <string_view>

namespace exnode::cli {

/// A system call on a mount blocks for minutes while a shard has no leader. This starts a thread
/// that prints the cause of such an outage of the mount that holds `path`. If `command` is
/// "status", it also ends the process with exit code 1 after a few seconds, and if it waits for a
/// change on all shards, after a minute. Only the first call has an effect.
void start_outage_watchdog(std::string_view command, const std::filesystem::path& path);

}  // namespace exnode::cli
