#include "cli/directory_usage.h"
#include "cli/mount_access.h"
#include "cli/quota_subjects.h"
#include "common/text.h"
#include "common/units.h"

namespace exnode::cli {
namespace {

struct UsageOptions {
  std::string mount_path;
  std::optional<std::string> directory;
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

Result<std::vector<pb::GetDisplacedBytesReply::Entry>> fetch_displaced_bytes(
    mount::ControlClient& client, ShardId shard, std::optional<QuotaSubject> subject) {
  std::vector<pb::GetDisplacedBytesReply::Entry> entries;
  pb::GetDisplacedBytesRequest request;
  if (subject) request.set_subject(*subject);
  while (true) {
    const auto page = TRY(client.call(op::kGetDisplacedBytes, shard, request));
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

/// Returns the tiers of each subject of `usages`.
Result<std::map<QuotaSubject, TierUsages>> fetch_tier_usages(
    mount::ControlClient& client, const ClusterView& cluster,
    const std::map<QuotaSubject, pb::Usage>& usages, std::optional<QuotaSubject> selected) {
  std::map<QuotaSubject, TierUsages> tiers;
  for (const auto& [subject, usage] : usages) tiers[subject] = group_by_policy_tier(cluster, usage);
  for (ShardId shard = 0; shard < cluster.get_shard_count(); ++shard) {
    const auto entries = TRY(fetch_displaced_bytes(client, shard, selected));
    for (const auto& entry : entries) move_displaced_bytes(entry, tiers[entry.subject()]);
  }
  return tiers;
}

/// Appends a row of `labels` and the counts to `rows`, and returns the counts.
Json add_usage_row(Row labels, const pb::PolicyUsage& sum, std::vector<Row>& rows) {
  labels.insert(labels.end(), {format_byte_count(sum.bytes()), std::to_string(sum.inodes())});
  rows.push_back(std::move(labels));
  return {{"bytes", sum.bytes()}, {"inodes", sum.inodes()}};
}

Status print_subject_usage(const UsageOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const auto selected = TRY(resolve_subject(client, options.subject));
  const auto cluster = TRY(client.fetch_cluster());
  const auto projects = TRY(fetch_projects(client, *cluster));
  const auto usages = TRY(fetch_usage(client, *cluster, selected));
  const auto tiers = TRY(fetch_tier_usages(client, *cluster, usages, selected));
  Json documents = Json::array();
  std::vector<Row> rows{{"TYPE", "NAME", "TIER", "BYTES", "INODES"}};
  for (const auto& [subject, usage] : usages) {
    Json document = describe_subject(subject, projects);
    if (document.is_null()) continue;
    const std::string type = document["type"];
    const std::string name = document["name"];
    document.update(add_usage_row({type, name, "(all)"}, sum_usage(usage), rows));
    for (const auto& [tier, tier_usage] : tiers.at(subject)) {
      document["tiers"][escape_text(tier)] =
          add_usage_row({type, name, escape_text(tier)}, tier_usage, rows);
    }
    documents.push_back(std::move(document));
  }
  options.is_json ? print_json({{"usage", documents}}) : print_table(rows);
  return {};
}

/// The root of a project has counters. Any other directory is walked.
Status print_directory_usage(const std::string& directory, bool is_json) {
  auto client = TRY(mount::ControlClient::connect(directory));
  const InodeId root = TRY(client.resolve_inode(directory));
  if (std::error_code error; !std::filesystem::is_directory(directory, error))
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not a directory; `exnode show` describes a file",
                      escape_text(directory));
  const auto cluster = TRY(client.fetch_cluster());
  const auto projects = TRY(fetch_projects(client, *cluster));
  const auto project = std::ranges::find(projects.projects(), root, &pb::Project::root);
  Json document{{"path", escape_text(directory)}, {"project", nullptr}, {"complete", true}};
  pb::Usage usage;
  TierUsages tiers;
  if (project == projects.projects().end()) {
    usage = TRY(measure_tree_usage(directory, *cluster));
    tiers = group_by_policy_tier(*cluster, usage);
  } else {
    const QuotaSubject subject = make_project_subject(project->id());
    auto usages = TRY(fetch_usage(client, *cluster, subject));
    usage = usages[subject];
    tiers = TRY(fetch_tier_usages(client, *cluster, usages, subject))[subject];
    document["project"] = project->name();
    if (is_being_assigned(projects.state(), project->id())) {
      document["complete"] = false;
      fmt::print(stderr,
                 "exnode: the scan of project {} has not ended, so the counts are provisional\n",
                 project->name());
    }
  }
  std::vector<Row> rows{{"BY", "NAME", "BYTES", "INODES"}};
  document.update(add_usage_row({"total", document["project"].is_null() ? "-" : project->name()},
                                sum_usage(usage), rows));
  for (const auto& [tier, sum] : tiers)
    document["tiers"][escape_text(tier)] = add_usage_row({"tier", escape_text(tier)}, sum, rows);
  for (const pb::PolicyUsage& sum : usage.policies()) {
    const std::string name =
        sum.policy() == 0 ? "unknown" : get_policy_name(*cluster, sum.policy());
    document["policies"][name] = add_usage_row({"policy", name}, sum, rows);
  }
  is_json ? print_json(document) : print_table(rows);
  return {};
}

Status print_usage(const UsageOptions& options) {
  if (!options.directory) return print_subject_usage(options);
  if (options.subject.user || options.subject.group || options.subject.project)
    return make_error(ErrorCode::kInvalidArgument, "DIR excludes --user, --group and --project");
  return print_directory_usage(*options.directory, options.is_json);
}

}  // namespace

void add_usage_command(CLI::App& app) {
  auto options = std::make_shared<UsageOptions>();
  auto& command = *app.add_subcommand(
      "usage", "Show logical bytes and inodes of owners, projects or a directory");
  command.group("Files")->footer(
      "Users other than root see their own usage and that of groups.\n"
      "Examples:\n  exnode usage --user alice\n  exnode usage labs/genomics");
  command.add_option("DIR", options->directory, "A directory; instant for the root of a project");
  add_subject_options(command, options->subject, false);
  add_mount_option(command, options->mount_path);
  add_json_flag(command, options->is_json);
  set_action(command, [options] { return print_usage(*options); });
}

}  // namespace exnode::cli
