#include "meta/layout/staging_limit.h"

#include "exnode/placement.h"
#include "meta/work/queues/space_budget.h"
#include "meta/work/queues/task_queue.h"

namespace exnode::meta {
namespace {

/// Bounds a writer's wait if nothing codes the bytes, as without a migrator.
constexpr Duration kMaxCodingWait = 10s;

}  // namespace

Status StagingLimit::check_backlog(const pb::Policy& policy) {
  if (list_tiers(policy, /*is_staged=*/true).size() == 1) return {};
  const auto cluster = context_.get_cluster();
  const uint64_t backlog_bytes =
      find_queue(*context_.get_snapshot(), make_queue_id(QueueKind::kStaged, policy.id()))
          .value_or(pb::WorkQueue())
          .task_bytes();
  const uint64_t limit = get_staging_limit(policy, *cluster);
  TimePoint& deadline = coding_deadlines_[policy.id()];
  if (backlog_bytes <= limit) {
    deadline = context_.get_time() + kMaxCodingWait;
    return {};
  }
  // Without space for migration, placement stages on the policy's own tier.
  if (context_.get_time() >= deadline || lacks_coding_space(policy, *cluster) ||
      !check_placeable(policy, *cluster, SpaceClass::kMigration)) {
    return {};
  }
  return make_error(ErrorCode::kBusy,
                    "{} staged bytes of policy '{}' await coding, and the shard's limit is {}",
                    backlog_bytes, policy.name(), limit);
}

}  // namespace exnode::meta
