#include "exnode/lock_list.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>

namespace exnode {
namespace {

constexpr size_t kMaxLocksPerFile = 8192;

bool have_same_owner(const pb::FileLock& left, const pb::FileLock& right) {
  return left.session() == right.session() && left.owner() == right.owner() &&
         left.is_flock() == right.is_flock() && left.is_delegation() == right.is_delegation();
}

/// Gives the owner's range the type of `request`: merges with the owner's locks of that type that
/// overlap or adjoin it, and trims or splits the others.
LockList apply_lock(const LockList& locks, const pb::FileLock& request) {
  LockList result;
  pb::FileLock merged = request;
  for (const pb::FileLock& lock : locks) {
    if (!have_same_owner(lock, request) || lock.start() > request.end() + 1 ||
        request.start() > lock.end() + 1) {
      result.push_back(lock);
    } else if (lock.type() == request.type()) {
      merged.set_start(std::min(merged.start(), lock.start()));
      merged.set_end(std::max(merged.end(), lock.end()));
    } else {
      if (lock.start() < request.start()) result.emplace_back(lock).set_end(request.start() - 1);
      if (lock.end() > request.end()) result.emplace_back(lock).set_start(request.end() + 1);
    }
  }
  if (request.type() != F_UNLCK) result.push_back(std::move(merged));
  std::ranges::stable_sort(result, {}, &pb::FileLock::start);
  return result;
}

}  // namespace

Result<pb::FileLock> normalize_lock(pb::FileLock lock, SessionId session) {
  lock.set_session(session);
  lock.clear_is_delegation();
  if (lock.is_flock()) lock.set_start(0);
  lock.set_end(lock.is_flock() ? kMaxLockOffset : std::min(lock.end(), kMaxLockOffset));
  if ((lock.type() != F_RDLCK && lock.type() != F_WRLCK && lock.type() != F_UNLCK) ||
      lock.start() > lock.end()) {
    return make_posix_error(EINVAL, fmt::format("invalid lock of type {} on bytes {} to {}",
                                                lock.type(), lock.start(), lock.end()));
  }
  return lock;
}

bool is_conflicting(const pb::FileLock& lock, const pb::FileLock& request) {
  if (lock.is_delegation()) return lock.session() != request.session();
  return lock.is_flock() == request.is_flock() && !have_same_owner(lock, request) &&
         lock.start() <= request.end() && request.start() <= lock.end() &&
         (lock.type() == F_WRLCK || request.type() == F_WRLCK);
}

const pb::FileLock* find_conflict(const LockList& locks, const pb::FileLock& request) {
  if (request.type() == F_UNLCK) return nullptr;
  for (const pb::FileLock& lock : locks) {
    if (is_conflicting(lock, request)) return &lock;
  }
  return nullptr;
}

pb::LockReply report_conflict(const LockList& locks, const pb::FileLock& request) {
  pb::LockReply reply;
  if (const pb::FileLock* conflict = find_conflict(locks, request)) {
    *reply.mutable_conflict() = *conflict;
  }
  return reply;
}

Status check_lock_count(size_t lock_count) {
  if (lock_count <= kMaxLocksPerFile) return {};
  return make_posix_error(ENOLCK, fmt::format("a file holds at most {} locks", kMaxLocksPerFile));
}

Result<pb::LockReply> request_lock(LockList& locks, pb::FileLock request) {
  pb::LockReply reply = report_conflict(locks, request);
  if (reply.has_conflict()) {
    if (!request.is_flock()) return reply;
    request.set_type(F_UNLCK);  // As in Linux; otherwise two upgrading readers would deadlock.
  }
  LockList changed_locks = apply_lock(locks, request);
  if (changed_locks.size() > locks.size()) TRY(check_lock_count(changed_locks.size()));
  locks = std::move(changed_locks);
  return reply;
}

}  // namespace exnode
