#include "exnode/policy.h"

#include <map>
#include <regex>

#include "cli/command.h"
#include "cli/mount_access.h"
#include "cli/output.h"
#include "cli/tree_walk.h"
#include "exnode/placement.h"
#include "protocol/operations/cluster.h"
#include "protocol/operations/rules.h"
#include "protocol/operations/work.h"

namespace exnode::cli {
namespace {

struct PolicyOptions {
  std::string mount_path;
  std::string path;
  std::string name;
  std::string coding;
  uint32_t copy_count = 0;
  std::string tier;
  std::string staging_tier;
  uint32_t room_count = 0;
  bool must_survive_room_loss = false;
  bool is_recursive = false;
  bool is_json = false;
};

Json convert_policy(const pb::Policy& policy, const ClusterView& cluster) {
  const FaultTolerance tolerance = compute_fault_tolerance(policy, cluster);
  const Status placeable = check_placeable(policy, cluster);
  return {{"name", policy.name()},
          {"data_count", policy.data_count()},
          {"parity_count", policy.parity_count()},
          {"tier", policy.tier()},
          {"staging_tier", policy.staging_tier().empty() ? policy.tier() : policy.staging_tier()},
          {"room_count", policy.room_count()},
          {"survives_depots", tolerance.depot_count},
          {"survives_rooms", tolerance.room_count},
          {"survives_rooms_with_current_hosts", tolerance.current_room_count},
          {"max_fragments_per_room", tolerance.max_fragments_per_room},
          {"metadata_survives_room_loss", tolerance.does_metadata_survive_room_loss},
          {"placeable", placeable.has_value()},
          {"reason", placeable ? "" : placeable.error().message}};
}

double get_space_factor(const pb::Policy& policy) {
  return 1.0 * get_fragment_count(policy) / policy.data_count();
}

void print_explanation(const pb::Policy& policy, const ClusterView& cluster, bool is_json) {
  if (is_json) return print_json(convert_policy(policy, cluster));
  const FaultTolerance tolerance = compute_fault_tolerance(policy, cluster);
  fmt::print("{}: {} on tier '{}', using {:.2f} bytes for each byte stored.\n", policy.name(),
             describe_coding(policy), policy.tier(), get_space_factor(policy));
  fmt::print("It survives the loss of any {} depots or hosts at once.\n", tolerance.depot_count);
  if (tolerance.room_count == 0) {
    fmt::print(
        "It does not survive the loss of a room: one room may hold {} of its {} fragments, and "
        "only {} may be lost.\n",
        tolerance.max_fragments_per_room, get_fragment_count(policy), policy.parity_count());
  } else {
    fmt::print("Its data survives the loss of any {} room(s), each with at most {} fragments.\n",
               tolerance.room_count, tolerance.max_fragments_per_room);
  }
  if (tolerance.current_room_count > tolerance.room_count) {
    fmt::print(
        "Its data survives {} room(s) at present, only because the rooms have few hosts. Another "
        "depot can end that.\n",
        tolerance.current_room_count);
  }
  if (!tolerance.does_metadata_survive_room_loss) {
    fmt::print("The metadata does not survive the loss of a room: one room holds a majority.\n");
  }
  if (const Status placeable = check_placeable(policy, cluster); !placeable) {
    fmt::print("It cannot be placed now: {}.\n", placeable.error());
  }
}

Status explain_policy(const PolicyOptions& options) {
  const auto cluster = TRY(TRY(mount::ControlClient::connect(options.mount_path)).fetch_cluster());
  print_explanation(TRY(resolve_policy(*cluster, options.name)), *cluster, options.is_json);
  return {};
}

Status list_policies(const PolicyOptions& options) {
  const auto cluster = TRY(TRY(mount::ControlClient::connect(options.mount_path)).fetch_cluster());
  Json documents = Json::array();
  std::vector<Row> rows{{"NAME", "CODING", "TIER", "SPACE", "SURVIVES", "PLACEABLE"}};
  for (const pb::Policy& policy : cluster->get_map().policies()) {
    const FaultTolerance tolerance = compute_fault_tolerance(policy, *cluster);
    documents.push_back(convert_policy(policy, *cluster));
    rows.push_back({policy.name(), describe_coding(policy), policy.tier(),
                    fmt::format("{:.2f}x", get_space_factor(policy)),
                    fmt::format("{} depots, {} rooms", tolerance.depot_count, tolerance.room_count),
                    documents.back()["placeable"] ? "yes" : "no"});
  }
  options.is_json ? print_json({{"policies", documents}}) : print_table(rows);
  return {};
}

Status set_policy(const PolicyOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.path));
  pb::SetPolicyRequest request;
  request.set_inode(TRY(client.resolve_writable_inode(options.path)));
  request.set_policy(TRY(resolve_policy(*TRY(client.fetch_cluster()), options.name)).id());
  TRY(client.call(op::kSetPolicy, get_shard(request.inode()), request));
  return {};
}

Status unset_policy(const PolicyOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.path));
  std::map<ShardId, pb::UnsetPolicyRequest> batches;
  size_t refused_count = 0;
  const auto add_inode = [&](InodeId inode, int batch_size) -> Status {
    pb::UnsetPolicyRequest& batch = batches[get_shard(inode)];
    batch.add_inodes(inode);
    if (batch.inodes_size() < batch_size) return {};
    refused_count += TRY(client.call(op::kUnsetPolicy, get_shard(inode), std::exchange(batch, {})))
                         .inodes_size();
    return {};
  };
  TRY(add_inode(TRY(client.resolve_writable_inode(options.path)), 1));
  Status walk_status;
  if (options.is_recursive && std::filesystem::is_directory(options.path)) {
    // A directory goes first and alone, so that files created during its scan are not explicit.
    walk_status =
        walk_tree(options.path, [&](InodeId inode, bool is_directory, const auto& /*path*/) {
          return add_inode(inode, is_directory ? 1 : op::kMaxUnsetCount);
        });
  }
  for (const auto& [shard, batch] : batches) {
    refused_count += TRY(client.call(op::kUnsetPolicy, shard, batch)).inodes_size();
  }
  if (!walk_status || refused_count == 0) return walk_status;
  return make_error(
      ErrorCode::kPermissionDenied,
      "permission denied: {} files or directories keep their explicit policy, because they belong "
      "to other users, or an administrator has paused or limited their job",
      refused_count);
}

Result<pb::Policy> build_policy(const PolicyOptions& options) {
  pb::Policy policy;
  policy.set_name(options.name);
  policy.set_cell_size(kDefaultCellSize);
  policy.set_tier(CLI::detail::to_lower(options.tier));
  policy.set_staging_tier(CLI::detail::to_lower(options.staging_tier));
  policy.set_room_count(options.room_count);
  std::smatch match;
  if (options.copy_count != 0) {
    policy.set_data_count(1);
    policy.set_parity_count(options.copy_count - 1);
  } else if (std::regex_match(options.coding, match,
                              std::regex(R"( *(\d{1,4}) *\+ *(\d{1,4}) *)"))) {
    policy.set_data_count(std::stoul(match[1]));
    policy.set_parity_count(std::stoul(match[2]));
  } else {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected --coding DATA+PARITY, such as 8+3, or --copies N");
  }
  policy.set_must_survive_room_loss(options.must_survive_room_loss);
  if (options.must_survive_room_loss && options.room_count == 0 && policy.parity_count() > 0) {
    // The fewest rooms of which none holds more fragments than may be lost.
    policy.set_room_count((get_fragment_count(policy) - 1) / policy.parity_count() + 1);
  }
  TRY(validate_policy(policy));
  return policy;
}

Status create_policy(const PolicyOptions& options) {
  pb::CreatePolicyRequest request;
  const pb::Policy& policy = *request.mutable_policy() = TRY(build_policy(options));
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const auto cluster = TRY(client.fetch_cluster());
  TRY(check_placeable(policy, *cluster));
  if (!policy.staging_tier().empty() &&
      std::ranges::count(cluster->get_map().depots(), policy.staging_tier(),
                         &pb::DepotInfo::tier) == 0) {
    return make_error(ErrorCode::kNotFound, "--staging-tier: no depot is in tier '{}'",
                      policy.staging_tier());
  }
  const FaultTolerance tolerance = compute_fault_tolerance(policy, *cluster);
  if (options.must_survive_room_loss &&
      (tolerance.room_count == 0 || !tolerance.does_metadata_survive_room_loss)) {
    print_explanation(policy, *cluster, options.is_json);
    return make_error(ErrorCode::kPolicyUnsatisfiable,
                      "policy '{}' was not created: it would not survive the loss of a room",
                      policy.name());
  }
  print_explanation(TRY(client.call(op::kCreatePolicy, kRootShard, request)), *cluster,
                    options.is_json);
  return {};
}

void add_create_options(CLI::App& create, PolicyOptions& options) {
  create.footer(
      "A policy cannot be changed once created.\n\nExample:\n"
      "  exnode policy create two-rooms --coding 7+7 --tier archive --rooms 2 --survive-room-loss");
  create.add_option("NAME", options.name, "The new policy's name")->required();
  auto* coding = create.add_option("--coding", options.coding, "Erasure code, such as 8+3");
  create.add_option("--copies", options.copy_count, "Mirror with this many copies")
      ->check(CLI::Range(1U, kMaxFragmentCount))
      ->excludes(coding);
  create.add_option("--tier", options.tier, "The tier that holds the fragments")->required();
  create.add_option("--staging-tier", options.staging_tier,
                    "The tier for writes shorter than a stripe; default: --tier");
  create.add_option("--rooms", options.room_count, "Balance fragments over this many rooms");
  create.add_flag("--survive-room-loss", options.must_survive_room_loss,
                  "Refuse the policy unless data and metadata survive the loss of any room; "
                  "without --rooms, use the fewest rooms that suffice");
}

}  // namespace

void add_policy_command(CLI::App& app) {
  auto options = std::make_shared<PolicyOptions>();
  auto& command = *app.add_subcommand("policy", "Set, list, explain and create policies");
  command.group("Files")->require_subcommand(1);
  command.footer("Examples:\n  exnode policy set results archive\n  exnode policy explain archive");

  auto& set = *command.add_subcommand(
      "set", "Set the policy that a file migrates to, or that a directory's new files inherit");
  set.add_option("PATH", options->path, "A file or directory on a mount")->required();
  set.add_option("POLICY", options->name, "See `exnode policy list`")->required();
  set_action(set, [options] { return set_policy(*options); });

  auto& unset = *command.add_subcommand(
      "unset", "Withdraw an explicit policy, so that rules may move the file again");
  unset.add_option("PATH", options->path, "A file or directory on a mount")->required();
  unset.add_flag("-r,--recursive", options->is_recursive, "Include everything below a directory");
  set_action(unset, [options] { return unset_policy(*options); });

  const auto add_subcommand = [&](const char* name, const char* help, auto action) -> CLI::App& {
    auto& subcommand = *command.add_subcommand(name, help);
    add_mount_option(subcommand, options->mount_path);
    add_json_flag(subcommand, options->is_json);
    set_action(subcommand, [options, action] { return action(*options); });
    return subcommand;
  };
  add_subcommand("list", "List the policies", list_policies);
  add_subcommand("explain", "Say what a policy survives in this cluster", explain_policy)
      .add_option("POLICY", options->name, "See `exnode policy list`")
      ->required();
  add_create_options(add_subcommand("create", "Create a policy (root only)", create_policy),
                     *options);
}

}  // namespace exnode::cli
