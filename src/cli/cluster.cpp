#include <fmt/ranges.h>

#include <future>
#include <regex>
#include <set>
#include <thread>

#include "cli/local_cluster/creation.h"
#include "cli/local_cluster/supervisor.h"
#include "cli/output.h"
#include "cli/restore.h"
#include "client/meta/remote_meta_client.h"
#include "common/file.h"
#include "common/units.h"
#include "protocol/operations/backup.h"
#include "protocol/operations/namespace.h"
#include "raft/core/configuration.h"

namespace exnode::cli {
namespace {

struct ClusterOptions : LocalClusterOptions {
  std::filesystem::path directory;
  std::vector<std::string> depot_arguments;
  std::string process_name;
  bool declines_backup = false;
  bool is_json = false;
};

using ShardsByNode = std::map<std::string, std::vector<ShardId>>;

struct Leader {
  std::string name;
  uint64_t term;
};

struct ShardRoles {
  ShardsByNode led;
  ShardsByNode voted;
  ShardsByNode fenced;
  std::map<ShardId, std::vector<Leader>> leaders;  ///< Of each shard that some node holds.
};

/// Erases each leader that its own Raft group has replaced, and that therefore serves nothing.
/// Leaders on different sides of a forced recovery both serve, and so both stay.
void erase_deposed_leaders(std::vector<Leader>& leaders) {
  std::ranges::sort(leaders, std::greater{}, &Leader::term);
  const auto deposed = std::ranges::unique(leaders, [](const Leader& left, const Leader& right) {
    return left.term != right.term &&
           raft::get_recovery_rank(left.term) == raft::get_recovery_rank(right.term);
  });
  leaders.erase(deposed.begin(), deposed.end());
}

/// Asks the metadata nodes directly, so that it works while no mount does.
class LeaderProbe {
 public:
  LeaderProbe(const Manifest& manifest, rpc::Credentials credentials)
      : nodes_(manifest.select_processes({"meta"})), credentials_(std::move(credentials)) {}

  ShardRoles fetch_roles() {
    std::vector<std::future<Result<pb::NodeStatus>>> replies;
    replies.reserve(nodes_.size());
    for (const Process& node : nodes_) {
      replies.push_back(std::async(std::launch::async, [&] {
        return client::fetch_node_status(runtime_, credentials_, node.address, 700ms);
      }));
    }
    ShardRoles roles;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      const pb::NodeStatus status = replies[index].get().value_or(pb::NodeStatus());
      const std::string& name = nodes_[index].name;
      for (const auto& replica : status.replicas()) {
        if (replica.is_voter()) roles.voted[name].push_back(replica.shard());
        if (replica.is_superseded()) roles.fenced[name].push_back(replica.shard());
        auto& leaders = roles.leaders[replica.shard()];
        if (replica.is_leader()) leaders.push_back({name, replica.term()});
      }
    }
    for (auto& [shard, leaders] : roles.leaders) {
      erase_deposed_leaders(leaders);
      for (const Leader& leader : leaders) roles.led[leader.name].push_back(shard);
    }
    return roles;
  }

  Status wait_for_leaders() {
    const TimePoint deadline = Clock::now() + 60s;
    while (true) {
      const ShardRoles roles = fetch_roles();
      std::vector<ShardId> leaderless_shards;
      for (const auto& [shard, leaders] : roles.leaders) {
        if (leaders.empty()) leaderless_shards.push_back(shard);
      }
      if (!roles.leaders.empty() && leaderless_shards.empty()) return {};
      if (Clock::now() > deadline) {
        return make_error(ErrorCode::kTimeout, "shards {} elected no leader within 60s",
                          leaderless_shards);
      }
      std::this_thread::sleep_for(20ms);
    }
  }

 private:
  std::vector<Process> nodes_;
  ShardsByNode voters_;
  rpc::Credentials credentials_;
  rpc::Runtime runtime_;
};

Result<rpc::Credentials> load_admin_credentials(const Manifest& manifest) {
  return rpc::Credentials::load(manifest.get_config_directory(kAdminName));
}

Status parse_depot_counts(ClusterOptions& options) {
  const std::regex pattern(R"(\s*([A-Za-z][A-Za-z0-9_]{0,31})\s*=\s*(\d{1,4})\s*)");
  for (const std::string& argument : options.depot_arguments) {
    std::smatch match;
    if (!std::regex_match(argument, match, pattern)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--depots: '{}' is not TIER=N with N below 10000, such as ssd=6", argument);
    }
    options.depot_counts[CLI::detail::to_lower(match[1])] = std::stoul(match[2]);
  }
  return {};
}

/// An existing cluster keeps its settings; larger counts that are given explicitly add processes.
Result<Manifest> prepare_cluster(ClusterOptions options, const CLI::App& command) {
  const bool is_existing = Manifest::exists(options.directory);
  if (is_existing) options.depot_counts.clear();
  TRY(parse_depot_counts(options));
  options.has_archiver = is_existing ? command.count("--archiver") != 0 && options.has_archiver
                                     : options.has_archiver && !options.declines_backup;
  if (!is_existing) return create_local_cluster(options.directory, options);
  if (command.count("--meta-nodes") == 0) options.meta_node_count = 0;
  if (command.count("--migrators") == 0) options.migrator_count = 0;
  Manifest manifest = TRY(Manifest::load(options.directory));
  if (options.declines_backup && !manifest.select_processes({"archiver"}).empty()) {
    return make_error(ErrorCode::kConflict, "--no-archiver: {} already has an archiver",
                      manifest.directory.native());
  }
  TRY(extend_local_cluster(manifest, options));
  return manifest;
}

Status stop_cluster(const Manifest& manifest) {
  // Clients go first, so that they can still save their data and close their sessions.
  Status client_status = stop_processes(manifest, manifest.select_processes({"mount", "migrator"}));
  TRY(stop_processes(manifest, manifest.select_processes({"archiver"})));
  TRY(stop_processes(manifest, manifest.select_processes({"depot", "meta"})));
  return client_status;
}

/// A new root directory belongs to root, who has no access to the mounts of another user.
Status assign_root_directory(const Manifest& manifest) {
  const std::vector<Process> mounts = manifest.select_processes({"mount"});
  if (geteuid() == 0 || mounts.empty()) return {};
  const MountConfig config = TRY(load_mount_config(manifest.get_config_path(mounts.front())));
  const auto credentials = TRY(rpc::Credentials::load(config.credentials_dir));
  rpc::Runtime runtime(1);
  const auto meta = TRY(client::connect_meta_client(config, runtime, credentials));
  pb::SetAttributesRequest change;
  change.set_inode(kRootInode);
  change.set_uid(geteuid());
  change.set_gid(getegid());
  TRY(meta->call(op::kSetAttributes, kRootShard, change));
  return {};
}

/// Has no effect, and so repeats, until an upgraded cluster has raised its format version.
Status decline_backup(const Manifest& manifest) {
  DaemonConfig config{.name = kAdminName};
  for (const Process& node : manifest.select_processes({"meta"}))
    config.meta_addresses.push_back(node.address);
  const rpc::Credentials credentials = TRY(load_admin_credentials(manifest));
  rpc::Runtime runtime(1);
  const auto meta = TRY(client::connect_meta_client(config, runtime, credentials));
  for (const TimePoint deadline = Clock::now() + 30s; Clock::now() < deadline;) {
    const pb::BackupStatus status = TRY(meta->call(op::kGetBackupStatus, kRootShard, {}));
    if (status.state().has_settings()) {
      return make_error(ErrorCode::kConflict,
                        "--no-archiver: the cluster has an archiver; run `exnode archiver detach`");
    }
    if (status.is_declined()) return {};
    TRY(meta->call(op::kDetachArchiver, kRootShard, {}));
    std::this_thread::sleep_for(10ms);
  }
  return make_error(ErrorCode::kUnsupportedVersion,
                    "--no-archiver needs metadata version {}; restart every metadata node",
                    op::kBackupMarkFormatVersion);
}

Status start_all_processes(const Manifest& manifest, bool declines_backup) {
  TRY(start_processes(manifest, manifest.select_processes({"meta"})));
  // An election without one of the voters waits for the depots.
  TRY(start_processes(manifest, manifest.select_processes({"depot"})));
  TRY(LeaderProbe(manifest, TRY(load_admin_credentials(manifest))).wait_for_leaders());
  TRY(assign_root_directory(manifest));
  if (declines_backup) TRY(decline_backup(manifest));
  return start_processes(manifest, manifest.select_processes({"archiver", "migrator", "mount"}));
}

Status start_cluster(ClusterOptions options, const CLI::App& command) {
  TRY(parse_depot_counts(options));
  TRY(exnode::create_directories(options.directory));
  const FileDescriptor lock = TRY(lock_cluster_directory(options.directory));
  const Manifest manifest = TRY(prepare_cluster(options, command));
  const bool was_stopped = std::ranges::none_of(manifest.processes, [&](const Process& process) {
    return get_process_state(manifest, process).is_running;
  });
  if (Status status = start_all_processes(manifest, options.declines_backup); !status) {
    if (was_stopped) TRY(stop_cluster(manifest));
    return status;
  }
  for (const Process& mount : manifest.select_processes({"mount"})) {
    fmt::print("Mounted {}\n", (manifest.directory / mount.mount_point).native());
  }
  return {};
}

Status start_process(const ClusterOptions& options) {
  const Manifest manifest = TRY(Manifest::load(options.directory));
  const auto process = std::ranges::find(manifest.processes, options.process_name, &Process::name);
  if (process == manifest.processes.end()) {
    return make_error(ErrorCode::kNotFound,
                      "no process is named '{}'; `exnode cluster status` lists them",
                      options.process_name);
  }
  // A process that was killed a moment ago may still be exiting.
  const TimePoint deadline = Clock::now() + 1s;
  while (get_process_state(manifest, *process).is_running) {
    if (Clock::now() > deadline) {
      fmt::print(stderr, "{} is already running\n", process->name);
      return {};
    }
    std::this_thread::sleep_for(5ms);
  }
  return start_processes(manifest, {process, 1});
}

void print_shard_warnings(const ShardRoles& roles) {
  for (const auto& [shard, leaders] : roles.leaders) {
    if (leaders.size() < 2) continue;
    fmt::print(stderr, "CRITICAL: shard {} has {} leaders, whose metadata diverges\n", shard,
               leaders.size());
  }
  for (const auto& [name, shards] : roles.fenced) {
    if (shards.empty()) continue;
    const bool have_leaders = std::ranges::none_of(
        shards, [&](ShardId shard) { return roles.leaders.at(shard).empty(); });
    fmt::print(stderr,
               "WARNING: `exnode meta recover` has fenced the replicas of shards {} on {}; {}\n",
               fmt::join(shards, ","), name,
               have_leaders ? "stop it, run `exnode meta discard-fenced CONFIG` and start it"
                            : "keep its data_dir until the recovered shards have leaders");
  }
}

Status print_cluster_status(const ClusterOptions& options) {
  const Manifest manifest = TRY(Manifest::load(options.directory));
  ShardRoles roles = LeaderProbe(manifest, TRY(load_admin_credentials(manifest))).fetch_roles();
  const auto get_optional = [](const std::string& text) {
    return text.empty() ? Json() : Json(text);
  };
  Json processes = Json::array();
  std::vector<Row> rows{{"NAME", "ROLE", "PID", "STATE", "TIER", "ROOM", "LEADER OF"}};
  for (const Process& process : manifest.processes) {
    const ProcessState state = get_process_state(manifest, process);
    const auto& shards = roles.led[process.name];
    const bool is_mount = process.role == "mount";
    processes.push_back(
        {{"name", process.name},
         {"role", process.role},
         {"pid", state.pid == 0 ? Json() : Json(state.pid)},
         {"running", state.is_running},
         {"data_dir", manifest.get_data_directory(process)},
         {"tier", get_optional(process.tier)},
         {"room", get_optional(process.room)},
         {"leader_of", shards},
         {"voter_of", roles.voted[process.name]},
         {"fenced_shards", roles.fenced[process.name]},
         {"address", get_optional(process.address)},
         {"metrics_address", process.metrics_address},
         {"config", manifest.get_config_path(process)},
         {"mount_point", is_mount ? Json(manifest.directory / process.mount_point) : Json()}});
    rows.push_back({process.name, process.role, state.is_running ? std::to_string(state.pid) : "-",
                    state.is_running ? "running" : "dead", process.tier, process.room,
                    fmt::format("{}", fmt::join(shards, ","))});
  }
  options.is_json ? print_json({{"processes", processes}}) : print_table(rows);
  print_shard_warnings(roles);
  return {};
}

void add_up_options(CLI::App& up, ClusterOptions& options) {
  up.footer(
      "On an existing DIR, starts every dead process with its data and settings; larger values of\n"
      "--mounts, --migrators, --depots or --meta-nodes add processes. A new metadata node gets\n"
      "replicas after `exnode meta add DIR/config/NAME/config.toml`.\n\n"
      "Example:\n  exnode cluster up /var/tmp/demo --mounts 2 --depots archive=20 --no-throttle");
  up.add_option("--mounts", options.mount_count, "Number of mounts: DIR/mnt0, DIR/mnt1, ...")
      ->check(CLI::Range(0, 256))
      ->capture_default_str();
  up.add_option("--meta-nodes", options.meta_node_count, "Number of metadata nodes")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  up.add_option("--migrators", options.migrator_count, "Number of migrators")
      ->check(CLI::Range(0, 256))
      ->capture_default_str();
  up.add_option("--depots", options.depot_arguments, "Depots of each named tier")
      ->type_name("TIER=N,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->default_str("ssd=6,capacity=12,archive=16");
  auto* archiver = up.add_flag("--archiver", options.has_archiver,
                               "Keep a continuous backup of the metadata, as a new cluster does");
  up.add_flag("--no-archiver", options.declines_backup, "Do without a backup of the metadata")
      ->excludes(archiver);
  up.add_flag("--no-throttle", options.is_unthrottled, "Run every tier at the disk's own speed");
  add_bytes_option(up, "--depot-capacity", options.depot_capacity_bytes, parse_byte_count,
                   "Capacity of each depot; default: that of the local file system");
  add_bootstrap_options(up, options);
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  auto options = std::make_shared<ClusterOptions>();
  auto& command = *app.add_subcommand("cluster", "Run a whole cluster on this machine");
  command.group("Set-up")->require_subcommand(1);
  const auto add_subcommand = [&](const char* name, const char* help) -> CLI::App& {
    auto& subcommand = *command.add_subcommand(name, help);
    subcommand.add_option("DIR", options->directory, "Holds all of the cluster's state")
        ->required();
    return subcommand;
  };

  auto& up = add_subcommand("up", "Create or restart a cluster, and mount it");
  add_up_options(up, *options);
  set_action(up, [options, &up] { return start_cluster(*options, up); });

  auto& status = add_subcommand("status", "List the processes and the shards that each leads");
  add_json_flag(status, options->is_json);
  set_action(status, [options] { return print_cluster_status(*options); });

  auto& start = add_subcommand("start", "Restart one dead process, also on an emptied data_dir");
  start.add_option("NAME", options->process_name, "From `exnode cluster status`")->required();
  set_action(start, [options] { return start_process(*options); });

  add_cluster_restore_command(command);

  set_action(
      add_subcommand("down", "Unmount and stop everything, and keep the data"),
      [options]() -> Status { return stop_cluster(TRY(Manifest::load(options->directory))); });
}

}  // namespace exnode::cli
