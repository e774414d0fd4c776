#include "meta/layout/staging_limit.h"

#include "exnode/placement.h"
#include "exnode/space.h"
#include "meta/work/space_budget.h"
#include "meta/work/task_queue.h"

namespace exnode::meta {
namespace {

/// Bounds a writer's wait if nothing codes the bytes, as without a migrator.
constexpr Duration kMaxCodingWait = 10s;
/// A mount asks for more segments while it still holds about as many unwritten ones.
constexpr uint64_t kPrefetchFactor = 2;

}  // namespace

Result<bool> StagingLimit::admit_segments(const pb::Policy& policy, uint32_t segment_count) {
  if (list_tiers(policy, /*is_staged=*/true).size() == 1) return false;
  const auto cluster = context_.get_cluster();
  const uint64_t backlog_bytes =
      find_queue(*context_.get_snapshot(), make_queue_id(QueueKind::kStaged, policy.id()))
          .value_or(pb::WorkQueue())
          .task_bytes();
  const uint64_t added_bytes = kPrefetchFactor * segment_count *
                               get_max_segment_length(policy, *cluster, /*is_staged=*/true);
  const uint64_t limit = get_migration_limit(policy, *cluster);
  TimePoint& deadline = coding_deadlines_[policy.id()];
  if (backlog_bytes + added_bytes <= limit) {
    deadline = context_.get_time() + kMaxCodingWait;
    return true;
  }
  if (backlog_bytes > 0 && context_.get_time() < deadline &&
      check_placeable(policy, *cluster, SpaceClass::kMigration)) {
    return make_error(ErrorCode::kBusy,
                      "{} staged bytes of policy '{}' await coding, and the shard's limit is {}",
                      backlog_bytes, policy.name(), limit);
  }
  deadline = {};
  return false;
}

}  // namespace exnode::meta
