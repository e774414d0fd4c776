#include "depot/depot.h"

#include "cli/daemon_runner.h"
#include "cli/mount_access.h"
#include "cli/outage_preview.h"
#include "common/text.h"
#include "protocol/operations/cluster.h"
#include "protocol/operations/maintenance.h"

namespace exnode::cli {
namespace {

constexpr Duration kRemovalCheckTimeout = 20s;

struct DrainOptions {
  std::string mount_path;
  std::string depot_name;
  pb::MaintenanceScope scope;
  bool is_cancelled = false;
};

Result<DepotId> find_depot(const ClusterView& cluster, const std::string& name) {
  for (const auto& depot : cluster.get_map().depots()) {
    if (depot.name() == name && depot.state() != pb::DEPOT_STATE_REPLACED) return depot.id();
  }
  return make_error(ErrorCode::kNotFound, "no depot is named '{}'; `exnode status` lists them",
                    escape_text(name));
}

Status drain_depots(const DrainOptions& options) {
  const bool has_scope = !options.scope.host().empty() || !options.scope.room().empty();
  if (options.depot_name.empty() && !has_scope)
    return make_error(ErrorCode::kInvalidArgument, "specify a depot's NAME, --host or --room");
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const auto cluster = TRY(client.fetch_cluster());
  std::set<DepotId> depots;
  if (has_scope) {
    depots = TRY(list_scope_depots(cluster->get_map(), options.scope));
  } else {
    depots = {TRY(find_depot(*cluster, options.depot_name))};
  }
  for (const DepotId depot : depots) {
    pb::SetDepotDrainingRequest request;
    request.set_depot(depot);
    request.set_is_draining(!options.is_cancelled);
    TRY(client.call(op::kSetDepotDraining, kRootShard, request));
    fmt::print("{} {}\n", cluster->find_depot(depot)->name(),
               options.is_cancelled ? "is in service" : "is draining");
  }
  return {};
}

Status remove_depot(const DrainOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const auto cluster = TRY(client.fetch_cluster());
  pb::RemoveDepotRequest request;
  request.set_depot(TRY(find_depot(*cluster, options.depot_name)));
  const pb::OutageAssessment assessment =
      TRY(fetch_outage_assessment(client, *cluster, {request.depot()}, kRemovalCheckTimeout));
  if (assessment.affected_segments() != 0 || assessment.has_next_cursor()) {
    return make_error(ErrorCode::kConflict,
                      "depot {} still holds fragments of {}{} segments; drain it, and wait until "
                      "they have moved",
                      options.depot_name, assessment.has_next_cursor() ? "at least " : "",
                      assessment.affected_segments());
  }
  if (assessment.unreadable_bytes().contains(op::kHeldBytesKey)) {
    return make_error(ErrorCode::kConflict,
                      "the metadata backup still references fragments on depot {}; wait until "
                      "`exnode status` shows the backup as current",
                      options.depot_name);
  }
  TRY(client.call(op::kRemoveDepot, kRootShard, request));
  fmt::print("{} is removed\n", options.depot_name);
  return {};
}

}  // namespace

void add_depot_command(CLI::App& app) {
  auto options = std::make_shared<DaemonOptions>();
  auto& command =
      add_daemon_command(app, "depot", "Store allocations, or retire a depot", *options);
  set_action(command, [options, &command]() -> Status {
    if (!command.get_subcommands().empty()) return {};
    return run_daemon(*options, load_depot_config, depot::start_depot);
  });

  auto drain_options = std::make_shared<DrainOptions>();
  auto& drain = *command.add_subcommand("drain", "Move all fragments off a depot (root only)");
  drain.footer("Example:\n  exnode depot drain capacity3 --mount /mnt/exnode");
  auto* name = drain.add_option("NAME", drain_options->depot_name, "The depot");
  auto* host = add_label_option(drain, "--host", *drain_options->scope.mutable_host(),
                                "All depots of a host");
  add_label_option(drain, "--room", *drain_options->scope.mutable_room(), "All depots of a room")
      ->excludes(name, host->excludes(name));
  drain.add_flag("--cancel", drain_options->is_cancelled, "Return the depot to service");
  add_mount_option(drain, drain_options->mount_path);
  set_action(drain, [drain_options] { return drain_depots(*drain_options); });

  auto& remove =
      *command.add_subcommand("remove", "Forget a drained and stopped depot (root only)");
  remove.footer("Example:\n  exnode depot remove capacity3 --mount /mnt/exnode");
  remove.add_option("NAME", drain_options->depot_name, "The depot")->required();
  add_mount_option(remove, drain_options->mount_path);
  set_action(remove, [drain_options] { return remove_depot(*drain_options); });
}

}  // namespace exnode::cli
