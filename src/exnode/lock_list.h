#pragma once

// The semantics of fcntl and flock locks.

#include <limits>
#include <vector>

#include "common/error.h"
#include "common/ids.h"
#include "proto/namespace.pb.h"

namespace exnode {

inline constexpr uint64_t kMaxLockOffset = std::numeric_limits<int64_t>::max();

/// The locks on one file, ordered by their start.
using LockList = std::vector<pb::FileLock>;

/// Returns `lock` as a request of `session`, or EINVAL. The other functions take such requests.
Result<pb::FileLock> normalize_lock(pb::FileLock lock, SessionId session);

bool is_conflicting(const pb::FileLock& lock, const pb::FileLock& request);
/// Returns the first lock that conflicts with `request`, or null.
const pb::FileLock* find_conflict(const LockList& locks, const pb::FileLock& request);
pb::LockReply report_conflict(const LockList& locks, const pb::FileLock& request);

/// Fails with ENOLCK if a file may not have `lock_count` locks.
Status check_lock_count(size_t lock_count);

/// Applies `request` to `locks`, as SetLock does.
Result<pb::LockReply> request_lock(LockList& locks, pb::FileLock request);

}  // namespace exnode
