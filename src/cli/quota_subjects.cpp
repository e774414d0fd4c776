#include "cli/quota_subjects.h"

#include <grp.h>
#include <pwd.h>

#include <charconv>

#include "common/text.h"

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

void add_usage(pb::Usage& total, const pb::PolicyUsage& part) {
  for (pb::PolicyUsage& sum : *total.mutable_policies()) {
    if (sum.policy() != part.policy()) continue;
    sum.set_bytes(sum.bytes() + part.bytes());
    sum.set_inodes(sum.inodes() + part.inodes());
    return;
  }
  *total.add_policies() = part;
}

}  // namespace

void add_subject_options(CLI::App& command, SubjectOptions& options, bool is_required) {
  auto& choice = *command.add_option_group("Owner");
  choice.add_option("--user", options.user, "A user name or ID");
  choice.add_option("--group", options.group, "A group name or ID");
  choice.require_option(is_required ? 1 : 0, 1);
}

Result<std::optional<QuotaSubject>> resolve_subject(const SubjectOptions& options) {
  if (options.user) {
    const passwd* record = getpwnam(options.user->c_str());
    return make_user_subject(record ? record->pw_uid : TRY(parse_id("user", *options.user)));
  }
  if (options.group) {
    const group* record = getgrnam(options.group->c_str());
    return make_group_subject(record ? record->gr_gid : TRY(parse_id("group", *options.group)));
  }
  return std::nullopt;
}

Json describe_subject(QuotaSubject subject) {
  const uint32_t id = get_subject_id(subject);
  std::string name = std::to_string(id);
  if (is_group_subject(subject)) {
    if (const group* record = getgrgid(id)) name = record->gr_name;
  } else if (const passwd* record = getpwuid(id)) {
    name = record->pw_name;
  }
  return {{"type", is_group_subject(subject) ? "group" : "user"},
          {"id", id},
          {"name", escape_text(name)}};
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
        for (const auto& part : usage.policies()) add_usage(totals[usage.subject()], part);
      }
      if (!page.has_next_start()) break;
      request.set_start(page.next_start());
    }
  }
  return totals;
}

}  // namespace exnode::cli
