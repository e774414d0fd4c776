#include "cli/command.h"
#include "cli/output.h"
#include "cli/snapshot_restore.h"
#include "client/snapshot/snapshot_meta_client.h"
#include "common/random.h"
#include "common/text.h"
#include "common/units.h"
#include "protocol/operations/snapshots.h"

namespace exnode::cli {
namespace {

using mount::ControlClient;

/// Longer than a failover, and than the coordinator's own wait for another shard.
constexpr Duration kCreationTimeout = 30s;

struct SnapshotOptions {
  std::string mount_path;
  std::string name;
  std::string path;
  std::string target_path;
  Duration interval{};
  uint32_t keep_count = 0;
  bool is_json = false;
};

Result<pb::SnapshotCatalog> fetch_catalog(ControlClient& client) {
  if (TRY(client.fetch_cluster())->get_map().format_version() >= op::kSnapshotFormatVersion)
    return client.call(op::kListSnapshots, kRootShard, pb::Empty());
  return make_error(ErrorCode::kUnsupportedVersion,
                    "snapshots need format version {}; upgrade every metadata node",
                    op::kSnapshotFormatVersion);
}

Result<uint64_t> find_snapshot_id(ControlClient& client, std::string_view name) {
  return TRY(client::find_snapshot(TRY(fetch_catalog(client)), name)).id();
}

Json describe_snapshot(const pb::SnapshotInfo& snapshot) {
  return {{"name", snapshot.name()},
          {"created_at", get_seconds(Duration(snapshot.time_ns()))},
          {"schedule", snapshot.schedule().empty() ? Json() : Json(snapshot.schedule())}};
}

/// A name in a request must be valid UTF-8. The shard refuses any that this has changed.
std::string get_name(const SnapshotOptions& options) { return escape_text(options.name); }

Status create_snapshot(const SnapshotOptions& options) {
  // Any other request would wait for an unavailable shard 0.
  if (const auto health = ControlClient::probe_metadata(options.mount_path);
      health && !health->unavailable_shards().empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "cannot create snapshot '{}': shard {} is unavailable", get_name(options),
                      health->unavailable_shards(0));
  }
  auto client = TRY(ControlClient::connect(options.mount_path));
  TRY(fetch_catalog(client));
  pb::SnapshotInfo request;
  request.set_name(get_name(options));
  request.set_nonce(generate_random_id());
  const auto snapshot =
      TRY(client.call(op::kCreateSnapshot, kRootShard, request, kCreationTimeout));
  options.is_json ? print_json(describe_snapshot(snapshot))
                  : fmt::print("Created snapshot {}\n", snapshot.name());
  return {};
}

Status delete_snapshot(const SnapshotOptions& options) {
  auto client = TRY(ControlClient::connect(options.mount_path));
  pb::SnapshotInfo request;
  request.set_name(TRY(client::find_snapshot(TRY(fetch_catalog(client)), options.name)).name());
  TRY(client.call(op::kDeleteSnapshot, kRootShard, request));
  return {};
}

Status list_versions(const SnapshotOptions& options) {
  const auto mount_point = TRY(ControlClient::find_first_mount_point(options.path));
  MountPath root =
      TRY(MountPath::open_lexically(mount_point, std::filesystem::absolute(options.path)));
  const pb::SnapshotCatalog catalog = TRY(fetch_catalog(root.client));
  Json documents = Json::array();
  std::vector<Row> rows{{"NAME", "CREATED", "MODIFIED", "SIZE"}};
  for (const pb::SnapshotInfo& snapshot : catalog.snapshots()) {
    const auto find_snapshot = [&](ControlClient& client) -> Result<uint64_t> {
      if (client.get_mount_point() == mount_point) return snapshot.id();
      return find_snapshot_id(client, snapshot.name());
    };
    auto path = resolve_snapshot_path(options.path, find_snapshot);
    const auto record = path ? fetch_snapshot_record(*path, TRY(find_snapshot(path->client)))
                             : std::unexpected(path.error());
    if (!record && record.error().code == ErrorCode::kPosix) continue;
    TRY(Result<pb::Inode>(record));
    documents.push_back(describe_snapshot(snapshot));
    documents.back().update(
        {{"size", record->size()}, {"modified_at", get_seconds(Duration(record->mtime_ns()))}});
    rows.push_back({snapshot.name(), format_time(snapshot.time_ns()),
                    format_time(record->mtime_ns()), format_byte_count(record->size())});
  }
  options.is_json ? print_json({{"snapshots", documents}}) : print_table(rows);
  return {};
}

Status list_snapshots(const SnapshotOptions& options) {
  if (!options.path.empty()) return list_versions(options);
  auto client = TRY(ControlClient::connect(options.mount_path));
  const pb::SnapshotCatalog catalog = TRY(fetch_catalog(client));
  Json document{{"snapshots", Json::array()}, {"schedules", Json::array()}};
  std::vector<Row> rows{{"NAME", "CREATED", "SCHEDULE"}};
  for (const pb::SnapshotInfo& snapshot : catalog.snapshots()) {
    document["snapshots"].push_back(describe_snapshot(snapshot));
    rows.push_back({snapshot.name(), format_time(snapshot.time_ns()),
                    snapshot.schedule().empty() ? "-" : snapshot.schedule()});
  }
  if (!options.is_json) print_table(rows);
  for (const pb::SnapshotSchedule& schedule : catalog.schedules()) {
    const Duration interval = std::chrono::milliseconds(schedule.interval_ms());
    document["schedules"].push_back({{"name", schedule.name()},
                                     {"interval_seconds", get_seconds(interval)},
                                     {"keep", schedule.keep_count()}});
    if (options.is_json) continue;
    fmt::print("Schedule {} creates one every {}, and keeps {}\n", schedule.name(),
               format_duration(interval), schedule.keep_count());
  }
  if (options.is_json) print_json(document);
  return {};
}

Status restore_files(const SnapshotOptions& options) {
  const auto find_snapshot = [&](ControlClient& client) {
    return find_snapshot_id(client, options.name);
  };
  auto resolved = resolve_snapshot_path(options.path, find_snapshot);
  if (!resolved && resolved.error().code == ErrorCode::kPosix) {
    return make_error(ErrorCode::kNotFound, "cannot find {} in the snapshot: {}",
                      escape_text(options.path), resolved.error());
  }
  MountPath source = TRY(std::move(resolved));
  const CopyReport report =
      TRY(copy_from_snapshot(source, TRY(find_snapshot(source.client)), options.target_path));
  if (options.is_json) {
    print_json({{"files", report.file_count},
                {"bytes", report.byte_count},
                {"failed", report.failed_count}});
  } else {
    fmt::print("Restored {} files and directories, with {}\n", report.file_count,
               format_byte_count(report.byte_count));
  }
  if (report.failed_count == 0) return {};
  return make_error(ErrorCode::kIo, "{} files or directories could not be restored",
                    report.failed_count);
}

/// Removes the schedule if `options` has neither an interval nor a count.
Status set_schedule(const SnapshotOptions& options) {
  auto client = TRY(ControlClient::connect(options.mount_path));
  TRY(fetch_catalog(client));
  pb::SnapshotSchedule request;
  request.set_name(get_name(options));
  request.set_interval_ms(options.interval / 1ms);
  request.set_keep_count(options.keep_count);
  TRY(client.call(op::kSetSnapshotSchedule, kRootShard, request));
  return {};
}

}  // namespace

void add_snapshot_command(CLI::App& app) {
  auto options = std::make_shared<SnapshotOptions>();
  auto& command = *app.add_subcommand("snapshot", "Keep and restore earlier states of all files");
  command.group("Files")->require_subcommand(1);
  command.footer(
      "Examples:\n  exnode snapshot create before-upgrade\n"
      "  exnode snapshot schedule daily --every 1d --keep 30\n"
      "  exnode snapshot list thesis.tex\n"
      "  exnode snapshot restore before-upgrade thesis.tex --to thesis.old.tex");
  const auto add_subcommand = [&](const char* name, const char* help, const char* name_help,
                                  Status (*action)(const SnapshotOptions&)) -> CLI::App& {
    auto& subcommand = *command.add_subcommand(name, help);
    if (name_help != nullptr) subcommand.add_option("NAME", options->name, name_help)->required();
    if (action != restore_files) add_mount_option(subcommand, options->mount_path);
    set_action(subcommand, [options, action] { return action(*options); });
    return subcommand;
  };

  add_json_flag(add_subcommand("create", "Create a snapshot of the whole file system (root only)",
                               "Its name", create_snapshot),
                options->is_json);
  add_subcommand("delete", "Delete a snapshot (root only)", "Its name", delete_snapshot);

  auto& list = add_subcommand("list", "List the snapshots and schedules", nullptr, list_snapshots);
  list.add_option("PATH", options->path, "List only those in which you can reach this path");
  add_json_flag(list, options->is_json);

  auto& restore = add_subcommand("restore", "Copy a file or tree as it was, under your own rights",
                                 "The snapshot", restore_files);
  restore.add_option("PATH", options->path, "Where the file or tree was")->required();
  restore.add_option("--to", options->target_path, "A path that does not exist; default: PATH")
      ->type_name("TARGET");
  add_json_flag(restore, options->is_json);

  auto& schedule = add_subcommand("schedule", "Add or change a schedule (root only)",
                                  "The schedule, and the prefix of its snapshots", set_schedule);
  add_duration_option(schedule, "--every", options->interval, "The interval, such as 1h")
      ->required()
      ->default_str("");
  schedule.add_option("--keep", options->keep_count, "How many of its snapshots to keep")
      ->required()
      ->check(CLI::Range(1, op::kMaxSnapshotCount));
  add_subcommand("unschedule", "Remove a schedule, and keep its snapshots (root only)",
                 "The schedule", set_schedule);
}

}  // namespace exnode::cli
