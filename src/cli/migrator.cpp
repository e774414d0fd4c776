#include "migrator/migrator.h"

#include "cli/daemon_runner.h"

namespace exnode::cli {

void add_migrator_command(CLI::App& app) {
  auto options = std::make_shared<DaemonOptions>();
  auto& command =
      add_daemon_command(app, "migrator", "Re-encode, repair and compact data", *options);
  set_action(command, [options] {
    return run_daemon(*options, load_migrator_config, migrator::start_migrator);
  });
}

}  // namespace exnode::cli
