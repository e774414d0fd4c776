#include "depot/depot.h"

#include "cli/daemon_runner.h"
#include "cli/mount_access.h"
#include "client/operations/cluster.h"
#include "common/text.h"

namespace exnode::cli {
namespace {

struct DrainOptions {
  std::string mount_path;
  std::string depot_name;
  bool is_cancelled = false;
};

Result<pb::DepotInfo> fetch_depot(mount::ControlClient& client, const std::string& name) {
  const auto cluster = TRY(client.fetch_cluster());
  for (const auto& depot : cluster->get_map().depots()) {
    if (depot.name() == name && depot.state() != pb::DEPOT_STATE_REPLACED) return depot;
  }
  return make_error(ErrorCode::kNotFound, "no depot is named '{}'; `exnode status` lists them",
                    escape_text(name));
}

Status drain_depot(const DrainOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  pb::SetDepotDrainingRequest request;
  request.set_depot(TRY(fetch_depot(client, options.depot_name)).id());
  request.set_is_draining(!options.is_cancelled);
  TRY(client.call(op::kSetDepotDraining, kRootShard, request));
  fmt::print("{} {}\n", options.depot_name, options.is_cancelled ? "is in service" : "is draining");
  return {};
}

}  // namespace

void add_depot_command(CLI::App& app) {
  auto options = std::make_shared<DaemonOptions>();
  auto& command = add_daemon_command(app, "depot", "Store allocations, or drain a depot", *options);
  set_action(command, [options, &command]() -> Status {
    if (!command.get_subcommands().empty()) return {};
    return run_daemon(*options, load_depot_config, depot::start_depot);
  });

  auto drain_options = std::make_shared<DrainOptions>();
  auto& drain = *command.add_subcommand("drain", "Move all fragments off a depot (root only)");
  drain.footer("Example:\n  exnode depot drain capacity3 --mount /mnt/exnode");
  drain.add_option("NAME", drain_options->depot_name, "The depot")->required();
  drain.add_flag("--cancel", drain_options->is_cancelled, "Return the depot to service");
  add_mount_option(drain, drain_options->mount_path);
  set_action(drain, [drain_options] { return drain_depot(*drain_options); });
}

}  // namespace exnode::cli
