#pragma once

#include <map>

#include "cli/command.h"
#include "cli/output.h"
#include "mount/control/control_client.h"
#include "protocol/operations/project.h"
#include "protocol/operations/quota.h"

namespace exnode::cli {

/// At most one is set, to a name or a number.
struct SubjectOptions {
  std::optional<std::string> user;
  std::optional<std::string> group;
  std::optional<std::string> project;
};

/// Adds --user, --group and --project, which exclude each other.
void add_subject_options(CLI::App& command, SubjectOptions& options, bool is_required);

/// Returns the ID of the user with the name or the number `text`.
Result<uint32_t> resolve_user(const std::string& text);
Result<uint32_t> resolve_group(const std::string& text);
/// Returns the number if this host knows no name.
std::string get_user_name(uint32_t uid);

/// Ignores letter case.
Result<pb::Project> find_project(mount::ControlClient& client, const std::string& name);

/// Returns nothing if no option is set.
Result<std::optional<QuotaSubject>> resolve_subject(mount::ControlClient& client,
                                                    const SubjectOptions& options);

/// Returns no projects for a cluster that is too old to have any.
Result<pb::ListProjectsReply> fetch_projects(mount::ControlClient& client,
                                             const ClusterView& cluster);

/// Returns the fields "type", "id" and "name", or null for a project that is not in `projects`.
Json describe_subject(QuotaSubject subject, const pb::ListProjectsReply& projects);

/// Returns the usage of `subject`, or of every subject that the caller may see, over all shards.
/// Each policy occurs once in a pb::Usage.
Result<std::map<QuotaSubject, pb::Usage>> fetch_usage(mount::ControlClient& client,
                                                      const ClusterView& cluster,
                                                      std::optional<QuotaSubject> subject);

}  // namespace exnode::cli
