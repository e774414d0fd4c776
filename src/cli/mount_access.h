#pragma once

#include <string>

#include "mount/control/control_client.h"

namespace exnode::cli {

/// Finds a policy by name in any letter case. The error lists the policies that exist.
Result<pb::Policy> resolve_policy(const ClusterView& cluster, const std::string& name);

std::string get_policy_name(const ClusterView& cluster, PolicyId id);

/// Returns whether `error` is the refusal of an operation that is newer than the mount's release.
inline bool is_unknown_to_mount(const Error& error) {
  return error.code == ErrorCode::kPermissionDenied && error.message.starts_with("operation ") &&
         error.message.ends_with(" is not available to users");
}

}  // namespace exnode::cli
