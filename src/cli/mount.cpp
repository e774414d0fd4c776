#include "mount/mount.h"

#include "cli/daemon_runner.h"

namespace exnode::cli {

void add_mount_command(CLI::App& app) {
  auto options = std::make_shared<DaemonOptions>();
  auto& command = add_daemon_command(app, "mount", "Mount the file system with FUSE", *options);
  set_action(command,
             [options] { return run_daemon(*options, load_mount_config, mount::start_mount); });
}

}  // namespace exnode::cli
