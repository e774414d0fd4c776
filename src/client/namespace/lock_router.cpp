#include "client/namespace/lock_router.h"

#include "client/operations/namespace.h"

namespace exnode::client {
namespace {

/// Outlasts a failover, during which a live holder cannot return its delegation.
constexpr Duration kRecallTimeout = 5s;
constexpr size_t kMaxOverdueCount = 4096;

}  // namespace

Result<pb::LockReply> LockRouter::set_lock(const pb::LockRequest& request,
                                           const CallOptions& options) {
  return call_shard(op::kSetLock, request, options);
}

Result<pb::LockReply> LockRouter::test_lock(const pb::LockRequest& request,
                                            const CallOptions& options) {
  return call_shard(op::kTestLock, request, options);
}

Status LockRouter::wait_for_lock(pb::LockRequest request, const CallOptions& options) {
  request.mutable_lock()->set_is_delegation(get_overdue_delegation(request.inode()) != 0);
  TRY(meta_.call(op::kWaitForLock, get_shard(request.inode()), request, options));
  return {};
}

Result<pb::LockReply> LockRouter::call_shard(
    const op::Operation<pb::LockRequest, pb::LockReply>& operation, const pb::LockRequest& request,
    const CallOptions& options) {
  const uint64_t overdue_delegation = get_overdue_delegation(request.inode());
  std::optional<TimePoint> deadline;
  while (true) {
    pb::LockReply reply = TRY(meta_.call(operation, get_shard(request.inode()), request, options));
    const uint64_t delegation = reply.conflict().is_delegation() ? reply.conflict().owner() : 0;
    if (delegation == 0 || delegation == overdue_delegation ||
        (deadline && Clock::now() >= *deadline)) {
      if (delegation != overdue_delegation) set_overdue_delegation(request.inode(), delegation);
      return reply;
    }
    if (!deadline) deadline = Clock::now() + kRecallTimeout;
    TRY(recall_delegation(request, options));
  }
}

uint64_t LockRouter::get_overdue_delegation(InodeId inode) {
  const Lock lock(mutex_);
  const auto entry = overdue_delegations_.find(inode);
  return entry == overdue_delegations_.end() ? 0 : entry->second;
}

void LockRouter::set_overdue_delegation(InodeId inode, uint64_t delegation) {
  const Lock lock(mutex_);
  if (overdue_delegations_.size() >= kMaxOverdueCount) overdue_delegations_.clear();
  overdue_delegations_[inode] = delegation;
}

Status LockRouter::recall_delegation(pb::LockRequest request, const CallOptions& options) {
  const ShardId shard = get_shard(request.inode());
  pb::LockDelegation recall;
  recall.set_inode(request.inode());
  TRY(meta_.call(op::kRecallLocks, shard, recall, options));
  request.mutable_lock()->set_is_delegation(true);
  TRY(meta_.call(op::kWaitForLock, shard, request, options));
  return {};
}

}  // namespace exnode::client
