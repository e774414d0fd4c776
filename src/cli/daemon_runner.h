#pragma once

#include <memory>

#include "cli/command.h"
#include "common/config.h"
#include "common/daemon.h"

namespace exnode::cli {

struct DaemonOptions {
  std::string config_path;
  int ready_descriptor = -1;
};

using DaemonStarter = std::function<Result<std::unique_ptr<Daemon>>()>;

/// Adds a subcommand with the options that every daemon has.
CLI::App& add_daemon_command(CLI::App& app, const std::string& name, const std::string& help,
                             DaemonOptions& options);

/// Sets up logging and metrics, calls `start` until it does not time out, and runs the daemon until
/// SIGTERM or SIGINT.
Status run_daemon(const DaemonOptions& options, const DaemonConfig& config,
                  const DaemonStarter& start);

template <typename Config>
Status run_daemon(const DaemonOptions& options,
                  Result<Config> (*load_config)(const std::filesystem::path&),
                  Result<std::unique_ptr<Daemon>> (*start)(const Config&)) {
  if (options.config_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--config is required");
  }
  const Config config = TRY(load_config(options.config_path));
  return run_daemon(options, config, [&] { return start(config); });
}

}  // namespace exnode::cli
