#include "cli/command.h"
#include "cli/output.h"
#include "common/text.h"
#include "common/units.h"
#include "mount/control/control_client.h"
#include "protocol/operations/load.h"
#include "protocol/operations/security.h"
#include "rpc/credentials.h"

namespace exnode::cli {
namespace {

struct ClientOptions {
  std::string mount_path;
  std::string name;
  bool is_undo = false;
  bool is_offline = false;
  bool is_json = false;
};

Status restrict_client(const ClientOptions& options, bool is_revocation) {
  if (escape_text(options.name) != options.name) {
    return make_error(ErrorCode::kInvalidArgument, "NAME '{}' is not printable text",
                      escape_text(options.name));
  }
  pb::RestrictClientRequest request;
  request.set_name(options.name);
  request.set_is_offline(options.is_offline);
  is_revocation ? request.set_is_revoked(!options.is_undo)
                : request.set_squashes_root(!options.is_undo);
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  TRY(client.call(op::kRestrictClient, kRootShard, request));
  return {};
}

Status list_restrictions(const ClientOptions& options) {
  const auto cluster = TRY(TRY(mount::ControlClient::connect(options.mount_path)).fetch_cluster());
  Json document{{"clients", Json::array()}, {"revoked_serials", Json::array()}};
  std::vector<Row> rows{{"CLIENT", "REVOKED", "ROOT SQUASH"}};
  for (const pb::ClientRestriction& restriction : cluster->get_map().client_restrictions()) {
    const std::string name = escape_text(restriction.name());
    document["clients"].push_back({{"name", name},
                                   {"revoked", restriction.is_revoked()},
                                   {"root_squash", restriction.squashes_root()}});
    rows.push_back({name, restriction.is_revoked() ? "yes" : "no",
                    restriction.squashes_root() ? "yes" : "no"});
  }
  for (const uint64_t serial : cluster->get_map().revoked_serials()) {
    document["revoked_serials"].push_back(rpc::format_serial(serial));
    rows.push_back({"certificate " + rpc::format_serial(serial), "yes", "-"});
  }
  options.is_json ? print_json(document) : print_table(rows);
  return {};
}

Status list_mounts(const ClientOptions& options) {
  auto reply = TRY(TRY(mount::ControlClient::connect(options.mount_path))
                       .call(op::kListMounts, kRootShard, pb::Empty()));
  std::ranges::stable_sort(*reply.mutable_mounts(), {}, &pb::ListMountsReply::Mount::name);
  Json documents = Json::array();
  std::vector<Row> rows{
      {"CLIENT", "HOST", "VERSION", "FORMAT", "KERNEL", "LAST REPORT", "MOUNT POINT"}};
  for (const pb::ListMountsReply::Mount& mount : reply.mounts()) {
    const std::string name = escape_text(mount.name());
    if (!mount.has_description()) {
      documents.push_back({{"name", name}, {"version", nullptr}});
      rows.push_back({name, "-", "-", "-", "-", "none", "-"});
      continue;
    }
    const pb::MountDescription& description = mount.description();
    const Duration report_age = mount.report_age_ms() * 1ms;
    const Json document{{"name", name},
                        {"version", escape_text(description.version())},
                        {"format_version", description.format_version()},
                        {"host", escape_text(description.host())},
                        {"kernel", escape_text(description.kernel_release())},
                        {"mount_point", escape_text(description.mount_point())},
                        {"report_age_seconds", get_seconds(report_age)}};
    documents.push_back(document);
    rows.push_back({name, document["host"], document["version"],
                    std::to_string(description.format_version()), document["kernel"],
                    format_duration(report_age) + " ago", document["mount_point"]});
  }
  options.is_json ? print_json({{"mounts", documents}}) : print_table(rows);
  return {};
}

}  // namespace

void add_client_command(CLI::App& app) {
  auto options = std::make_shared<ClientOptions>();
  auto& command =
      *app.add_subcommand("client", "List mounts, revoke a client, or squash its root user");
  command.group("Operations")->require_subcommand(1);
  command.footer("Examples:\n  exnode client revoke node17\n  exnode client squash-root login1");
  const auto add_restriction = [&](const char* name, const char* help, bool is_revocation) {
    auto& subcommand = *command.add_subcommand(name, help);
    subcommand.add_option("NAME", options->name, "The name in the client's certificate")
        ->required();
    subcommand.add_flag("--undo", options->is_undo, "Lift this restriction");
    subcommand.add_flag("--offline", options->is_offline, "Accept a NAME that is not connected");
    add_mount_option(subcommand, options->mount_path);
    set_action(subcommand,
               [options, is_revocation] { return restrict_client(*options, is_revocation); });
  };
  add_restriction("revoke", "End a client's connections and sessions, and refuse new ones", true);
  add_restriction("squash-root", "Treat root on a mount as nobody", false);

  auto& connected =
      *command.add_subcommand("connected", "List the mounts with their versions (root only)");
  add_mount_option(connected, options->mount_path);
  add_json_flag(connected, options->is_json);
  set_action(connected, [options] { return list_mounts(*options); });

  auto& list = *command.add_subcommand("list", "List restricted clients and revoked certificates");
  add_mount_option(list, options->mount_path);
  add_json_flag(list, options->is_json);
  set_action(list, [options] { return list_restrictions(*options); });
}

}  // namespace exnode::cli
