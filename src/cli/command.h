#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "common/clock.h"
#include "common/error.h"

namespace exnode::cli {

/// Runs `action` if `command` is selected. An error is printed and sets the exit code: 2 for
/// kInvalidArgument, else 1.
void set_action(CLI::App& command, std::function<Status()> action);

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& help);

/// `parse` is parse_byte_count or parse_byte_rate.
CLI::Option* add_bytes_option(CLI::App& command, const std::string& name, uint64_t& value,
                              Result<uint64_t> (*parse)(std::string_view), const std::string& help);

void add_json_flag(CLI::App& command, bool& is_json);

/// Adds --mount, for a command that names no path. The default is the current directory.
void add_mount_option(CLI::App& command, std::string& mount_path);

// Each of these is defined in the file of its name.
void add_archiver_command(CLI::App& app);
void add_certificate_command(CLI::App& app);
void add_changes_command(CLI::App& app);
void add_client_command(CLI::App& app);
void add_cluster_command(CLI::App& app);
void add_depot_command(CLI::App& app);
void add_copy_commands(CLI::App& app);
void add_fsck_command(CLI::App& app);
void add_init_command(CLI::App& app);
void add_job_command(CLI::App& app);
void add_limit_command(CLI::App& app);
void add_locks_command(CLI::App& app);
void add_maintenance_command(CLI::App& app);
void add_manual_commands(CLI::App& app);
void add_key_command(CLI::App& app);
void add_meta_command(CLI::App& app);
void add_migrate_command(CLI::App& app);
void add_migrator_command(CLI::App& app);
void add_mount_command(CLI::App& app);
void add_policy_command(CLI::App& app);
void add_project_command(CLI::App& app);
void add_quota_command(CLI::App& app);
void add_rules_command(CLI::App& app);
void add_show_command(CLI::App& app);
void add_snapshot_command(CLI::App& app);
void add_trash_command(CLI::App& app);
void add_usage_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_top_command(CLI::App& app);

}  // namespace exnode::cli
