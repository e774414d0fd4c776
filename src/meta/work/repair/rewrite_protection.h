#pragma once

#include "exnode/cluster_view.h"
#include "proto/exnode.pb.h"

namespace exnode::meta {

/// Returns whether `policy` tolerates fewer failures than `segment`. After a cancelled job, a file
/// can have such a policy, and its bytes must keep their protection.
inline bool lowers_protection(const ClusterView& cluster, PolicyId policy,
                              const pb::Segment& segment) {
  const pb::Policy* target = cluster.find_policy(policy);
  return target != nullptr && target->parity_count() < segment.parity_count();
}

}  // namespace exnode::meta
