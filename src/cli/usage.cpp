#include "cli/quota_subjects.h"
#include "common/text.h"
#include "common/units.h"

namespace exnode::cli {
namespace {

struct UsageOptions {
  std::string mount_path;
  SubjectOptions subject;
  bool is_json = false;
};

/// A file counts toward the tier of its policy, also while it is still migrating there.
std::map<std::string, pb::Usage> group_by_tier(const ClusterView& cluster, const pb::Usage& usage) {
  std::map<std::string, pb::Usage> tiers;
  for (const pb::PolicyUsage& part : usage.policies()) {
    const pb::Policy* policy = cluster.find_policy(part.policy());
    *tiers[policy ? escape_text(policy->tier()) : "unknown"].add_policies() = part;
  }
  return tiers;
}

Status print_usage(const UsageOptions& options) {
  const auto selected = TRY(resolve_subject(options.subject));
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const auto cluster = TRY(client.fetch_cluster());
  const auto usages = TRY(fetch_usage(client, *cluster, selected));
  Json documents = Json::array();
  std::vector<Row> rows{{"TYPE", "NAME", "TIER", "BYTES", "INODES"}};
  for (const auto& [subject, usage] : usages) {
    Json document = describe_subject(subject);
    const auto add_row = [&](const std::string& tier, const pb::PolicyUsage& sum) {
      rows.push_back({document["type"], document["name"], tier, format_byte_count(sum.bytes()),
                      std::to_string(sum.inodes())});
      return Json{{"bytes", sum.bytes()}, {"inodes", sum.inodes()}};
    };
    document.update(add_row("(all)", sum_usage(usage)));
    for (const auto& [tier, tier_usage] : group_by_tier(*cluster, usage)) {
      document["tiers"][tier] = add_row(tier, sum_usage(tier_usage));
    }
    documents.push_back(std::move(document));
  }
  options.is_json ? print_json({{"usage", documents}}) : print_table(rows);
  return {};
}

}  // namespace

void add_usage_command(CLI::App& app) {
  auto options = std::make_shared<UsageOptions>();
  auto& command =
      *app.add_subcommand("usage", "Show logical bytes and inodes per user, group and tier");
  command.group("Files")->footer(
      "Users other than root see their own usage and that of groups.\n"
      "Example:\n  exnode usage --user alice");
  add_subject_options(command, options->subject, false);
  add_mount_option(command, options->mount_path);
  add_json_flag(command, options->is_json);
  set_action(command, [options] { return print_usage(*options); });
}

}  // namespace exnode::cli
