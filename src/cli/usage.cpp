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

/// Inodes count toward the tier of their policy, and bytes toward the tier that stores them.
using TierUsages = std::map<std::string, pb::PolicyUsage>;

TierUsages group_by_policy_tier(const ClusterView& cluster, const pb::Usage& usage) {
  TierUsages tiers;
  for (const pb::PolicyUsage& part : usage.policies()) {
    const pb::Policy* policy = cluster.find_policy(part.policy());
    pb::PolicyUsage& sum = tiers[policy ? policy->tier() : "unknown"];
    sum.set_bytes(sum.bytes() + part.bytes());
    sum.set_inodes(sum.inodes() + part.inodes());
  }
  return tiers;
}

/// Returns no entries for a shard, or through a mount, that runs a version without the query.
Result<std::vector<pb::GetDisplacedBytesReply::Entry>> fetch_displaced_bytes(
    mount::ControlClient& client, ShardId shard, std::optional<QuotaSubject> subject) {
  std::vector<pb::GetDisplacedBytesReply::Entry> entries;
  pb::GetDisplacedBytesRequest request;
  if (subject) request.set_subject(*subject);
  while (true) {
    auto reply = client.call(op::kGetDisplacedBytes, shard, request);
    if (!reply && (reply.error().code == ErrorCode::kUnsupportedVersion ||
                   reply.error().code == ErrorCode::kPermissionDenied)) {
      fmt::print(stderr,
                 "until the upgrade is complete, the bytes of shard {} count toward the tier of "
                 "their policy: {}\n",
                 shard, reply.error());
      return entries;
    }
    const auto page = TRY(std::move(reply));
    entries.insert(entries.end(), page.entries().begin(), page.entries().end());
    if (!page.has_next_inode()) return entries;
    request.set_start_inode(page.next_inode());
    request.set_start_offset(page.next_offset());
  }
}

void move_displaced_bytes(const pb::GetDisplacedBytesReply::Entry& entry, TierUsages& tiers) {
  pb::PolicyUsage& source = tiers[entry.policy_tier()];
  pb::PolicyUsage& target = tiers[entry.actual_tier()];
  // The entry may include bytes that were written after the counters were read.
  const uint64_t byte_count = std::min(entry.bytes(), source.bytes());
  source.set_bytes(source.bytes() - byte_count);
  target.set_bytes(target.bytes() + byte_count);
}

Status print_usage(const UsageOptions& options) {
  const auto selected = TRY(resolve_subject(options.subject));
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const auto cluster = TRY(client.fetch_cluster());
  const auto usages = TRY(fetch_usage(client, *cluster, selected));
  std::map<QuotaSubject, TierUsages> tiers;
  for (const auto& [subject, usage] : usages)
    tiers[subject] = group_by_policy_tier(*cluster, usage);
  for (ShardId shard = 0; shard < cluster->get_shard_count(); ++shard) {
    const auto entries = TRY(fetch_displaced_bytes(client, shard, selected));
    for (const auto& entry : entries) move_displaced_bytes(entry, tiers[entry.subject()]);
  }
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
    for (const auto& [tier, tier_usage] : tiers.at(subject)) {
      document["tiers"][escape_text(tier)] = add_row(escape_text(tier), tier_usage);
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
