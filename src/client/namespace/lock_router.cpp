#include "client/namespace/lock_router.h"

#include <absl/cleanup/cleanup.h>

#include "client/meta/reserved_lease_keys.h"
#include "client/operations/namespace.h"

namespace exnode::client {
namespace {

/// A client that dies with a delegation blocks the whole file, so an unused one ends soon.
constexpr Duration kMaxIdleTime = 200ms;
/// How soon an idle holder notices a recall.
constexpr Duration kCheckInterval = 5ms;
/// Outlasts a failover, during which a live holder cannot return its delegation.
constexpr Duration kRecallTimeout = 5s;
/// A delegation and its recall cost about this many requests to the shard.
constexpr uint32_t kBreakEvenCount = 8;
constexpr uint32_t kMaxRequiredCount = 512;
constexpr size_t kMaxOverdueCount = 4096;

bool has_session_ended(const Error& error) { return error.code == ErrorCode::kSessionExpired; }

}  // namespace

LockRouter::LockRouter(MetaClient& meta, MetadataCache& cache)
    : meta_(meta),
      cache_(cache),
      thread_([this](auto stop_token) { run_transitions(stop_token); }) {}

LockRouter::~LockRouter() {
  thread_.request_stop();  // Also cancels the transition calls.
  Lock lock(mutex_);
  changed_.wait(lock, [&] {
    return std::ranges::none_of(files_, [](auto& item) { return item.second.has_transition_call; });
  });
}

Result<pb::LockReply> LockRouter::set_lock(const pb::LockRequest& request,
                                           const CallOptions& options) {
  return route_request(Action::kSet, request, options);
}

Result<pb::LockReply> LockRouter::test_lock(const pb::LockRequest& request,
                                            const CallOptions& options) {
  return route_request(Action::kTest, request, options);
}

Status LockRouter::wait_for_lock(const pb::LockRequest& request, const CallOptions& options) {
  TRY(route_request(Action::kWait, request, options));
  return {};
}

Result<pb::LockReply> LockRouter::route_request(Action action, const pb::LockRequest& request,
                                                const CallOptions& options) {
  Lock lock(mutex_);
  if (files_.empty()) changed_.notify_all();
  File& file = files_[{request.inode(), options.required_session}];
  ++file.user_count;
  const absl::Cleanup release_file = [&] {
    --file.user_count;
    file.last_use_time = Clock::now();
  };
  TRY(wait_for_route(lock, request.inode(), file, action, options));
  ++file.request_count;
  if (file.phase == Phase::kDelegated) {
    const auto own_lock = TRY(normalize_lock(request.lock(), options.required_session));
    return action == Action::kSet ? request_lock(*file.locks, own_lock)
                                  : report_conflict(*file.locks, own_lock);
  }
  ++file.remote_call_count;
  lock.unlock();
  Result<pb::LockReply> reply = call_shard(action, request, options);
  lock.lock();
  --file.remote_call_count;
  if (!reply || reply->has_conflict() || action == Action::kWait) file.request_count = 0;
  if (file.request_count >= file.required_count && file.remote_call_count == 0) {
    set_phase(file, Phase::kAcquiring);
  }
  return reply;
}

Status LockRouter::wait_for_route(Lock& lock, InodeId inode, File& file, Action action,
                                  const CallOptions& options) {
  const auto is_routable = [&] {
    if (file.phase == Phase::kDelegated && (action == Action::kWait || !has_lease(inode, file))) {
      set_phase(file, Phase::kReturning);
    }
    return file.phase == Phase::kRemote || file.phase == Phase::kDelegated;
  };
  if (changed_.wait_for(lock, options.stop_token, options.timeout, is_routable)) return {};
  const bool is_cancelled = options.stop_token.stop_requested();
  return make_error(is_cancelled ? ErrorCode::kCancelled : ErrorCode::kTimeout,
                    "the lock delegation on inode {} is still changing", inode);
}

Result<pb::LockReply> LockRouter::call_shard(Action action, const pb::LockRequest& request,
                                             const CallOptions& options) {
  const ShardId shard = get_shard(request.inode());
  const uint64_t overdue_delegation = get_overdue_delegation(request.inode());
  if (action == Action::kWait) {
    pb::LockRequest wait = request;
    wait.mutable_lock()->set_is_delegation(overdue_delegation != 0);
    TRY(meta_.call(op::kWaitForLock, shard, wait, options));
    return pb::LockReply();
  }
  std::optional<TimePoint> deadline;
  while (true) {
    pb::LockReply reply = TRY(
        meta_.call(action == Action::kSet ? op::kSetLock : op::kTestLock, shard, request, options));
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

/// A valid lease also proves that the session, and so the delegation, has not ended.
bool LockRouter::has_lease(InodeId inode, const File& file) {
  return meta_.get_remaining(file.lease) > 0s && cache_.find_entry(make_delegation_key(inode));
}

void LockRouter::set_phase(File& file, Phase phase) {
  if (phase == Phase::kReturning) {
    file.required_count = file.request_count >= kBreakEvenCount
                              ? kMinRequiredCount
                              : std::min(4 * file.required_count, kMaxRequiredCount);
  }
  file.phase = phase;
  file.request_count = 0;
  ++change_count_;
  changed_.notify_all();
}

void LockRouter::run_transitions(const std::stop_token& stop_token) {
  Lock lock(mutex_);
  while (changed_.wait(lock, stop_token, [&] { return !files_.empty(); }) &&
         !stop_token.stop_requested()) {
    std::vector<std::function<void()>> calls;
    const TimePoint idle_time = Clock::now() - kMaxIdleTime;
    for (auto entry = files_.begin(); entry != files_.end();) {
      auto& [key, file] = *entry;
      const bool is_idle = file.user_count == 0 && file.last_use_time < idle_time;
      if (file.phase == Phase::kDelegated && (is_idle || !has_lease(key.first, file))) {
        set_phase(file, Phase::kReturning);
      }
      const bool is_changing = file.phase == Phase::kAcquiring || file.phase == Phase::kReturning;
      if (is_changing && !std::exchange(file.has_transition_call, true)) {
        calls.push_back(make_transition_call(key, file, stop_token));
      }
      entry = file.phase == Phase::kRemote && is_idle ? files_.erase(entry) : std::next(entry);
    }
    const uint64_t known_count = change_count_;
    lock.unlock();
    for (const auto& start_call : calls) start_call();
    lock.lock();
    changed_.wait_for(lock, stop_token, kCheckInterval,
                      [&] { return change_count_ != known_count; });
  }
}

std::function<void()> LockRouter::make_transition_call(FileKey key, const File& file,
                                                       const std::stop_token& stop_token) {
  pb::LockDelegation request;
  request.set_inode(key.first);
  request.set_has_locks(file.locks.has_value());
  if (file.locks) request.mutable_locks()->Add(file.locks->begin(), file.locks->end());
  CallOptions options{.stop_token = stop_token, .required_session = key.second};
  return [this, key, request, options, phase = file.phase]() mutable {
    const ShardId shard = get_shard(key.first);
    if (phase == Phase::kReturning) {
      return meta_.call_async(op::kReturnLocks, shard, request, options,
                              [this, key](const auto& reply) { finish_return(key, reply); });
    }
    auto receipt = std::make_unique<std::unique_ptr<LeaseReceipt>>();
    options.receipt = receipt.get();
    options.requires_leases = true;
    meta_.call_async(op::kDelegateLocks, shard, request, options,
                     [this, key, receipt = std::move(receipt)](const auto& reply) {
                       finish_acquisition(key, reply, **receipt);
                     });
  };
}

void LockRouter::finish_acquisition(FileKey key, const Result<pb::LockDelegation>& reply,
                                    const LeaseReceipt& receipt) {
  const Lock lock(mutex_);
  File& file = files_.at(key);
  file.has_transition_call = false;
  if (!reply) return set_phase(file, Phase::kReturning);  // The shard may have granted it.
  if (!reply->has_locks()) {
    file.required_count = std::min(4 * file.required_count, kMaxRequiredCount);
    return set_phase(file, Phase::kRemote);
  }
  const LeaseKey lease_key = make_delegation_key(key.first);
  cache_.store_entry(lease_key, 0, receipt);
  file.lease = receipt.accept(lease_key).value_or(Lease());
  file.locks.emplace(reply->locks().begin(), reply->locks().end());
  set_phase(file, Phase::kDelegated);
}

void LockRouter::finish_return(FileKey key, const Result<pb::Empty>& reply) {
  const Lock lock(mutex_);
  File& file = files_.at(key);
  file.has_transition_call = false;
  if (!reply && !has_session_ended(reply.error())) return changed_.notify_all();  // It is repeated.
  file.locks.reset();
  set_phase(file, Phase::kRemote);
}

}  // namespace exnode::client
