#include "meta/namespace/file_locks.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <limits>
#include <map>
#include <span>

#include "client/operations/namespace.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/keys.h"
#include "proto/namespace_store.pb.h"

namespace exnode::meta {
namespace {

constexpr size_t kMaxLocksPerFile = 8192;
constexpr size_t kMaxWaiterCount = 65536;
/// Bounds the owners that one search for a deadlock visits.
constexpr size_t kMaxSearchedOwners = 64;
constexpr Duration kMaxWait = 800ms;
constexpr uint64_t kMaxOffset = std::numeric_limits<int64_t>::max();

using LockList = std::vector<pb::FileLock>;

/// The event of a change that may have freed a range of `inode`.
struct LocksChanged {
  InodeId inode;
};

Key make_lock_key(InodeId inode) { return make_key(NamespaceTable::kFileLocks, inode); }

/// Omits the locks of closed sessions, so closing a session costs nothing for each lock it held.
LockList load_locks(const Reader& store, InodeId inode) {
  auto table = store.load<pb::FileLockTable>(make_lock_key(inode));
  LockList locks;
  if (!table) return locks;
  absl::flat_hash_map<SessionId, bool> is_open;
  for (pb::FileLock& lock : *table->mutable_locks()) {
    const auto [session, is_new] = is_open.try_emplace(lock.session());
    if (is_new) session->second = is_session_open(store, lock.session());
    if (session->second) locks.push_back(std::move(lock));
  }
  return locks;
}

Result<pb::FileLock> normalize_lock(pb::FileLock lock, const Caller& caller) {
  lock.set_session(caller.session);
  if (lock.is_flock()) lock.set_start(0);
  lock.set_end(lock.is_flock() ? kMaxOffset : std::min(lock.end(), kMaxOffset));
  if ((lock.type() != F_RDLCK && lock.type() != F_WRLCK && lock.type() != F_UNLCK) ||
      lock.start() > lock.end()) {
    return make_posix_error(EINVAL, fmt::format("invalid lock of type {} on bytes {} to {}",
                                                lock.type(), lock.start(), lock.end()));
  }
  return lock;
}

bool have_same_owner(const pb::FileLock& left, const pb::FileLock& right) {
  return left.session() == right.session() && left.owner() == right.owner() &&
         left.is_flock() == right.is_flock();
}

bool is_conflicting(const pb::FileLock& lock, const pb::FileLock& request) {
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

Result<pb::LockReply> set_lock(CommandContext& context, const pb::LockRequest& request) {
  pb::FileLock lock = TRY(normalize_lock(request.lock(), context.caller));
  TRY(load_inode(context.store, request.inode()));
  const LockList old_locks = load_locks(context.store, request.inode());
  pb::LockReply reply;
  if (const pb::FileLock* conflict = find_conflict(old_locks, lock)) {
    *reply.mutable_conflict() = *conflict;
    const auto is_own = [&](const pb::FileLock& held) { return have_same_owner(held, lock); };
    if (!lock.is_flock() || std::ranges::none_of(old_locks, is_own)) return reply;
    lock.set_type(F_UNLCK);  // As in Linux; otherwise two upgrading readers would deadlock.
  }
  LockList locks = apply_lock(old_locks, lock);
  if (locks.size() > kMaxLocksPerFile) {
    return make_posix_error(ENOLCK, fmt::format("a file holds at most {} locks", kMaxLocksPerFile));
  }
  if (locks.empty()) {
    erase_file_locks(context.store, request.inode());
  } else {
    pb::FileLockTable table;
    for (pb::FileLock& held : locks) *table.add_locks() = std::move(held);
    context.store.store(make_lock_key(request.inode()), table);
  }
  if (lock.type() != F_WRLCK) context.events.emplace_back(LocksChanged{request.inode()});
  return reply;
}

Result<pb::LockReply> test_lock(QueryContext& context, const pb::LockRequest& request) {
  const pb::FileLock lock = TRY(normalize_lock(request.lock(), context.caller));
  const LockList locks = load_locks(context.store, request.inode());
  pb::LockReply reply;
  if (const pb::FileLock* conflict = find_conflict(locks, lock)) {
    *reply.mutable_conflict() = *conflict;
  }
  return reply;
}

/// Answers a WaitForLock call once its lock has no conflict, or after kMaxWait. The timeout also
/// covers a holder whose session closed. A wait that closes a cycle of fcntl locks on this shard
/// fails with EDEADLK.
class LockWaitService : public LeaderService {
 public:
  explicit LockWaitService(LeaderContext& context) : context_(context) {}

  void wait_for_lock(const Caller& caller, pb::LockRequest request,
                     ReplyCallback<pb::Empty> callback) {
    auto lock = normalize_lock(request.lock(), caller);
    if (!lock) return callback(std::unexpected(lock.error()));
    if (!find_conflict(load_locks(*context_.get_snapshot(), request.inode()), *lock)) {
      return callback(pb::Empty());
    }
    if (waiters_.size() >= kMaxWaiterCount) {
      return callback(make_error(ErrorCode::kBusy, "{} lock waits are pending", waiters_.size()));
    }
    const auto waiter =
        waiters_.emplace(request.inode(), Waiter{std::move(*lock), context_.get_time() + kMaxWait,
                                                 std::move(callback), ++last_sequence_});
    if (waiter->second.lock.is_flock()) return;
    waiters_by_owner_.emplace(get_waiter_key(waiter), waiter);
    resolve_deadlock(waiter);
  }

  void tick() override {
    const TimePoint now = context_.get_time();
    for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
      waiter = waiter->second.deadline <= now ? wake_waiter(waiter) : std::next(waiter);
    }
  }

  void handle_event(const std::any& event) override {
    const InodeId inode = std::any_cast<LocksChanged>(event).inode;
    if (!waiters_.contains(inode)) return;
    const LockList locks = load_locks(*context_.get_snapshot(), inode);
    auto waiter = waiters_.lower_bound(inode);
    while (waiter != waiters_.end() && waiter->first == inode) {
      waiter = find_conflict(locks, waiter->second.lock) ? std::next(waiter) : wake_waiter(waiter);
    }
  }

 private:
  struct Waiter {
    pb::FileLock lock;
    TimePoint deadline;
    ReplyCallback<pb::Empty> callback;
    uint64_t sequence = 0;
    bool has_closed_cycle = false;
  };
  using WaiterMap = std::multimap<InodeId, Waiter>;
  using WaiterPath = std::vector<WaiterMap::iterator>;
  using Owner = std::pair<SessionId, uint64_t>;
  using WaiterKey = std::pair<Owner, uint64_t>;  ///< With the waiter's sequence.

  static Owner get_owner(const pb::FileLock& lock) { return {lock.session(), lock.owner()}; }
  static WaiterKey get_waiter_key(WaiterMap::iterator waiter) {
    return {get_owner(waiter->second.lock), waiter->second.sequence};
  }

  WaiterMap::iterator wake_waiter(WaiterMap::iterator waiter,
                                  Result<pb::Empty> reply = pb::Empty()) {
    waiters_by_owner_.erase(get_waiter_key(waiter));
    waiter->second.callback(std::move(reply));
    return waiters_.erase(waiter);
  }

  /// An interrupted wait stays listed until its deadline, so a cycle is at first only suspected.
  /// Its other waiters are woken; if they all return, the one that closed the cycle fails.
  void resolve_deadlock(WaiterMap::iterator newest) {
    WaiterPath cycle{newest};
    absl::flat_hash_set<Owner> visited_owners;
    if (!extend_to_cycle(*context_.get_snapshot(), cycle, visited_owners)) return;
    const auto oldest =
        std::ranges::min(cycle, {}, [](auto waiter) { return waiter->second.sequence; });
    if (oldest->second.has_closed_cycle) {
      wake_waiter(oldest, make_posix_error(EDEADLK));
      return;
    }
    newest->second.has_closed_cycle = true;
    for (const auto waiter : std::span(cycle).subspan(1)) wake_waiter(waiter);
  }

  /// Extends `path`, in which each waiter is blocked by the next one's owner, until its last waiter
  /// is blocked by its first one's owner. Leaves it unchanged if that is impossible.
  bool extend_to_cycle(const Reader& store, WaiterPath& path,
                       absl::flat_hash_set<Owner>& visited_owners) const {
    const auto& [inode, waiter] = *path.back();
    for (const pb::FileLock& lock : load_locks(store, inode)) {
      if (!is_conflicting(lock, waiter.lock)) continue;
      const Owner holder = get_owner(lock);
      if (holder == get_owner(path.front()->second.lock)) return true;
      // The newest wait stands for an owner whose threads wait for several locks.
      auto next = waiters_by_owner_.upper_bound({holder, UINT64_MAX});
      if (next == waiters_by_owner_.begin() || (--next)->first.first != holder) continue;
      if (visited_owners.size() == kMaxSearchedOwners) return false;
      if (!visited_owners.insert(holder).second) continue;
      path.push_back(next->second);
      if (extend_to_cycle(store, path, visited_owners)) return true;
      path.pop_back();
    }
    return false;
  }

  LeaderContext& context_;
  WaiterMap waiters_;
  std::map<WaiterKey, WaiterMap::iterator> waiters_by_owner_;  ///< Without flock waiters.
  uint64_t last_sequence_ = 0;
};

}  // namespace

void erase_file_locks(Transaction& store, InodeId inode) {
  const Key key = make_lock_key(inode);
  if (store.get(key)) store.erase(key);
}

void register_file_locks(Registry& registry) {
  registry.add_command(op::kSetLock, set_lock);
  registry.add_query(op::kTestLock, test_lock);
  registry.add_service<LockWaitService, LocksChanged>();
  registry.add_leader_call(op::kWaitForLock, &LockWaitService::wait_for_lock);
}

}  // namespace exnode::meta
