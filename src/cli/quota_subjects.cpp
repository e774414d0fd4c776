#include "cli/quota_subjects.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <grp.h>
#include <pwd.h>

#include <charconv>

#include "cli/mount_access.h"
#include "common/text.h"
#include "protocol/operations/snapshots.h"

namespace exnode::cli {
namespace {

Result<uint32_t> parse_id(std::string_view type, const std::string& text) {
  uint32_t id = 0;
  const char* end = text.data() + text.size();
  if (const auto result = std::from_chars(text.data(), end, id);
      result.ec != std::errc() || result.ptr != end) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is neither a {} name nor a numeric ID",
                      escape_text(text), type);
  }
  return id;
}

}  // namespace

void add_subject_options(CLI::App& command, SubjectOptions& options, bool is_required) {
  auto& choice = *command.add_option_group("Owner");
  choice.add_option("--user", options.user, "A user name or ID");
  choice.add_option("--group", options.group, "A group name or ID");
  choice.add_option("--project", options.project, "A project's name");
  choice.require_option(is_required ? 1 : 0, 1);
}

Result<uint32_t> resolve_user(const std::string& text) {
  const passwd* record = getpwnam(text.c_str());
  return record ? record->pw_uid : parse_id("user", text);
}

Result<uint32_t> resolve_group(const std::string& text) {
  const group* record = getgrnam(text.c_str());
  return record ? record->gr_gid : parse_id("group", text);
}

std::string get_user_name(uint32_t uid) {
  const passwd* record = getpwuid(uid);
  return record ? escape_text(record->pw_name) : std::to_string(uid);
}

Result<pb::Project> find_project(mount::ControlClient& client, const std::string& name) {
  const auto table = TRY(fetch_projects(client, *TRY(client.fetch_cluster())));
  for (const pb::Project& project : table.projects()) {
    if (absl::EqualsIgnoreCase(project.name(), absl::StripAsciiWhitespace(name))) return project;
  }
  return make_error(ErrorCode::kNotFound,
                    "no project is named '{}'; `exnode project list` shows the names",
                    escape_text(name));
}

Result<pb::ListProjectsReply> fetch_projects(mount::ControlClient& client,
                                             const ClusterView& cluster) {
  if (cluster.get_map().format_version() < op::kProjectFormatVersion)
    return pb::ListProjectsReply();
  auto reply = client.call(op::kListProjects, kRootShard, pb::Empty());
  if (reply || !is_unknown_to_mount(reply.error())) return reply;
  fmt::print(stderr, "Projects are omitted, because this mount's release does not know them.\n");
  return pb::ListProjectsReply();
}

Result<std::optional<QuotaSubject>> resolve_subject(mount::ControlClient& client,
                                                    const SubjectOptions& options) {
  if (options.user) return make_user_subject(TRY(resolve_user(*options.user)));
  if (options.project)
    return make_project_subject(TRY(find_project(client, *options.project)).id());
  if (options.group) return make_group_subject(TRY(resolve_group(*options.group)));
  return std::nullopt;
}

Json describe_subject(QuotaSubject subject, const pb::ListProjectsReply& projects) {
  const uint32_t id = get_subject_id(subject);
  std::string name;
  if (get_subject_type(subject) == SubjectType::kProject) {
    const auto project = std::ranges::lower_bound(projects.projects(), id, {}, &pb::Project::id);
    if (project == projects.projects().end() || project->id() != id) return nullptr;
    name = project->name();
  } else if (id == op::kSnapshotOwner) {
    name = "(snapshots)";
  } else if (get_subject_type(subject) == SubjectType::kGroup) {
    const group* record = getgrgid(id);
    name = record ? escape_text(record->gr_name) : std::to_string(id);
  } else {
    name = get_user_name(id);
  }
  return {{"type", get_subject_type_name(subject)}, {"id", id}, {"name", name}};
}

Result<std::map<QuotaSubject, pb::Usage>> fetch_usage(mount::ControlClient& client,
                                                      const ClusterView& cluster,
                                                      std::optional<QuotaSubject> subject) {
  std::map<QuotaSubject, pb::Usage> totals;
  for (ShardId shard = 0; shard < cluster.get_shard_count(); ++shard) {
    pb::GetUsageRequest request;
    if (subject) request.add_subjects(*subject);
    while (true) {
      const auto page = TRY(client.call(op::kGetUsage, shard, request));
      for (const pb::Usage& usage : page.usages()) {
        if (!usage.policies().empty()) add_shard_usage(totals[usage.subject()], usage);
      }
      if (!page.has_next_start()) break;
      request.set_start(page.next_start());
    }
  }
  return totals;
}

}  // namespace exnode::cli
