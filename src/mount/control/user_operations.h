#pragma once

#include <algorithm>
#include <array>

#include "protocol/operations/backup.h"
#include "protocol/operations/change_feed.h"
#include "protocol/operations/cluster.h"
#include "protocol/operations/copies.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/lineage.h"
#include "protocol/operations/load.h"
#include "protocol/operations/maintenance.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/namespace_internal.h"
#include "protocol/operations/project.h"
#include "protocol/operations/quota.h"
#include "protocol/operations/rule_report.h"
#include "protocol/operations/rules.h"
#include "protocol/operations/security.h"
#include "protocol/operations/snapshots.h"
#include "protocol/operations/trash.h"
#include "protocol/operations/work.h"

namespace exnode::mount {

/// The only operations that a mount forwards for its users.
inline constexpr auto kUserOperations = std::to_array<const op::Descriptor*>({
    &op::kCreatePolicy,
    &op::kSetDepotDraining,
    &op::kRemoveDepot,
    &op::kStartMaintenance,
    &op::kStopMaintenance,
    &op::kAssessOutage,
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
    &op::kCreateProject,
    &op::kDeleteProject,
    &op::kListProjects,
    &op::kGetProjectState,
    &op::kGetLoad,
    &op::kListMounts,
    &op::kSetUserLimit,
    &op::kListUserLimits,
    &op::kListLocks,
    &op::kReadChangeFeed,
    &op::kSetChangeRetention,
    &op::kGetChangeRetention,
    &op::kGetRuleInput,
    &op::kGetRuleBacklog,
    &op::kGetLayout,
    &op::kEvict,
    &op::kPurgeTrash,
    &op::kCreateSnapshot,
    &op::kDeleteSnapshot,
    &op::kSetSnapshotSchedule,
    &op::kListSnapshots,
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
    &op::kListFaultyClients,
    &op::kAcceptRollback,
    &op::kGetBackupStatus,
    &op::kDetachArchiver,
    &op::kCountUnfinishedFiles,
});

static_assert(std::ranges::all_of(kUserOperations, [](const op::Descriptor* operation) {
  return (operation->callers & (op::kUser | op::kRootUser)) != 0;
}));

}  // namespace exnode::mount
