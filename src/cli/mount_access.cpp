#include "cli/mount_access.h"

#include <fmt/ranges.h>

#include "common/text.h"

namespace exnode::cli {

Result<pb::Policy> resolve_policy(const ClusterView& cluster, const std::string& name) {
  if (const pb::Policy* policy = cluster.find_policy(name)) return *policy;
  std::vector<std::string> names;
  for (const pb::Policy& policy : cluster.get_map().policies()) names.push_back(policy.name());
  return make_error(ErrorCode::kNotFound, "no policy is named '{}'; the policies are {}",
                    escape_text(name), fmt::join(names, ", "));
}

std::string get_policy_name(const ClusterView& cluster, PolicyId id) {
  const pb::Policy* policy = cluster.find_policy(id);
  return policy != nullptr ? policy->name() : fmt::format("#{}", id);
}

}  // namespace exnode::cli
