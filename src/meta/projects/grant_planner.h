#pragma once

#include <map>
#include <optional>
#include <vector>

#include "meta/namespace/quota_grants.h"
#include "proto/quota_grants.pb.h"

namespace exnode::meta {

struct GrantPlan {
  pb::GrantLedger ledger;  ///< With the input's version.
  bool has_changed_grants = false;
  std::vector<pb::GrantDemand> met_demands;
  /// Those that fit once other shards have confirmed their lower grants.
  std::vector<pb::GrantDemand> deferred_demands;
  /// Some shard's shard limit admits more than the quota does, or is of another quota version.
  bool has_stale_shard_limits = false;
};

/// Meets `demands`, in order, so that the bounds of all shards add up to at most `limits`. If one
/// needs it, lowers the grants to the shards' usage, or to their `protected_amounts`.
/// `usages` has an element for each shard, which is empty if the shard has not answered.
GrantPlan plan_grants(const pb::QuotaLimits& limits, const ClusterView& cluster,
                      pb::GrantLedger ledger, const std::vector<std::optional<pb::Usage>>& usages,
                      const std::vector<pb::GrantDemand>& demands,
                      const std::map<ShardId, ResourceAmountList>& protected_amounts);

}  // namespace exnode::meta
