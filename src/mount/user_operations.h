#pragma once

#include <algorithm>
#include <array>

#include "client/operations/cluster.h"
#include "client/operations/layout.h"
#include "client/operations/lineage.h"
#include "client/operations/namespace.h"
#include "client/operations/namespace_internal.h"
#include "client/operations/quota.h"
#include "client/operations/rules.h"
#include "client/operations/security.h"
#include "client/operations/work.h"

namespace exnode::mount {

/// The only operations that a mount forwards for its users.
inline constexpr auto kUserOperations = std::to_array<const op::Descriptor*>({
    &op::kCreatePolicy,
    &op::kSetDepotDraining,
    &op::kAddMetaNode,
    &op::kRemoveMetaNode,
    &op::kSetShardCount,
    &op::kGetInodes,
    &op::kGetAncestors,
    &op::kScanInodes,
    &op::kScanEntries,
    &op::kListTransactions,
    &op::kGetUsage,
    &op::kGetDisplacedBytes,
    &op::kListUsedPolicies,
    &op::kSetQuota,
    &op::kRefreshQuotas,
    &op::kListQuotas,
    &op::kGetLayout,
    &op::kSetPolicy,
    &op::kStartJob,
    &op::kGetJob,
    &op::kListJobs,
    &op::kUpdateJob,
    &op::kGetWorkStatus,
    &op::kGetFileWork,
    &op::kSetRules,
    &op::kGetRules,
    &op::kGetRuleStatus,
    &op::kPreviewRules,
    &op::kUnsetPolicy,
    &op::kRestrictClient,
    &op::kRevokeCertificate,
    &op::kStartKeyRotation,
    &op::kListLaggingReplicas,
    &op::kAcceptRollback,
    &op::kCountUnfinishedFiles,
});

static_assert(std::ranges::all_of(kUserOperations, [](const op::Descriptor* operation) {
  return (operation->callers & (op::kUser | op::kRootUser)) != 0;
}));

}  // namespace exnode::mount
