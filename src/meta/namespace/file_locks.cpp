#include "meta/namespace/file_locks.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <set>
#include <span>

#include "exnode/lock_list.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/keys.h"
#include "meta/namespace/retired_operations.h"
#include "meta/store/system_keys.h"
#include "proto/namespace_store.pb.h"
#include "protocol/operations/load.h"

namespace exnode::meta {
namespace {

constexpr size_t kMaxWaiterCount = 65536;
/// Bounds the owners that one search for a deadlock visits.
constexpr size_t kMaxSearchedOwners = 64;
constexpr size_t kMaxBlockerCount = 256;
constexpr Duration kMaxWait = 800ms;
/// How long the later waiters leave a free range to one that has been woken.
constexpr Duration kTurnTimeout = 100ms;
/// How long a new leader gives no turn for a file that was awaited before its term, so that the
/// other waiters can arrive.
constexpr Duration kQueueRebuildTime = 500ms;

/// The event of a change that may have freed a range of `inode`.
struct LocksChanged {
  InodeId inode;
  SessionId session;
  uint64_t owner;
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

void store_locks(Transaction& store, InodeId inode, LockList locks) {
  if (locks.empty()) return erase_file_locks(store, inode);
  pb::FileLockTable table;
  for (pb::FileLock& held : locks) *table.add_locks() = std::move(held);
  store.store(make_lock_key(inode), table);
}

/// A delegation precedes the locks that its holder had at the start, and conflicts instead of them.
bool is_delegated_to(const LockList& locks, SessionId session) {
  return !locks.empty() && locks.front().is_delegation() && locks.front().session() == session;
}

bool is_blocked(const LockList& locks, const pb::FileLock& request) {
  return find_conflict(locks, request) != nullptr;
}

Result<pb::LockReply> set_lock(CommandContext& context, const pb::LockRequest& request) {
  const pb::FileLock lock = TRY(normalize_lock(request.lock(), context.caller.session));
  TRY(load_inode(context.store, request.inode()));
  LockList locks = load_locks(context.store, request.inode());
  pb::LockReply reply = TRY(request_lock(locks, lock));
  if (reply.has_conflict() && !lock.is_flock()) return reply;
  store_locks(context.store, request.inode(), std::move(locks));
  if (lock.type() != F_WRLCK || reply.has_conflict()) {
    context.events.emplace_back(LocksChanged{request.inode(), lock.session(), lock.owner()});
  }
  return reply;
}

Result<pb::LockDelegation> delegate_locks(CommandContext& context,
                                          const pb::LockDelegation& request) {
  TRY(load_inode(context.store, request.inode()));
  LockList locks = load_locks(context.store, request.inode());
  pb::LockDelegation reply;
  const auto is_own_lock = [&](const pb::FileLock& lock) {
    return lock.session() == context.caller.session && !lock.is_delegation();
  };
  if (!std::ranges::all_of(locks, is_own_lock)) return reply;
  reply.set_has_locks(true);
  reply.mutable_locks()->Add(locks.begin(), locks.end());
  pb::FileLock& delegation = *locks.emplace(locks.begin());
  delegation.set_is_delegation(true);
  delegation.set_owner(context.index);  // Tells it from the file's other delegations.
  delegation.set_session(context.caller.session);
  delegation.set_type(F_WRLCK);
  delegation.set_end(kMaxLockOffset);
  store_locks(context.store, request.inode(), std::move(locks));
  return reply;
}

Result<pb::Empty> recall_locks(CommandContext& context, const pb::LockDelegation& request) {
  context.invalidated.push_back({request.inode(), "/locks"});  // Part of the stored reply.
  return pb::Empty();
}

Result<pb::Empty> return_locks(CommandContext& context, const pb::LockDelegation& request) {
  LockList locks = load_locks(context.store, request.inode());
  if (!is_delegated_to(locks, context.caller.session)) return pb::Empty();
  TRY(check_lock_count(request.locks_size()));
  locks.erase(locks.begin(), request.has_locks() ? locks.end() : locks.begin() + 1);
  for (const pb::FileLock& lock : request.locks()) {
    locks.push_back(TRY(normalize_lock(lock, context.caller.session)));
  }
  store_locks(context.store, request.inode(), std::move(locks));
  return pb::Empty();
}

Result<pb::LockReply> test_lock(QueryContext& context, const pb::LockRequest& request) {
  const pb::FileLock lock = TRY(normalize_lock(request.lock(), context.caller.session));
  const LockList locks = load_locks(context.store, request.inode());
  pb::LockReply reply = report_conflict(locks, lock);
  absl::flat_hash_set<std::pair<SessionId, uint64_t>> owners;
  for (const pb::FileLock& held : locks) {
    if (owners.size() < kMaxBlockerCount && !held.is_delegation() && is_conflicting(held, lock) &&
        owners.emplace(held.session(), held.owner()).second) {
      *reply.add_blockers() = held;
    }
  }
  return reply;
}

Result<pb::ListLocksReply> list_locks(QueryContext& context, const pb::ListLocksRequest& request) {
  pb::ListLocksReply reply;
  for (const pb::FileLock& lock : load_locks(context.store, request.inode())) {
    if (lock.is_delegation()) continue;
    pb::ListLocksReply::Holder& holder = *reply.add_holders();
    (*holder.mutable_lock() = lock).clear_owner();
    holder.set_client_name(
        context.store.load<pb::Session>(system_keys::make_session_key(lock.session()))
            .value()
            .client_name());
  }
  return reply;
}

/// Answers a WaitForLock call once its lock has no conflict, or after kMaxWait. The timeout also
/// covers a holder whose session closed. Of the waiters that conflict with each other, only the
/// oldest gets a turn. Turns order waiters and grant nothing, so losing them is safe. A wait that
/// closes a cycle of fcntl locks on this shard fails with EDEADLK.
class LockWaitService : public LeaderService {
 public:
  explicit LockWaitService(LeaderContext& context) : context_(context) {}

  void wait_for_lock(const Caller& caller, pb::LockRequest request,
                     ReplyCallback<pb::LockWaitReply> callback) {
    auto lock = normalize_lock(request.lock(), caller.session);
    if (!lock) return callback(std::unexpected(lock.error()));
    const InodeId inode = request.inode();
    const TimePoint now = context_.get_time();
    const std::chrono::microseconds age(std::min<uint64_t>(request.waited_us(), kMaxAge / 1us));
    if (now - age < start_time_ && now < start_time_ + kQueueRebuildTime)
      rebuilt_queues_.insert(inode);
    if (try_announce_turn(inode, get_owner(*lock))) return callback(make_reply(false));
    remove_absent_waiter(inode, get_owner(*lock));
    if (end_turns(inode, get_owner(*lock))) wake_waiters(inode);
    if (try_start_turn(inode, load_locks(*context_.get_snapshot(), inode), *lock))
      return callback(pb::LockWaitReply());
    if (waiters_.size() >= kMaxWaiterCount) {
      return callback(make_error(ErrorCode::kBusy, "{} lock waits are pending", waiters_.size()));
    }
    const auto waiter = waiters_.emplace(
        QueuePosition{inode, now - age},
        Waiter{std::move(*lock), now + kMaxWait, std::move(callback), ++last_sequence_});
    if (waiter->second.lock.is_flock()) return;
    waiters_by_owner_.emplace(get_waiter_key(waiter), waiter);
    resolve_deadlock(waiter);
  }

  void tick() override {
    const TimePoint now = context_.get_time();
    std::set<InodeId> inodes;
    if (now >= start_time_ + kQueueRebuildTime) inodes.swap(rebuilt_queues_);
    std::erase_if(turns_, [&](const auto& entry) {
      if (entry.second.deadline <= now) inodes.insert(entry.first);
      return entry.second.deadline <= now;
    });
    for (const InodeId inode : inodes) wake_waiters(inode);
    for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
      Waiter& entry = waiter->second;
      if (entry.deadline <= now && !entry.callback) {
        waiter = erase_waiter(waiter);
        continue;
      }
      if (entry.deadline <= now) {
        answer_waiter(waiter, make_reply(/*is_blocked=*/true));
        entry.deadline = now + kTurnTimeout;
        absent_waiters_[{waiter->first.first, get_owner(entry.lock)}] = waiter;
      }
      ++waiter;
    }
  }

  void handle_event(const std::any& event) override {
    const auto change = std::any_cast<LocksChanged>(event);
    end_turns(change.inode, {change.session, change.owner});
    wake_waiters(change.inode);
  }

 private:
  using Owner = std::pair<SessionId, uint64_t>;
  struct Waiter {
    pb::FileLock lock;
    TimePoint deadline;
    /// Empty after kMaxWait: the entry then keeps the position until the client has asked again.
    ReplyCallback<pb::LockWaitReply> callback;
    uint64_t sequence = 0;
    std::vector<Owner> suspected_owners;  ///< The others of the cycle that this wait has closed.
    TimePoint suspicion_time;
  };
  struct Turn {
    pb::FileLock lock;
    TimePoint deadline;
    bool is_announced = true;  ///< Otherwise its owner was between two requests.
  };
  using QueuePosition = std::pair<InodeId, TimePoint>;  ///< With the start of the waiter's call.
  using WaiterMap = std::multimap<QueuePosition, Waiter>;
  using WaiterPath = std::vector<WaiterMap::iterator>;
  using WaiterKey = std::pair<Owner, uint64_t>;  ///< With the waiter's sequence.

  static constexpr Duration kMaxAge = std::chrono::years(1);

  static Owner get_owner(const pb::FileLock& lock) { return {lock.session(), lock.owner()}; }
  static WaiterKey get_waiter_key(WaiterMap::iterator waiter) {
    return {get_owner(waiter->second.lock), waiter->second.sequence};
  }
  static pb::LockWaitReply make_reply(bool is_blocked) {
    pb::LockWaitReply reply;
    reply.set_is_blocked(is_blocked);
    reply.set_has_waited(true);
    return reply;
  }

  /// Fails if `lock` conflicts with one of `locks`, or with another owner's turn.
  bool try_start_turn(InodeId inode, const LockList& locks, const pb::FileLock& lock,
                      bool is_announced = true) {
    const auto [first, last] = turns_.equal_range(inode);
    if (rebuilt_queues_.contains(inode) || is_blocked(locks, lock) ||
        std::any_of(first, last,
                    [&](const auto& entry) { return is_conflicting(entry.second.lock, lock); })) {
      return false;
    }
    turns_.emplace(inode, Turn{lock, context_.get_time() + kTurnTimeout, is_announced});
    return true;
  }

  /// Returns whether `owner` has got a turn that it does not know of yet.
  bool try_announce_turn(InodeId inode, Owner owner) {
    for (auto [turn, last] = turns_.equal_range(inode); turn != last; ++turn) {
      if (get_owner(turn->second.lock) == owner && !std::exchange(turn->second.is_announced, true))
        return true;
    }
    return false;
  }

  void remove_absent_waiter(InodeId inode, Owner owner) {
    if (const auto entry = absent_waiters_.find({inode, owner}); entry != absent_waiters_.end())
      erase_waiter(entry->second);
  }

  /// Returns whether `owner` had a turn.
  bool end_turns(InodeId inode, Owner owner) {
    const size_t previous_count = turns_.size();
    for (auto [turn, last] = turns_.equal_range(inode); turn != last;)
      turn = get_owner(turn->second.lock) == owner ? turns_.erase(turn) : std::next(turn);
    return turns_.size() < previous_count;
  }

  void wake_waiters(InodeId inode) {
    auto waiter = waiters_.lower_bound({inode, TimePoint::min()});
    const auto last = waiters_.upper_bound({inode, TimePoint::max()});
    if (waiter == last) return;
    const LockList locks = load_locks(*context_.get_snapshot(), inode);
    while (waiter != last) {
      waiter = try_start_turn(inode, locks, waiter->second.lock, bool{waiter->second.callback})
                   ? end_wait(waiter, make_reply(/*is_blocked=*/false))
                   : std::next(waiter);
    }
  }

  void answer_waiter(WaiterMap::iterator waiter, Result<pb::LockWaitReply> reply) {
    waiters_by_owner_.erase(get_waiter_key(waiter));
    if (auto callback = std::exchange(waiter->second.callback, nullptr)) callback(std::move(reply));
  }

  WaiterMap::iterator erase_waiter(WaiterMap::iterator waiter) {
    const auto absent = absent_waiters_.find({waiter->first.first, get_owner(waiter->second.lock)});
    if (absent != absent_waiters_.end() && absent->second == waiter) absent_waiters_.erase(absent);
    return waiters_.erase(waiter);
  }

  WaiterMap::iterator end_wait(WaiterMap::iterator waiter, Result<pb::LockWaitReply> reply) {
    answer_waiter(waiter, std::move(reply));
    return erase_waiter(waiter);
  }

  static std::vector<Owner> list_other_owners(const WaiterPath& cycle) {
    std::vector<Owner> owners;
    for (const auto waiter : std::span(cycle).subspan(1))
      owners.push_back(get_owner(waiter->second.lock));
    return owners;
  }

  /// Returns whether the first, oldest waiter has closed this very cycle, and the others have
  /// returned with the calls that they were in then.
  static bool is_suspicion_confirmed(const WaiterPath& cycle) {
    const Waiter& oldest = cycle.front()->second;
    return oldest.suspected_owners == list_other_owners(cycle) &&
           std::ranges::all_of(std::span(cycle).subspan(1), [&](auto waiter) {
             return waiter->first.second <= oldest.suspicion_time;
           });
  }

  /// An interrupted wait stays listed until its deadline, so a cycle is at first only suspected.
  /// Its other waiters are woken; if they all return, the one that closed the cycle fails.
  void resolve_deadlock(WaiterMap::iterator newest) {
    WaiterPath cycle{newest};
    absl::flat_hash_set<Owner> visited_owners;
    if (!extend_to_cycle(*context_.get_snapshot(), cycle, visited_owners)) return;
    std::ranges::rotate(cycle, std::ranges::min_element(
                                   cycle, {}, [](auto waiter) { return waiter->second.sequence; }));
    if (is_suspicion_confirmed(cycle)) {
      end_wait(cycle.front(), make_posix_error(EDEADLK));
      return;
    }
    std::ranges::rotate(cycle, std::ranges::find(cycle, newest));
    newest->second.suspected_owners = list_other_owners(cycle);
    newest->second.suspicion_time = context_.get_time();
    for (const auto waiter : std::span(cycle).subspan(1))
      end_wait(waiter, make_reply(/*is_blocked=*/true));
  }

  /// Extends `path`, in which each waiter is blocked by the next one's owner, until its last waiter
  /// is blocked by its first one's owner. Leaves it unchanged if that is impossible.
  bool extend_to_cycle(const Reader& store, WaiterPath& path,
                       absl::flat_hash_set<Owner>& visited_owners) const {
    const auto& [position, waiter] = *path.back();
    for (const pb::FileLock& lock : load_locks(store, position.first)) {
      if (lock.is_delegation()) return false;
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
  const TimePoint start_time_ = context_.get_time();
  std::set<InodeId> rebuilt_queues_;  ///< See kQueueRebuildTime.
  WaiterMap waiters_;
  std::map<std::pair<InodeId, Owner>, WaiterMap::iterator>
      absent_waiters_;  ///< Without a callback.
  std::multimap<InodeId, Turn> turns_;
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
  registry.add_command(op::kDelegateLocks, delegate_locks);
  registry.add_command(op::kRecallLocks, recall_locks);
  registry.add_command(op::kReturnLocks, return_locks);
  registry.add_query(op::kTestLock, test_lock);
  registry.add_long_query(op::kListLocks, list_locks);
  registry.add_service<LockWaitService, LocksChanged>();
  registry.add_leader_call(op::kWaitForLock, &LockWaitService::wait_for_lock);
}

}  // namespace exnode::meta
