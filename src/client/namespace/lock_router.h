#pragma once

#include <map>
#include <mutex>

#include "client/meta/meta_client.h"
#include "exnode/lock_list.h"

namespace exnode::client {

/// Executes lock requests on the file's shard. During a rolling upgrade, a mount of an earlier
/// release may hold a delegation of the file's locks, which must be recalled first. Thread-safe and
/// blocking. `options.required_session` must be set.
class LockRouter {
 public:
  explicit LockRouter(MetaClient& meta) : meta_(meta) {}

  // These recall a delegation, and report it as the conflict if it does not end. Only the first
  // requests wait for that.
  Result<pb::LockReply> set_lock(const pb::LockRequest& request, const CallOptions& options);
  Result<pb::LockReply> test_lock(const pb::LockRequest& request, const CallOptions& options);
  /// Returns once the lock might be free. Only the shard keeps waiters, and detects deadlocks.
  Status wait_for_lock(pb::LockRequest request, const CallOptions& options);

 private:
  using Lock = std::lock_guard<std::mutex>;

  Result<pb::LockReply> call_shard(const op::Operation<pb::LockRequest, pb::LockReply>& operation,
                                   const pb::LockRequest& request, const CallOptions& options);
  Status recall_delegation(pb::LockRequest request, const CallOptions& options);
  /// Returns the delegation on `inode` whose recall timed out, or 0.
  uint64_t get_overdue_delegation(InodeId inode);
  void set_overdue_delegation(InodeId inode, uint64_t delegation);

  MetaClient& meta_;
  std::mutex mutex_;
  std::map<InodeId, uint64_t> overdue_delegations_;
};

}  // namespace exnode::client
