#include "mount/mount.h"

#include <unistd.h>

#include "cli/daemon_runner.h"

namespace exnode::cli {
namespace {

struct MountOptions : DaemonOptions {
  std::string mount_point;
  std::string snapshot_name;
  std::vector<std::string> restrictions;
  int start_lock_descriptor = -1;
};

/// Otherwise the daemon would keep the file system of that directory busy, and hold its locks.
Status release_callers_files(const MountOptions& options) {
  if (chdir("/") != 0) return make_system_error("change the directory to", "/");
  const auto [low, high] = std::minmax(options.ready_descriptor, options.start_lock_descriptor);
  for (int descriptor = STDERR_FILENO + 1; descriptor < high; ++descriptor) {
    if (descriptor != low) close(descriptor);
  }
  closefrom(std::max(high, STDERR_FILENO) + 1);
  return {};
}

Status run_mount(const MountOptions& options) {
  MountConfig config = TRY(load_mount_config(std::filesystem::absolute(options.config_path)));
  if (!options.mount_point.empty()) {
    config.mount_point = std::filesystem::absolute(options.mount_point);
  }
  if (config.mount_point.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: key 'mount_point' is required without --mount-point",
                      options.config_path);
  }
  // The host's mount of the live file system has the same configuration file.
  if (!options.snapshot_name.empty()) config.metrics_address.clear();
  config.restrictions = options.restrictions;
  if (options.start_lock_descriptor >= 0) TRY(release_callers_files(options));
  return run_daemon(options, config, [&] {
    auto daemon = mount::start_mount(config, EXNODE_VERSION, options.snapshot_name);
    if (daemon && options.start_lock_descriptor >= 0) close(options.start_lock_descriptor);
    return daemon;
  });
}

}  // namespace

void add_mount_command(CLI::App& app) {
  auto options = std::make_shared<MountOptions>();
  auto& command = add_daemon_command(app, "mount", "Mount the file system with FUSE", *options);
  command.get_option("--config")->required();
  command.add_option("--mount-point", options->mount_point, "Overrides the file's mount_point");
  command.add_option("--snapshot", options->snapshot_name, "Mount this snapshot, read-only")
      ->needs("--mount-point")
      ->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; });
  command.add_option("--restriction", options->restrictions, "A mount option; may be repeated")
      ->check(CLI::IsMember({"ro", "noexec", "nosuid", "nodev"}));
  command.add_option("--start-lock-fd", options->start_lock_descriptor,
                     "Close this file descriptor once the file system is mounted, and the other "
                     "inherited ones at once");
  set_action(command, [options] { return run_mount(*options); });
}

}  // namespace exnode::cli
