#include "client/namespace/lock_client.h"

#include <fcntl.h>

#include "protocol/operations/namespace.h"

namespace exnode::client {
namespace {

/// The thread that has received the release of a description may run after that of a later request.
constexpr Duration kMaxReleaseDelay = 250ms;
constexpr int kMaxReleaseWaits = 16;
constexpr Duration kReleaseRetryInterval = 100ms;
constexpr Duration kWaitReportInterval = 500ms;
/// After a signal, the same request within this time continues the interrupted wait.
constexpr Duration kWaitRestartTimeout = 100ms;
constexpr Duration kWaitReportTimeout = 2s;
constexpr Duration kContentionPeriod = 10s;

pb::LockRequest make_request(InodeId inode, const pb::FileLock& lock) {
  pb::LockRequest request;
  request.set_inode(inode);
  *request.mutable_lock() = lock;
  return request;
}

CallOptions make_options(const LockClient::File& file, std::stop_token stop_token) {
  return {.stop_token = std::move(stop_token), .required_session = file.session};
}

std::unexpected<Error> make_cancellation() {
  return make_error(ErrorCode::kCancelled, "lock request cancelled");
}

}  // namespace

Result<std::optional<pb::FileLock>> LockClient::test_lock(const File& file,
                                                          const pb::FileLock& lock,
                                                          std::stop_token stop_token) {
  const auto send = [&] {
    return meta_.call(op::kTestLock, get_shard(file.inode), make_request(file.inode, lock),
                      make_options(file, stop_token));
  };
  return find_conflict(send, file, stop_token);
}

Result<std::optional<pb::FileLock>> LockClient::find_conflict(
    absl::FunctionRef<Result<pb::LockReply>()> send, const File& file,
    const std::stop_token& stop_token) {
  for (int wait_count = 0;; ++wait_count) {
    const auto reply = TRY(send());
    if (!reply.has_conflict()) return std::nullopt;
    if (reply.conflict().session() != file.session || wait_count == kMaxReleaseWaits ||
        !wait_for_release(file, reply.conflict(), stop_token)) {
      return reply.conflict();
    }
  }
}

bool LockClient::wait_for_release(const File& file, const pb::FileLock& lock,
                                  const std::stop_token& stop_token) {
  std::unique_lock guard(mutex_);
  const HolderPointer holder = find_holder(file, lock);
  if (!holder) return true;
  const auto is_released = [&] { return find_holder(file, lock) != holder; };
  const TimePoint deadline = holder->close_time + kMaxReleaseDelay;
  holder_changed_.wait_until(guard, stop_token, deadline, is_released);
  holder_changed_.wait(guard, stop_token,
                       [&] { return is_released() || holder->state != Holder::State::kReleasing; });
  return is_released();
}

std::span<const LockClient::HolderPointer> LockClient::list_holders(InodeId inode) const {
  const auto entry = holders_.find(inode);
  if (entry == holders_.end()) return {};
  return entry->second;
}

LockClient::HolderPointer LockClient::find_holder(const File& file,
                                                  const pb::FileLock& lock) const {
  for (const HolderPointer& holder : list_holders(file.inode)) {
    if (holder->owner == lock.owner() && holder->is_flock == lock.is_flock() &&
        holder->session == file.session) {
      return holder;
    }
  }
  return nullptr;
}

Status LockClient::set_lock(const File& file, const pb::FileLock& lock,
                            std::stop_token stop_token) {
  const bool is_unlock = lock.type() == F_UNLCK;
  wait_for_former_owner(file, lock, stop_token);
  std::unique_lock guard(mutex_);
  const HolderPointer holder = find_holder(file, lock);
  if (is_unlock) interrupted_waits_.erase(lock.owner());  // That may have ended its cycle.
  guard.unlock();
  if (is_unlock && !holder) return file.contents->check_session(stop_token);
  Status saved;
  if (holder && is_release(file, lock)) {
    saved = file.is_writable ? file.contents->flush(stop_token, {FlushCause::kImplicit})
                             : file_io_.flush_inode(file.inode, stop_token);
    if (saved) saved = check_locked_bytes(file, *holder);
  }
  if (!saved && (saved.error().code == ErrorCode::kCancelled || !is_unlock)) return saved;
  const auto send = [&] {
    Result<pb::LockReply> reply = execute_request(file, lock, stop_token);
    // Programs do not repeat an unlock.
    while (is_unlock && !reply && reply.error().code == ErrorCode::kTimeout) {
      reply = execute_request(file, lock, stop_token);
    }
    return reply;
  };
  if (TRY(find_conflict(send, file, stop_token))) return make_posix_error(EAGAIN);
  return saved;
}

Result<pb::LockReply> LockClient::execute_request(const File& file, pb::FileLock lock,
                                                  const std::stop_token& stop_token) {
  std::unique_lock guard(mutex_);
  HolderPointer holder;
  const auto is_idle = [&] {
    holder = find_holder(file, lock);
    return !holder || (holder->state == Holder::State::kActive && !holder->has_request);
  };
  if (!holder_changed_.wait(guard, stop_token, is_idle)) return make_cancellation();
  if (!holder) {
    holder = holders_[file.inode].emplace_back(
        std::make_shared<Holder>(Holder{file.inode, file.session, lock.owner(), lock.is_flock()}));
  }
  if (holder->locks.empty()) holder->loss_count = file.contents->get_loss_count();
  holder->handle_id = file.handle_id;
  holder->close_time = {};
  holder->has_request = true;
  SessionId& newest_session = sessions_[get_shard(file.inode)];
  newest_session = std::max(newest_session, file.session);
  guard.unlock();
  auto reply = meta_.call(op::kSetLock, get_shard(file.inode), make_request(file.inode, lock),
                          make_options(file, stop_token));
  guard.lock();
  holder->has_request = false;
  holder_changed_.notify_all();
  if (!reply || (reply->has_conflict() && !lock.is_flock())) return reply;
  if (reply->has_conflict()) lock.set_type(F_UNLCK);
  // The locks of one owner do not conflict, and are within the limit of the file.
  std::ignore = request_lock(holder->locks, std::move(lock));
  holder->registration = holder->locks.empty() ? nullptr : meta_.register_lock(file.session);
  return reply;
}

Status LockClient::check_locked_bytes(const File& file, const Holder& holder) {
  const std::lock_guard guard(mutex_);
  // In kReleasing, `loss_count` may come from handles that have all been closed.
  if (holder.locks.empty() || holder.session != file.session ||
      holder.state == Holder::State::kReleasing)
    return {};
  return file.contents->check_losses(holder.loss_count);
}

bool LockClient::is_release(const File& file, const pb::FileLock& lock) {
  const std::lock_guard guard(mutex_);
  const HolderPointer holder = find_holder(file, lock);
  if (!holder) return false;
  return lock.type() == F_UNLCK || std::ranges::any_of(holder->locks, [&](const auto& held) {
           // flock releases the old lock before it waits for the new one, also in an upgrade.
           if (lock.is_flock()) return held.type() != lock.type();
           return lock.type() == F_RDLCK && held.type() == F_WRLCK && held.start() <= lock.end() &&
                  lock.start() <= held.end();
         });
}

bool LockClient::has_description_locks(const File& file) {
  const std::lock_guard guard(mutex_);
  return std::ranges::any_of(list_holders(file.inode), [&](const HolderPointer& holder) {
    return holder->handle_id == file.handle_id && !holder->locks.empty();
  });
}

bool LockClient::has_write_lock(const File& file, FileRange range) {
  const auto is_match = [&](const pb::FileLock& lock) {
    return lock.type() == F_WRLCK && lock.start() < range.end && range.begin <= lock.end();
  };
  const std::lock_guard guard(mutex_);
  return std::ranges::any_of(list_holders(file.inode), [&](const HolderPointer& holder) {
    return holder->session == file.session && std::ranges::any_of(holder->locks, is_match);
  });
}

Status LockClient::wait_for_lock(const File& file, const pb::FileLock& lock, uint32_t user,
                                 std::stop_token stop_token, std::stop_token wait_stop_token) {
  const bool can_wait = waiters_.has_capacity({.owner = user});
  const FairShare::Charge charge(waiters_, {.owner = user}, can_wait ? 1 : 0);
  Wait wait = start_wait(file, lock);
  bool has_conflict = false;
  for (bool is_blocked = can_wait && should_queue(file, lock);;) {
    if (!is_blocked || *wait.is_deadlocked) {
      Status status = set_lock(file, lock, stop_token);
      if (status || status.error().posix_errno != EAGAIN) return status;
      has_conflict = true;
    }
    if (!can_wait) return make_posix_error(ENOLCK);
    if (*wait.is_deadlocked) return make_posix_error(EDEADLK);
    const Result<pb::LockWaitReply> reply = wait_for_turn(file, lock, wait, wait_stop_token);
    if (!reply && wait_stop_token.stop_requested()) {
      // A signal interrupts only a wait for another owner.
      Status status = has_conflict ? make_posix_error(EAGAIN) : set_lock(file, lock, stop_token);
      if (status || status.error().posix_errno != EAGAIN) return status;
      save_interrupted_wait(file, lock, wait);
    }
    if (!reply) return std::unexpected(reply.error());
    if (reply->has_waited() || !is_blocked) record_contention(file.inode);
    is_blocked = reply->is_blocked();
    has_conflict |= is_blocked;
  }
}

Result<pb::LockWaitReply> LockClient::wait_for_turn(const File& file, const pb::FileLock& lock,
                                                    Wait& wait, const std::stop_token& stop_token) {
  if (!lock.is_flock() && Clock::now() >= wait.report_time) {
    TRY(report_wait(file, lock, wait.id, wait.is_deadlocked, stop_token));
    wait.report_time = Clock::now() + kWaitReportInterval;
  }
  pb::LockRequest request = make_request(file.inode, lock);
  request.set_waited_us((Clock::now() - wait.start_time) / 1us);
  return meta_.call(op::kWaitForLock, get_shard(file.inode), request,
                    make_options(file, stop_token));
}

LockClient::Wait LockClient::start_wait(const File& file, const pb::FileLock& lock) {
  const TimePoint now = Clock::now();
  const std::lock_guard guard(mutex_);
  const auto entry = interrupted_waits_.extract(lock.owner());
  if (entry && now < entry.mapped().expiry &&
      entry.mapped().request == make_request(file.inode, lock).SerializeAsString())
    return std::move(entry.mapped().wait);
  return {++last_wait_id_, now, now + kWaitReportInterval, std::make_shared<std::atomic<bool>>()};
}

void LockClient::save_interrupted_wait(const File& file, const pb::FileLock& lock, Wait wait) {
  const TimePoint now = Clock::now();
  const std::lock_guard guard(mutex_);
  absl::erase_if(interrupted_waits_, [&](const auto& entry) { return entry.second.expiry <= now; });
  interrupted_waits_[lock.owner()] = {std::move(wait),
                                      make_request(file.inode, lock).SerializeAsString(),
                                      now + kWaitRestartTimeout};
}

bool LockClient::should_queue(const File& file, const pb::FileLock& lock) {
  const std::lock_guard guard(mutex_);
  // An owner that has locks may be releasing one, or blocking the owner whose turn it is.
  const HolderPointer holder = find_holder(file, lock);
  return lock.type() != F_UNLCK && (!holder || holder->locks.empty()) &&
         Clock::now() < contention_expiries_[file.inode % contention_expiries_.size()];
}

void LockClient::record_contention(InodeId inode) {
  const std::lock_guard guard(mutex_);
  contention_expiries_[inode % contention_expiries_.size()] = Clock::now() + kContentionPeriod;
}

Status LockClient::report_wait(const File& file, const pb::FileLock& lock, uint64_t wait_id,
                               std::shared_ptr<std::atomic<bool>> is_deadlocked,
                               const std::stop_token& stop_token) {
  const auto reply =
      TRY(meta_.call(op::kTestLock, get_shard(file.inode), make_request(file.inode, lock),
                     make_options(file, stop_token)));
  if (reply.blockers().empty()) return {};
  pb::LockWaitReport report;
  report.set_wait_id(wait_id);
  report.set_owner(lock.owner());
  *report.mutable_blockers() = reply.blockers();
  std::unique_lock guard(mutex_);
  for (const auto& [shard, session] : sessions_) report.add_sessions(session);
  guard.unlock();
  meta_.call_async(op::kReportLockWait, kRootShard, report,
                   {.timeout = kWaitReportTimeout, .stop_token = shutdown_.get_token()},
                   [is_deadlocked = std::move(is_deadlocked)](const Result<pb::Empty>& result) {
                     if (!result && result.error().posix_errno == EDEADLK) *is_deadlocked = true;
                   });
  return {};
}

Status LockClient::release_owner(const File& file, uint64_t owner, std::stop_token stop_token) {
  const auto is_owner = [&](const HolderPointer& holder) {
    return holder->owner == owner && !holder->is_flock;
  };
  std::vector<HolderPointer> selected_holders;
  std::vector<HolderPointer> closing_holders;
  bool has_description_locks = false;
  std::unique_lock guard(mutex_);
  for (const HolderPointer& holder : list_holders(file.inode)) {
    if (holder->handle_id == file.handle_id) holder->close_time = Clock::now();
    const bool is_active = holder->state == Holder::State::kActive;
    if (is_owner(holder)) {
      selected_holders.push_back(holder);
      if (is_active) closing_holders.emplace_back(holder)->state = Holder::State::kClosing;
    } else if (is_active && holder->handle_id == file.handle_id && !holder->locks.empty()) {
      selected_holders.push_back(holder);
      has_description_locks = true;
    }
  }
  if (selected_holders.empty()) return {};
  guard.unlock();
  Status status;
  for (const HolderPointer& holder : closing_holders) {
    if (Status released = release_holder(holder, stop_token); !released) status = released;
  }
  TRY(status);
  // This may be the last close, and no caller receives the result of the RELEASE that follows it.
  if (has_description_locks && !file.is_writable) {
    TRY(file_io_.flush_inode(file.inode, stop_token));
  }
  for (const HolderPointer& holder : selected_holders) {
    // Another thread's close may be performing the release.
    const auto can_proceed = [&] {
      return !is_owner(holder) || std::ranges::count(list_holders(file.inode), holder) == 0;
    };
    guard.lock();
    if (!holder_changed_.wait(guard, stop_token, can_proceed)) return make_cancellation();
    guard.unlock();
    if (status) status = check_locked_bytes(file, *holder);
  }
  return status;
}

Status LockClient::release_handle(const File& file, std::stop_token stop_token) {
  std::vector<HolderPointer> selected_holders;
  std::unique_lock guard(mutex_);
  for (const HolderPointer& holder : list_holders(file.inode)) {
    if (holder->handle_id != file.handle_id || holder->state != Holder::State::kActive) continue;
    selected_holders.emplace_back(holder)->state = Holder::State::kReleasing;
  }
  guard.unlock();
  Status status;
  for (const HolderPointer& holder : selected_holders) {
    if (Status released = release_holder(holder, stop_token); !released) status = released;
  }
  return status;
}

void LockClient::wait_for_former_owner(const File& file, const pb::FileLock& lock,
                                       const std::stop_token& stop_token) {
  std::unique_lock guard(mutex_);
  const HolderPointer holder = find_holder(file, lock);
  if (!holder || holder->handle_id == file.handle_id || holder->locks.empty()) return;
  guard.unlock();
  wait_for_release(file, lock, stop_token);
}

Status LockClient::release_holder(const HolderPointer& holder, const std::stop_token& stop_token) {
  Status status = send_release(*holder, stop_token);
  const std::lock_guard guard(mutex_);
  holder_changed_.notify_all();
  if (status) {
    auto& holders = holders_.at(holder->inode);
    std::erase(holders, holder);
    if (holders.empty()) holders_.erase(holder->inode);
    return {};
  }
  holder->state = Holder::State::kReleasing;
  background_releases_.post([this, holder] {
    if (shutdown_.stop_requested()) return;
    std::this_thread::sleep_for(kReleaseRetryInterval);
    std::ignore = release_holder(holder, shutdown_.get_token());
  });
  return status;
}

Status LockClient::send_release(const Holder& holder, const std::stop_token& stop_token) {
  std::unique_lock guard(mutex_);
  if (!holder_changed_.wait(guard, stop_token, [&] { return !holder.has_request; })) {
    return make_cancellation();
  }
  guard.unlock();
  Status saved = file_io_.flush_inode(holder.inode, stop_token);
  if (!saved && saved.error().code == ErrorCode::kCancelled) return saved;
  pb::FileLock lock;
  lock.set_owner(holder.owner);
  lock.set_is_flock(holder.is_flock);
  lock.set_type(F_UNLCK);
  lock.set_end(INT64_MAX);
  const auto reply =
      meta_.call(op::kSetLock, get_shard(holder.inode), make_request(holder.inode, lock),
                 {.stop_token = stop_token, .required_session = holder.session});
  // The locks of an ended session or a deleted inode are gone already.
  if (!reply && get_errno(reply.error()) != ESTALE) return std::unexpected(reply.error());
  return {};
}

}  // namespace exnode::client
