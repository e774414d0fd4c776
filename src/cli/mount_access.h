#pragma once

#include <string>

#include "mount/control/control_client.h"

namespace exnode::cli {

/// Finds a policy by name in any letter case. The error lists the policies that exist.
Result<pb::Policy> resolve_policy(const ClusterView& cluster, const std::string& name);

std::string get_policy_name(const ClusterView& cluster, PolicyId id);

}  // namespace exnode::cli
