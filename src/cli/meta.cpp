#include <fmt/ranges.h>

#include <ranges>
#include <thread>

#include "cli/bootstrap.h"
#include "cli/daemon_runner.h"
#include "cli/depot_health.h"
#include "cli/mount_access.h"
#include "cli/restore.h"
#include "common/units.h"
#include "meta/recovery/shard_recovery.h"
#include "meta/server/address_changes.h"
#include "meta/server/meta_node.h"
#include "mount/control/control_client.h"
#include "protocol/operations/backup.h"
#include "protocol/operations/cluster.h"
#include "protocol/operations/lineage.h"

namespace exnode::cli {
namespace {

constexpr Duration kPollInterval = 200ms;

struct GrowthOptions {
  std::string mount_path;
  std::string config_path;
  std::string node_name;
  uint32_t shard_count = 0;
};

Status add_node(mount::ControlClient& client, const GrowthOptions& options) {
  pb::AddMetaNodeRequest request;
  *request.mutable_node() = get_node_info(TRY(load_meta_config(options.config_path)));
  TRY(client.call(op::kAddMetaNode, kRootShard, request));
  return {};
}

Status remove_node(mount::ControlClient& client, const GrowthOptions& options) {
  const auto cluster = TRY(client.fetch_cluster());
  for (const auto& node : cluster->get_map().meta_nodes()) {
    if (node.name() != options.node_name) continue;
    pb::RemoveMetaNodeRequest request;
    request.set_node(node.id());
    TRY(client.call(op::kRemoveMetaNode, kRootShard, request));
    return {};
  }
  return make_error(ErrorCode::kNotFound,
                    "no metadata node is named '{}'; `exnode status` lists them",
                    options.node_name);
}

Status set_shard_count(mount::ControlClient& client, const GrowthOptions& options) {
  pb::SetShardCountRequest request;
  request.set_shard_count(options.shard_count);
  TRY(client.call(op::kSetShardCount, kRootShard, request));
  return {};
}

void add_growth_commands(CLI::App& command) {
  auto options = std::make_shared<GrowthOptions>();
  const auto add_subcommand = [&](const char* name, const char* help, auto action) -> CLI::App& {
    auto& subcommand = *command.add_subcommand(name, help);
    add_mount_option(subcommand, options->mount_path);
    set_action(subcommand, [options, action]() -> Status {
      auto client = TRY(mount::ControlClient::connect(options->mount_path));
      return action(client, *options);
    });
    return subcommand;
  };
  add_subcommand("add", "Add a node; replicas move to it once it runs (root only)", add_node)
      .add_option("CONFIG", options->config_path, "The new node's TOML file")
      ->required();
  add_subcommand("remove", "Move a node's replicas away and forget it (root only)", remove_node)
      .add_option("NAME", options->node_name, "The node, which need not be running")
      ->required();
  add_subcommand("shards", "Raise the number of shards (root only)", set_shard_count)
      .add_option("COUNT", options->shard_count, "The new total")
      ->required();
}

void add_move_command(CLI::App& command) {
  struct Options {
    std::string config_path;
    std::string node_name;
    std::string address;
  };
  auto options = std::make_shared<Options>();
  auto& move =
      *command.add_subcommand("move", "Tell a stopped node the new address of itself or a peer");
  move.add_option("CONFIG", options->config_path, "The stopped node's TOML file")->required();
  move.add_option("NAME", options->node_name, "The node that has moved")->required();
  move.add_option("ADDRESS", options->address, "Its new advertised address")->required();
  move.footer(
      "Use it if so many nodes have moved that `exnode meta add` finds no leader. Run it on\n"
      "every node for each moved one, of which no copy may run at the old address.\n\n"
      "Example:\n  exnode meta move /etc/exnode/meta.toml meta1 10.0.1.5:7000");
  set_action(move, [options]() -> Status {
    return meta::record_address_change(TRY(load_meta_config(options->config_path)),
                                       options->node_name, options->address);
  });
}

void add_recover_command(CLI::App& command) {
  struct Options {
    std::string config_path;
    std::vector<ShardId> shards;
    meta::RecoveryOverrides overrides;
  };
  auto options = std::make_shared<Options>();
  auto& recover = *command.add_subcommand(
      "recover", "Make a stopped node the only voter of shards whose majority is lost for good");
  recover.add_option("CONFIG", options->config_path, "The surviving node's TOML file")->required();
  recover
      .add_option("--shards", options->shards,
                  "Default: all of the node's, if they have the same voters")
      ->delimiter(',');
  recover.add_flag("--revive-fenced", options->overrides.may_revive_fenced,
                   "Use replicas that an earlier recovery has fenced, and lose all changes since");
  recover.add_flag("--use-outdated", options->overrides.may_use_outdated,
                   "Use replicas from an old copy, and lose all changes that they lack");
  recover
      .add_option("--saved-replica", options->overrides.saved_replicas,
                  "Return a shard to this saved replica from `exnode status`, and lose all its "
                  "later changes; may be repeated")
      ->type_name("DIRECTORY")
      ->allow_extra_args(false);
  recover.add_flag("--accept-data-loss")
      ->description("Changes that only the lost nodes held are lost")
      ->disable_flag_override()
      ->required();
  recover.footer(
      "Stop all mounts and migrators first, and run it on one survivor of each shard. It refuses "
      "a\n"
      "shard that has a majority or a newer replica on a running node, and the node checks that\n"
      "again when it starts. Then start the other nodes of the shards, and\n"
      "run `exnode status` and `exnode fsck`.\n\n"
      "Example:\n  exnode meta recover /etc/exnode/meta.toml --shards 0,3 --accept-data-loss");
  set_action(recover, [options]() -> Status {
    const MetaConfig config = TRY(load_meta_config(options->config_path));
    const auto shards =
        TRY(meta::request_forced_recovery(config, options->shards, options->overrides));
    fmt::print(
        "{} becomes the only voter of shards {} when it starts, unless the nodes that run then "
        "have "
        "a majority or a newer replica. Start it with all surviving nodes, and read its log.\n",
        config.name, fmt::join(shards, ","));
    return {};
  });
}

void add_discard_command(CLI::App& command) {
  auto config_path = std::make_shared<std::string>();
  auto& discard = *command.add_subcommand(
      "discard-fenced", "Let a stopped node rejoin the shards that were recovered without it");
  discard.add_option("CONFIG", *config_path, "The fenced node's TOML file")->required();
  discard.footer(
      "It discards a replica only if the recovered shard has a leader, and keeps all others.\n"
      "Copy the data_dir first if you need the changes that the recovery lost.\n\n"
      "Example:\n  exnode meta discard-fenced /etc/exnode/meta.toml");
  set_action(discard, [config_path]() -> Status {
    const MetaConfig config = TRY(load_meta_config(*config_path));
    const auto shards = TRY(meta::discard_fenced_replicas(config));
    fmt::print("{} copies shards {} from their leaders when it starts.\n", config.name,
               fmt::join(shards, ","));
    return {};
  });
}

struct ResumeOptions {
  std::string mount_path;
  bool abandons_missing_shards = false;
  bool is_dry_run = false;
};

/// Returns the number of shards that the repaired namespace references, or less.
Result<uint32_t> wait_for_namespace_repair(mount::ControlClient& client, uint32_t shard_count) {
  bool has_printed_notice = false;
  uint32_t referenced_count = 0;
  for (ShardId shard = 0; shard < shard_count;) {
    const pb::LaggingReplicas state = TRY(client.call(op::kListLaggingReplicas, shard, {}));
    if (!state.is_repairing_namespace()) {
      if (shard++ == kRootShard) referenced_count = state.referenced_shard_count();
      continue;
    }
    if (!std::exchange(has_printed_notice, true))
      fmt::print(stderr, "Waiting for the repair of the namespace.\n");
    std::this_thread::sleep_for(kPollInterval);
  }
  return referenced_count;
}

/// Adds those of `shards` that were marked as rolled back to `resumed_shards`.
Status accept_rollbacks(mount::ControlClient& client, const auto& shards,
                        std::set<ShardId>& resumed_shards) {
  for (const ShardId shard : shards) {
    if (TRY(client.call(op::kAcceptRollback, shard, {})).is_rolled_back())
      resumed_shards.insert(shard);
  }
  return {};
}

Status wait_for_bootstrap(mount::ControlClient& client, ShardId shard) {
  constexpr auto kBootstrapTimeout = 30s;
  const TimePoint deadline = Clock::now() + kBootstrapTimeout;
  while (TRY(client.fetch_cluster())->get_shard_count() <= shard) {
    if (Clock::now() >= deadline) {
      return make_error(ErrorCode::kConflict,
                        "shard {0} was not founded within {1} s; start all metadata nodes, run "
                        "`exnode meta recover --shards {0}` on one that still has a replica of it, "
                        "and repeat this command",
                        shard, kBootstrapTimeout.count());
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

/// Only its shard can release an allocation, so this has the missing shards founded again. Returns
/// them. No repair lowers a link count until they are in the map, as they may still have replicas.
Result<std::set<ShardId>> request_missing_shards(mount::ControlClient& client,
                                                 const ClusterView& cluster,
                                                 uint32_t referenced_count) {
  std::set<ShardId> shards = list_missing_shards(cluster.get_map());
  if (referenced_count > cluster.get_shard_count()) shards.insert(referenced_count - 1);
  if (shards.empty()) return shards;
  fmt::print(stderr, "Founding shards {} again, without files.\n", fmt::join(shards, ","));
  pb::SetShardCountRequest request;
  request.set_shard_count(std::max(*shards.rbegin() + 1, cluster.get_map().target_shard_count()));
  TRY(client.call(op::kSetShardCount, kRootShard, request));
  return shards;
}

/// Waits for the founding of `shards`, and accepts the rollbacks that the depots then report.
Status abandon_missing_shards(mount::ControlClient& client, const ClusterView& cluster,
                              const std::set<ShardId>& shards, std::set<ShardId>& resumed_shards) {
  if (shards.empty()) return {};
  for (ShardId shard = cluster.get_shard_count(); shard <= *shards.rbegin(); ++shard)
    TRY(wait_for_bootstrap(client, shard));
  // No depot reports a shard that has returned with its replicas.
  const TimePoint deadline = Clock::now() + 2 * cluster.get_lease_period();
  while (!std::ranges::includes(resumed_shards, shards) && Clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    TRY(accept_rollbacks(client, shards, resumed_shards));
  }
  return {};
}

Status print_unreferenced_bytes(mount::ControlClient& client, const ClusterView& cluster,
                                const ResumeOptions& options) {
  // The release that added this operation also added the count.
  if (const auto status = client.call(op::kGetBackupStatus, kRootShard, {});
      !status && is_unknown_to_mount(status.error())) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "this mount's release cannot count the bytes that depots would delete; mount "
                      "it again, or pass --mount with an upgraded one");
  }
  const pb::FsckReport report = TRY(client.run_fsck());
  fmt::print(
      "Depots hold {} bytes ({}) that no file references; resuming reclamation deletes them.\n",
      report.unreferenced_bytes(), format_byte_count(report.unreferenced_bytes()));
  if (const auto shards = list_missing_shards(cluster.get_map());
      !shards.empty() && !options.abandons_missing_shards) {
    fmt::print("Those of the missing shards {} stay without --abandon-missing-shards.\n",
               fmt::join(shards, ","));
  }
  if (!report.unreachable_depots().empty()) {
    fmt::print("That omits the depots that do not answer: {}.\n",
               fmt::join(report.unreachable_depots(), ", "));
  }
  if (report.lost_segments() != 0) {
    fmt::print(
        "WARNING: {} segments are unreadable. If their files were migrated after this state of the "
        "metadata, those bytes include their only copy.\n",
        report.lost_segments());
  }
  std::fflush(stdout);
  return {};
}

Status resume_reclamation(const ResumeOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const auto cluster = TRY(client.fetch_cluster());
  const uint32_t shard_count = cluster->get_shard_count();
  const uint32_t referenced_count = TRY(wait_for_namespace_repair(client, shard_count));
  if (referenced_count > shard_count && !options.abandons_missing_shards) {
    return make_error(ErrorCode::kConflict,
                      "the namespace references {0} shards, but the cluster map has {1}; repeat "
                      "the lost `exnode meta add` commands and `exnode meta shards {0}`, or pass "
                      "--abandon-missing-shards if their replicas are lost",
                      referenced_count, shard_count);
  }
  const pb::MetadataHealth health = TRY(mount::ControlClient::probe_metadata(options.mount_path));
  if (options.is_dry_run || options.abandons_missing_shards || !health.rolled_back_shards().empty())
    TRY(print_unreferenced_bytes(client, *cluster, options));
  if (options.is_dry_run) return {};
  std::set<ShardId> missing_shards;
  if (options.abandons_missing_shards)
    missing_shards = TRY(request_missing_shards(client, *cluster, referenced_count));
  std::set<ShardId> resumed_shards;
  TRY(accept_rollbacks(client, std::views::iota(ShardId{0}, shard_count), resumed_shards));
  TRY(abandon_missing_shards(client, *cluster, missing_shards, resumed_shards));
  const uint32_t final_count = TRY(client.fetch_cluster())->get_shard_count();
  TRY(wait_for_namespace_repair(client, final_count));
  if (resumed_shards.empty()) {
    fmt::print("No shard was rolled back; nothing has changed.\n");
  } else {
    fmt::print("Depots reclaim the space of shards {} again.\n", fmt::join(resumed_shards, ","));
  }
  return {};
}

void add_resume_command(CLI::App& command) {
  auto options = std::make_shared<ResumeOptions>();
  auto& resume = *command.add_subcommand(
      "resume-reclamation", "Accept a metadata rollback, so that depots free space (root only)");
  add_mount_option(resume, options->mount_path);
  resume.add_flag("--abandon-missing-shards", options->abandons_missing_shards,
                  "Found the shards that the cluster map has lost again, and delete their files");
  auto& mode = *resume.add_option_group("Mode")->require_option(1);
  mode.add_flag("--dry-run", options->is_dry_run, "Only print how many bytes depots would delete")
      ->disable_flag_override();
  mode.add_flag("--accept-data-loss")
      ->description("Depots delete the data that only the lost metadata references")
      ->disable_flag_override();
  resume.footer(
      "Run it only if the newer metadata cannot be restored.\n\n"
      "Example:\n  exnode meta resume-reclamation --accept-data-loss");
  set_action(resume, [options] { return resume_reclamation(*options); });
}

}  // namespace

void add_meta_command(CLI::App& app) {
  struct Options : DaemonOptions {
    std::string bootstrap_map_path;
  };
  auto options = std::make_shared<Options>();
  auto& command =
      add_daemon_command(app, "meta", "Serve metadata shards, or add nodes and shards", *options);
  add_growth_commands(command);
  add_move_command(command);
  add_recover_command(command);
  add_discard_command(command);
  add_meta_restore_command(command);
  add_resume_command(command);
  command
      .add_option("--format", options->bootstrap_map_path,
                  "Prepare data_dir from the founding map that `exnode init` wrote, and exit. Run "
                  "it once on each founding node, and never to replace a lost disk")
      ->type_name("FILE")
      ->needs("--config");
  set_action(command, [options, &command]() -> Status {
    if (!command.get_subcommands().empty()) return {};
    if (options->bootstrap_map_path.empty()) {
      return run_daemon(*options, load_meta_config, meta::start_meta_node);
    }
    return meta::format_meta_node(TRY(load_meta_config(options->config_path)),
                                  TRY(load_bootstrap_map(options->bootstrap_map_path)));
  });
}

}  // namespace exnode::cli
