#include "cli/restore.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include "archiver/restore.h"
#include "archiver/restore_point.h"
#include "archiver/shard_files.h"
#include "cli/local_cluster/supervisor.h"
#include "cli/restore_check.h"

namespace exnode::cli {
namespace {

constexpr const char* kNextSteps =
    "Depots delete nothing until you run `exnode meta resume-reclamation --accept-data-loss`; "
    "check the files and run `exnode fsck` first.";

struct RestoreOptions {
  std::filesystem::path directory;  ///< Of the archive, or of the local cluster.
  std::string config_path;
  std::vector<ShardId> shards;
  bool may_use_outdated = false;
};

void add_outdated_flag(CLI::App& command, RestoreOptions& options) {
  command.add_flag("--use-outdated", options.may_use_outdated,
                   "Restore an outdated backup, and lose the files that were migrated, repaired or "
                   "rewritten since");
}

Status restore_node(const RestoreOptions& options) {
  const MetaConfig config = TRY(load_meta_config(options.config_path));
  const auto archive = TRY(archiver::LockedArchive::open(options.directory));
  const std::set<ShardId> selected_shards = TRY(archive.select_shards(options.shards));
  RestoreCheck check(archive.point, options.may_use_outdated,
                     TRY(archiver::create_remote_lister(config, archive.point.cluster_id())));
  TRY(check.check_marks(selected_shards, {&config, 1}));
  TRY(archiver::check_no_running_metadata(archive, config, selected_shards));
  const std::vector<ShardId> shards = TRY(archiver::restore_meta_node(
      archive, config, selected_shards, std::bind_front(&RestoreCheck::check_shard, &check)));
  fmt::print(
      "Restored shards [{}] on {} as of {}.\nRestore the other metadata nodes from the same copy "
      "of the archive, then start the cluster.\n{}\n",
      fmt::join(shards, ","), config.name, archiver::format_restore_time(archive.point),
      kNextSteps);
  return {};
}

/// Replaces the data_dir of each of `nodes` with the directory of its name in `staging_directory`.
Status replace_data_directories(std::span<const MetaConfig> nodes,
                                const std::filesystem::path& staging_directory) {
  const std::string suffix = fmt::format(".before-restore-{}", Duration(get_wall_time_ns()) / 1ms);
  for (const MetaConfig& node : nodes) {
    if (TRY(archiver::list_directory(node.data_dir)).empty()) continue;
    const std::string new_path = weakly_canonical(node.data_dir).native() + suffix;
    TRY(archiver::rename_path(node.data_dir, new_path));
    fmt::print(stderr, "Moved the earlier metadata of {} to {}\n", node.name, new_path);
  }
  for (const MetaConfig& node : nodes)
    TRY(archiver::rename_path(staging_directory / node.name, node.data_dir));
  return {};
}

Status restore_cluster(const RestoreOptions& options) {
  const Manifest manifest = TRY(Manifest::load(options.directory));
  const FileDescriptor lock = TRY(lock_cluster_directory(manifest.directory));
  const std::vector<Process> archivers = manifest.select_processes({"archiver"});
  if (archivers.empty()) {
    return make_error(
        ErrorCode::kNotFound,
        "{} has no backup, because it has no archiver; `exnode cluster up --archiver` adds one",
        manifest.directory.native());
  }
  for (const Process& process : manifest.processes) {
    if (!get_process_state(manifest, process).is_running) continue;
    return make_error(ErrorCode::kConflict, "{} is running; run `exnode cluster down` first",
                      process.name);
  }
  const ArchiverConfig config = TRY(load_archiver_config(manifest.get_config_path(archivers[0])));
  const auto archive = TRY(archiver::LockedArchive::open(config.data_dir));
  std::vector<MetaConfig> nodes;
  for (const Process& process : manifest.select_processes({"meta"}))
    nodes.push_back(TRY(load_meta_config(manifest.get_config_path(process))));
  const std::set<ShardId> all_shards = TRY(archive.select_shards({}));
  RestoreCheck check(archive.point, options.may_use_outdated,
                     create_local_lister(manifest, archive.point.cluster_id()));
  TRY(check.check_marks(all_shards, nodes));

  const std::filesystem::path staging_directory = manifest.directory / "data" / "restoring";
  TRY(archiver::remove_tree(staging_directory));
  const absl::Cleanup remove_staging = [&] {
    std::ignore = archiver::remove_tree(staging_directory);
  };
  for (MetaConfig node : nodes) {
    node.data_dir = staging_directory / node.name;
    const auto shards = archiver::restore_meta_node(
        archive, node, all_shards, std::bind_front(&RestoreCheck::check_shard, &check));
    // A node that the archived map lacks starts empty.
    if (!shards && shards.error().code != ErrorCode::kInvalidArgument)
      return std::unexpected(shards.error());
  }
  TRY(replace_data_directories(nodes, staging_directory));
  fmt::print("Restored the metadata as of {}. Start it with `exnode cluster up`.\n{}\n",
             archiver::format_restore_time(archive.point), kNextSteps);
  return {};
}

}  // namespace

void add_meta_restore_command(CLI::App& command) {
  auto options = std::make_shared<RestoreOptions>();
  auto& restore = *command.add_subcommand(
      "restore", "Fill the empty data_dir of a stopped node from the archiver's backup");
  restore.add_option("CONFIG", options->config_path, "The node's TOML file")->required();
  restore.add_option("--from", options->directory, "The stopped archiver's data_dir, or a copy")
      ->type_name("DIR")
      ->required();
  restore
      .add_option("--shards", options->shards,
                  "Only these, which have no replica left; default: all")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_outdated_flag(restore, *options);
  restore.footer(
      "Stop all daemons but the depots, which it asks for the backup's fragments. Run it on\n"
      "every metadata node with the same copy of the archive. Changes after the backup are lost,\n"
      "and replicas from before the restore are fenced. To replace one node's disk, start that\n"
      "node on an empty data_dir instead.\n\n"
      "Example:\n  exnode meta restore /etc/exnode/meta.toml --from /mnt/archive");
  set_action(restore, [options] { return restore_node(*options); });
}

void add_cluster_restore_command(CLI::App& command) {
  auto options = std::make_shared<RestoreOptions>();
  auto& restore = *command.add_subcommand(
      "restore", "Rebuild all metadata nodes of a stopped cluster from its archiver's backup");
  restore.add_option("DIR", options->directory, "Holds all of the cluster's state")->required();
  add_outdated_flag(restore, *options);
  set_action(restore, [options] { return restore_cluster(*options); });
}

}  // namespace exnode::cli
