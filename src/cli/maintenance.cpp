#include "protocol/operations/maintenance.h"

#include "cli/command.h"
#include "cli/outage_preview.h"
#include "common/units.h"
#include "exnode/maintenance.h"

namespace exnode::cli {
namespace {

struct MaintenanceOptions {
  std::string mount_path;
  pb::MaintenanceScope scope;
  Duration duration{};
  bool is_dry_run = false;
  bool is_json = false;
};

bool is_empty(const pb::MaintenanceScope& scope) {
  return scope.room().empty() && scope.host().empty();
}

Status start_maintenance(const MaintenanceOptions& options) {
  if (is_empty(options.scope))
    return make_error(ErrorCode::kInvalidArgument, "specify --room or --host");
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const auto cluster = TRY(client.fetch_cluster());
  const OutagePreview preview = TRY(preview_outage(client, *cluster, options.scope));
  if (!options.is_json) {
    fmt::print("While {} is down:\n", describe_scope(options.scope));
    print_preview(preview);
  }
  if (!options.is_dry_run) {
    pb::MaintenanceWindow window;
    *window.mutable_scope() = options.scope;
    window.set_duration_ms(options.duration / 1ms);
    TRY(client.call(op::kStartMaintenance, kRootShard, window));
  }
  if (options.is_json) {
    print_json(convert_preview(preview));
  } else if (!options.is_dry_run) {
    fmt::print("\n{} is in maintenance for {}; its depots are not rebuilt meanwhile\n",
               describe_scope(options.scope), format_duration(options.duration));
  }
  return {};
}

Status stop_maintenance(const MaintenanceOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const auto cluster = TRY(client.fetch_cluster());
  pb::StopMaintenanceRequest request;
  for (const pb::MaintenanceWindow& window : cluster->get_map().maintenance_windows()) {
    if (is_empty(options.scope) || is_same_scope(window.scope(), options.scope))
      *request.add_windows() = window;
  }
  TRY(client.call(op::kStopMaintenance, kRootShard, request));
  for (const pb::MaintenanceWindow& window : request.windows())
    fmt::print("the maintenance of {} has ended\n", describe_scope(window.scope()));
  if (request.windows().empty()) fmt::print("no such maintenance is in progress\n");
  return {};
}

void add_scope_options(CLI::App& command, MaintenanceOptions& options) {
  const auto is_nonempty = [](const std::string& label) {
    return label.empty() ? "the label is empty" : "";
  };
  auto* room =
      add_label_option(command, "--room", *options.scope.mutable_room(), "All depots of a room");
  add_label_option(command, "--host", *options.scope.mutable_host(), "All depots of a host")
      ->check(is_nonempty)
      ->excludes(room->check(is_nonempty));
  add_mount_option(command, options.mount_path);
}

}  // namespace

void add_maintenance_command(CLI::App& app) {
  auto options = std::make_shared<MaintenanceOptions>();
  auto& command = *app.add_subcommand("maintenance", "Declare a planned outage (root only)");
  command.group("Operations")->require_subcommand(1);

  auto& start = *command.add_subcommand(
      "start", "Show what the outage makes unavailable, and suspend the rebuild of its depots");
  start.footer("Example:\n  exnode maintenance start --room b --for 4h --mount /mnt/exnode");
  add_scope_options(start, *options);
  add_duration_option(start, "--for", options->duration, "The maintenance then ends by itself")
      ->default_str("")
      ->required();
  start.add_flag("--dry-run", options->is_dry_run, "Only show the effect");
  add_json_flag(start, options->is_json);
  set_action(start, [options] { return start_maintenance(*options); });

  auto& stop = *command.add_subcommand("stop", "End the maintenance of a room or host, or all");
  stop.footer("Example:\n  exnode maintenance stop --mount /mnt/exnode");
  add_scope_options(stop, *options);
  set_action(stop, [options] { return stop_maintenance(*options); });
}

}  // namespace exnode::cli
