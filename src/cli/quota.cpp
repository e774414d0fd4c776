#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include <set>

#include "cli/quota_subjects.h"
#include "common/text.h"
#include "common/units.h"
#include "protocol/operations/project.h"

namespace exnode::cli {
namespace {

struct QuotaOptions {
  std::string mount_path;
  SubjectOptions subject;
  std::optional<std::string> tier;
  uint64_t byte_limit = 0;
  uint64_t inode_limit = 0;
  bool is_json = false;
};

/// Returns the quota of `subject`, or all that the caller may see.
Result<std::vector<pb::Quota>> fetch_quotas(mount::ControlClient& client,
                                            std::optional<QuotaSubject> subject) {
  std::vector<pb::Quota> quotas;
  pb::ListQuotasRequest request;
  request.set_start(subject.value_or(0));
  while (true) {
    const auto page = TRY(client.call(op::kListQuotas, kRootShard, request));
    for (const pb::Quota& quota : page.quotas()) {
      if (subject && quota.subject() != *subject) continue;
      if (quota.limits().ByteSizeLong() != 0) quotas.push_back(quota);
    }
    if (subject || !page.has_next_start()) return quotas;
    request.set_start(page.next_start());
  }
}

Status list_quotas(const QuotaOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const auto selected = TRY(resolve_subject(client, options.subject));
  const auto cluster = TRY(client.fetch_cluster());
  const auto projects = TRY(fetch_projects(client, *cluster));
  auto usages = TRY(fetch_usage(client, *cluster, selected));
  const auto quotas = TRY(fetch_quotas(client, selected));
  Json documents = Json::array();
  std::vector<Row> rows{{"TYPE", "NAME", "BYTES", "BYTE LIMIT", "INODES", "INODE LIMIT"}};
  for (const pb::Quota& quota : quotas) {
    const pb::PolicyUsage used = sum_usage(usages[quota.subject()]);
    const pb::QuotaLimits& limits = quota.limits();
    Json document = describe_subject(quota.subject(), projects);
    if (document.is_null()) continue;
    document.update({{"bytes", used.bytes()},
                     {"byte_limit", limits.has_bytes() ? Json(limits.bytes()) : Json()},
                     {"inodes", used.inodes()},
                     {"inode_limit", limits.has_inodes() ? Json(limits.inodes()) : Json()}});
    rows.push_back({document["type"], document["name"], format_byte_count(used.bytes()),
                    limits.has_bytes() ? format_byte_count(limits.bytes()) : "-",
                    std::to_string(used.inodes()),
                    limits.has_inodes() ? std::to_string(limits.inodes()) : "-"});
    for (const pb::TierLimit& limit : limits.tiers()) {
      const uint64_t used_bytes = sum_tier_bytes(usages[quota.subject()], limit.tier(), *cluster);
      const std::string tier = escape_text(limit.tier());
      document["tiers"][tier] = {{"bytes", used_bytes}, {"byte_limit", limit.bytes()}};
      rows.push_back(
          {"", "on tier " + tier, format_byte_count(used_bytes), format_byte_count(limit.bytes())});
    }
    documents.push_back(std::move(document));
  }
  options.is_json ? print_json({{"quotas", documents}}) : print_table(rows);
  return {};
}

/// Returns the name of a tier that a policy uses, for `name` in any letter case.
Result<std::string> resolve_tier(const ClusterView& cluster, const std::string& name) {
  std::set<std::string> tiers;
  for (const pb::Policy& policy : cluster.get_map().policies()) tiers.insert(policy.tier());
  if (tiers.contains(name)) return name;
  for (const std::string& tier : tiers) {
    if (absl::EqualsIgnoreCase(tier, name)) return tier;
  }
  return make_error(ErrorCode::kInvalidArgument, "no tier is named '{}'; the tiers are {}",
                    escape_text(name), fmt::join(tiers, ", "));
}

using LimitEditor = std::function<void(pb::QuotaLimits&)>;

/// Applies `edit` to the subject's current limits. With --tier, it gets that tier's byte limit
/// alone. Fails with kConflict if another command changes the limits meanwhile.
Status edit_quota(mount::ControlClient& client, QuotaSubject subject, const QuotaOptions& options,
                  const LimitEditor& edit) {
  const auto cluster = TRY(client.fetch_cluster());
  const auto existing = TRY(fetch_quotas(client, subject));
  pb::Quota quota = existing.empty() ? pb::Quota() : existing.front();
  quota.set_subject(subject);
  if (cluster->get_map().format_version() >= op::kQuotaPreconditionFormatVersion)
    *quota.mutable_expected_limits() = quota.limits();
  if (options.tier) {
    // A leader of an earlier release would store the limit, and not enforce it.
    TRY(op::check_tier_quota_format(*cluster));
    const std::string tier = TRY(resolve_tier(*cluster, *options.tier));
    auto& tiers = *quota.mutable_limits()->mutable_tiers();
    tiers.erase(std::remove_if(tiers.begin(), tiers.end(),
                               [&](const pb::TierLimit& limit) { return limit.tier() == tier; }),
                tiers.end());
    pb::QuotaLimits tier_limits;
    edit(tier_limits);
    if (tier_limits.has_bytes()) {
      pb::TierLimit& limit = *tiers.Add();
      limit.set_tier(tier);
      limit.set_bytes(tier_limits.bytes());
    }
  } else {
    edit(*quota.mutable_limits());
  }
  TRY(client.call(op::kSetQuota, kRootShard, quota));
  return {};
}

/// Repeats edit_quota until it has no conflict, and prints the result.
Status update_quota(const QuotaOptions& options, const LimitEditor& edit) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const QuotaSubject subject = TRY(resolve_subject(client, options.subject)).value();
  Status status;
  do {
    status = edit_quota(client, subject, options, edit);
  } while (!status && status.error().code == ErrorCode::kConflict);
  TRY(status);
  // If this fails, the next periodic refresh applies the quota.
  std::ignore = client.call(op::kRefreshQuotas, kRootShard, pb::Empty());
  return list_quotas(options);
}

}  // namespace

void add_quota_command(CLI::App& app) {
  auto options = std::make_shared<QuotaOptions>();
  auto& command =
      *app.add_subcommand("quota", "Limit the logical bytes and inodes of an owner or project");
  command.group("Files")->require_subcommand(1);
  command.footer(
      "A change takes effect before the command returns.\n"
      "Examples:\n  exnode quota set --user alice --bytes 10TB --inodes 1000000\n"
      "  exnode quota set --project genomics --tier ssd --bytes 20TB\n  exnode quota list");
  const auto add_subcommand = [&](const char* name, const char* help) -> CLI::App& {
    auto& subcommand = *command.add_subcommand(name, help);
    add_subject_options(subcommand, options->subject, subcommand.get_name() != "list");
    if (subcommand.get_name() != "list")
      subcommand.add_option("--tier", options->tier,
                            "Only the byte limit of the files with a policy on this tier");
    add_mount_option(subcommand, options->mount_path);
    add_json_flag(subcommand, options->is_json);
    return subcommand;
  };
  set_action(add_subcommand("list", "Show quotas with their usage; root sees those of all users"),
             [options] { return list_quotas(*options); });
  set_action(add_subcommand("remove", "Remove all limits, or that of one tier (root only)"),
             [options] {
               return update_quota(*options, [](pb::QuotaLimits& limits) { limits.Clear(); });
             });

  auto& set = add_subcommand("set", "Set one limit or both (root only)");
  auto& limit_options = *set.add_option_group("Limits");
  limit_options.require_option(1, 2);
  const auto* bytes = add_bytes_option(limit_options, "--bytes", options->byte_limit,
                                       parse_byte_count, "Logical bytes, such as 10TB");
  const auto* inodes =
      limit_options.add_option("--inodes", options->inode_limit, "Files, directories and symlinks")
          ->check(CLI::NonNegativeNumber)
          ->excludes(set.get_option("--tier"));
  set_action(set, [=] {
    return update_quota(*options, [&](pb::QuotaLimits& limits) {
      if (*bytes) limits.set_bytes(options->byte_limit);
      if (*inodes) limits.set_inodes(options->inode_limit);
    });
  });
}

}  // namespace exnode::cli
