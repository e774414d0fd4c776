#include "cli/quota_subjects.h"
#include "common/units.h"
#include "protocol/operations/load.h"

namespace exnode::cli {
namespace {

struct LimitOptions {
  std::string mount_path;
  std::string user;
  uint64_t operation_rate = 0;
  uint64_t byte_rate = 0;
  bool is_json = false;
};

Status list_limits(const LimitOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const auto reply = TRY(client.call(op::kListUserLimits, kRootShard, pb::Empty()));
  Json documents = Json::array();
  std::vector<Row> rows{{"USER", "OPERATIONS/S", "BANDWIDTH"}};
  for (const pb::UserLimit& limit : reply.limits()) {
    const std::string name = get_user_name(limit.uid());
    const auto operation_rate = static_cast<uint64_t>(limit.operations_per_second());
    const auto byte_rate = static_cast<uint64_t>(limit.bytes_per_second());
    documents.push_back(
        {{"uid", limit.uid()},
         {"name", name},
         {"operations_per_second", operation_rate != 0 ? Json(operation_rate) : Json()},
         {"bytes_per_second", byte_rate != 0 ? Json(byte_rate) : Json()}});
    rows.push_back({name, operation_rate != 0 ? std::to_string(operation_rate) : "-",
                    byte_rate != 0 ? format_byte_count(byte_rate) + "/s" : "-"});
  }
  options.is_json ? print_json({{"limits", documents}}) : print_table(rows);
  return {};
}

Status set_limit(const LimitOptions& options, bool sets_operations, bool sets_bytes) {
  constexpr uint64_t kMaxRate = uint64_t{1} << 50;  // A double holds it exactly.
  if (const uint64_t rate = std::max(options.operation_rate, options.byte_rate); rate > kMaxRate)
    return make_error(ErrorCode::kInvalidArgument, "the rate {} exceeds the maximum of {}", rate,
                      kMaxRate);
  pb::SetUserLimitRequest request;
  request.set_uid(TRY(resolve_user(options.user)));
  if (sets_operations) request.set_operations_per_second(options.operation_rate);
  if (sets_bytes) request.set_bytes_per_second(options.byte_rate);
  TRY(TRY(mount::ControlClient::connect(options.mount_path))
          .call(op::kSetUserLimit, kRootShard, request));
  return list_limits(options);
}

}  // namespace

void add_limit_command(CLI::App& app) {
  auto options = std::make_shared<LimitOptions>();
  auto& command = *app.add_subcommand("limit", "Limit a user's operations and bandwidth");
  command.group("Operations")->require_subcommand(1);
  command.footer(
      "A limit covers all mounts together, and takes effect within 3 seconds.\n"
      "Example:\n  exnode limit set --user alice --operations 2000 --bandwidth 500MB/s");
  const auto add_subcommand = [&](const char* name, const char* help) -> CLI::App& {
    auto& subcommand = *command.add_subcommand(name, help);
    if (subcommand.get_name() != "list")
      subcommand.add_option("--user", options->user, "A user name or ID")->required();
    add_mount_option(subcommand, options->mount_path);
    add_json_flag(subcommand, options->is_json);
    return subcommand;
  };
  set_action(add_subcommand("list", "Show your limits; root sees those of all users"),
             [options] { return list_limits(*options); });
  set_action(add_subcommand("remove", "Remove both limits (root only)"),
             [options] { return set_limit(*options, true, true); });

  auto& set = add_subcommand("set", "Set one limit or both (root only)");
  auto& rates = *set.add_option_group("Limits");
  rates.require_option(1, 2);
  const auto* operations = rates.add_option("--operations", options->operation_rate,
                                            "Operations per second; 0 is unlimited");
  const auto* bytes = add_bytes_option(rates, "--bandwidth", options->byte_rate, parse_byte_rate,
                                       "Read and written bytes, such as 500MB/s; 0 is unlimited");
  set_action(set, [=] { return set_limit(*options, !operations->empty(), !bytes->empty()); });
}

}  // namespace exnode::cli
