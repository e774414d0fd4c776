#pragma once

#include <map>

#include "cli/command.h"
#include "cli/output.h"
#include "client/operations/quota.h"
#include "mount/control_client.h"

namespace exnode::cli {

/// At most one is set, to a name or a number.
struct SubjectOptions {
  std::optional<std::string> user;
  std::optional<std::string> group;
};

/// Adds --user and --group, which exclude each other.
void add_subject_options(CLI::App& command, SubjectOptions& options, bool is_required);

/// Returns nothing if neither option is set.
Result<std::optional<QuotaSubject>> resolve_subject(const SubjectOptions& options);

/// Returns the fields "type", "id" and "name". The name is the number if this host knows no other.
Json describe_subject(QuotaSubject subject);

/// Returns the usage of `subject`, or of every subject that the caller may see, over all shards.
/// Each policy occurs once in a pb::Usage.
Result<std::map<QuotaSubject, pb::Usage>> fetch_usage(mount::ControlClient& client,
                                                      const ClusterView& cluster,
                                                      std::optional<QuotaSubject> subject);

}  // namespace exnode::cli
