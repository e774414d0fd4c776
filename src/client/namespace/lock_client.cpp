#include "client/namespace/lock_client.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

namespace exnode::client {
namespace {

/// The thread that has received the release of a description may run after that of a later request.
constexpr Duration kMaxReleaseDelay = 250ms;
constexpr int kMaxReleaseWaits = 16;

pb::LockRequest make_request(InodeId inode, const pb::FileLock& lock) {
  pb::LockRequest request;
  request.set_inode(inode);
  *request.mutable_lock() = lock;
  return request;
}

CallOptions make_options(const LockClient::File& file, std::stop_token stop_token) {
  return {.stop_token = std::move(stop_token), .required_session = file.session};
}

}  // namespace

Result<std::optional<pb::FileLock>> LockClient::test_lock(const File& file,
                                                          const pb::FileLock& lock,
                                                          std::stop_token stop_token) {
  return find_conflict(&LockRouter::test_lock, file, lock, stop_token);
}

Result<std::optional<pb::FileLock>> LockClient::find_conflict(
    decltype(&LockRouter::set_lock) operation, const File& file, const pb::FileLock& lock,
    const std::stop_token& stop_token) {
  for (int wait_count = 0;; ++wait_count) {
    const auto reply =
        TRY((router_.*operation)(make_request(file.inode, lock), make_options(file, stop_token)));
    if (!reply.has_conflict()) return std::nullopt;
    if (reply.conflict().session() != file.session || wait_count == kMaxReleaseWaits ||
        !wait_for_release(file.inode, reply.conflict(), stop_token)) {
      return reply.conflict();
    }
  }
}

bool LockClient::wait_for_release(InodeId inode, const pb::FileLock& lock,
                                  const std::stop_token& stop_token) {
  std::unique_lock guard(mutex_);
  const Holder* holder = find_holder(inode, lock);
  if (holder == nullptr) return true;
  const TimePoint deadline = holder->close_time + kMaxReleaseDelay;
  release_finished_.wait_until(guard, stop_token, deadline,
                               [&] { return find_holder(inode, lock) == nullptr; });
  release_finished_.wait(guard, stop_token, [&] {
    holder = find_holder(inode, lock);
    return holder == nullptr || !holder->is_releasing;
  });
  return holder == nullptr;
}

LockClient::Holder* LockClient::find_holder(InodeId inode, const pb::FileLock& lock) {
  const auto entry = holders_.find(inode);
  if (entry == holders_.end()) return nullptr;
  const auto holder = std::ranges::find_if(entry->second, [&](const Holder& candidate) {
    return candidate.owner == lock.owner() && candidate.is_flock == lock.is_flock();
  });
  return holder == entry->second.end() ? nullptr : &*holder;
}

Status LockClient::set_lock(const File& file, const pb::FileLock& lock,
                            std::stop_token stop_token) {
  if (lock.type() == F_UNLCK && !has_holders(file.inode)) return {};
  wait_for_former_owner(file, lock, stop_token);
  const bool must_save = is_release(file.inode, lock);
  add_holder(file, lock, stop_token);
  Status saved;
  if (must_save) {
    saved = file.writable_contents != nullptr
                ? file.writable_contents->flush(stop_token, {FlushCause::kImplicit})
                : file_io_.flush_inode(file.inode, std::nullopt, stop_token);
  }
  if (!saved && (saved.error().code == ErrorCode::kCancelled || lock.type() != F_UNLCK))
    return saved;
  const auto conflict = TRY(find_conflict(&LockRouter::set_lock, file, lock, stop_token));
  record_outcome(file, lock, !conflict);
  if (conflict) return make_posix_error(EAGAIN);
  return saved;
}

bool LockClient::is_release(InodeId inode, const pb::FileLock& lock) {
  const std::lock_guard guard(mutex_);
  const Holder* holder = find_holder(inode, lock);
  if (holder == nullptr) return false;
  return lock.type() == F_UNLCK || std::ranges::any_of(holder->locks, [&](const auto& held) {
           // flock releases the old lock before it waits for the new one, also in an upgrade.
           if (lock.is_flock()) return held.type() != lock.type();
           return lock.type() == F_RDLCK && held.type() == F_WRLCK && held.start() <= lock.end() &&
                  lock.start() <= held.end();
         });
}

std::vector<uint64_t> LockClient::list_write_boundaries(InodeId inode) {
  const std::lock_guard guard(mutex_);
  const auto entry = holders_.find(inode);
  if (entry == holders_.end()) return {};
  std::vector<uint64_t> boundaries;
  for (const Holder& holder : entry->second) {
    for (const pb::FileLock& lock : holder.locks) {
      if (lock.type() == F_WRLCK)
        boundaries.insert(boundaries.end(), {lock.start(), lock.end() + 1});
    }
  }
  std::ranges::sort(boundaries);
  return boundaries;
}

void LockClient::record_outcome(const File& file, pb::FileLock lock, bool is_granted) {
  if (!is_granted && !lock.is_flock()) return;
  if (!is_granted) lock.set_type(F_UNLCK);
  const std::lock_guard guard(mutex_);
  // The locks of one owner do not conflict, and are within the limit of the file.
  if (Holder* holder = find_holder(file.inode, lock))
    std::ignore = request_lock(holder->locks, std::move(lock));
}

Status LockClient::wait_for_lock(const File& file, const pb::FileLock& lock, uint32_t user,
                                 std::stop_token stop_token, std::stop_token wait_stop_token) {
  const bool can_wait = waiters_.has_capacity({.owner = user});
  const FairShare::Charge charge(waiters_, {.owner = user}, can_wait ? 1 : 0);
  while (true) {
    Status status = set_lock(file, lock, stop_token);
    if (status || status.error().posix_errno != EAGAIN) return status;
    if (!can_wait) return make_posix_error(ENOLCK);
    TRY(router_.wait_for_lock(make_request(file.inode, lock), make_options(file, wait_stop_token)));
  }
}

Status LockClient::release_owner(const File& file, uint64_t owner, std::stop_token stop_token) {
  update_holders(file, [](Holder& holder) { holder.close_time = Clock::now(); });
  return release_holders(
      file.inode, [&](const Holder& holder) { return holder.owner == owner && !holder.is_flock; },
      std::move(stop_token));
}

Status LockClient::release_handle(const File& file, std::stop_token stop_token) {
  if (!has_holders(file.inode)) return {};
  update_holders(file, [](Holder& holder) { holder.is_releasing = true; });
  const absl::Cleanup finish = [&] {
    update_holders(file, [](Holder& holder) { holder.is_releasing = false; });
    release_finished_.notify_all();
  };
  return release_holders(
      file.inode, [&](const Holder& holder) { return holder.file.handle_id == file.handle_id; },
      std::move(stop_token));
}

void LockClient::update_holders(const File& file, const std::function<void(Holder&)>& change) {
  const std::lock_guard guard(mutex_);
  const auto entry = holders_.find(file.inode);
  if (entry == holders_.end()) return;
  for (Holder& holder : entry->second) {
    if (holder.file.handle_id == file.handle_id) change(holder);
  }
}

bool LockClient::has_holders(InodeId inode) {
  const std::lock_guard guard(mutex_);
  return holders_.contains(inode);
}

void LockClient::wait_for_former_owner(const File& file, const pb::FileLock& lock,
                                       const std::stop_token& stop_token) {
  std::unique_lock guard(mutex_);
  const Holder* holder = find_holder(file.inode, lock);
  if (holder == nullptr || holder->file.handle_id == file.handle_id || holder->locks.empty())
    return;
  guard.unlock();
  wait_for_release(file.inode, lock, stop_token);
}

void LockClient::add_holder(const File& file, const pb::FileLock& lock,
                            const std::stop_token& stop_token) {
  std::unique_lock guard(mutex_);
  Holder* holder = nullptr;
  release_finished_.wait(guard, stop_token, [&] {
    holder = find_holder(file.inode, lock);
    return holder == nullptr || !holder->is_releasing;
  });
  if (holder == nullptr) holder = &holders_[file.inode].emplace_back();
  LockList locks = holder->file.session == file.session ? std::move(holder->locks) : LockList();
  *holder = {.owner = lock.owner(),
             .is_flock = lock.is_flock(),
             .file = file,
             .sequence = ++last_sequence_,
             .locks = std::move(locks)};
}

template <typename Predicate>
Status LockClient::release_holders(InodeId inode, Predicate is_selected,
                                   std::stop_token stop_token) {
  while (true) {
    std::unique_lock guard(mutex_);
    const auto entry = holders_.find(inode);
    if (entry == holders_.end()) return {};
    const auto selected = std::ranges::find_if(entry->second, is_selected);
    if (selected == entry->second.end()) return {};
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): used without the mutex.
    const Holder holder = *selected;
    guard.unlock();

    Status flush_status = file_io_.flush_inode(inode, std::nullopt, stop_token);
    if (!flush_status && flush_status.error().code == ErrorCode::kCancelled) return flush_status;
    pb::FileLock lock;
    lock.set_owner(holder.owner);
    lock.set_is_flock(holder.is_flock);
    lock.set_type(F_UNLCK);
    lock.set_end(INT64_MAX);
    auto reply = router_.set_lock(make_request(inode, lock), make_options(holder.file, stop_token));
    // The locks of an ended session or a deleted inode are gone already.
    if (!reply && get_errno(reply.error()) != ESTALE) return std::unexpected(reply.error());

    guard.lock();
    auto& holders = holders_[inode];
    const size_t erased_count = std::erase_if(
        holders, [&](const Holder& candidate) { return candidate.sequence == holder.sequence; });
    if (holders.empty()) holders_.erase(inode);
    release_finished_.notify_all();
    // Another thread of the owner made a request meanwhile, whose lock must stay.
    if (erased_count == 0) return {};
  }
}

}  // namespace exnode::client
