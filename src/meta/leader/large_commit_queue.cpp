#include "meta/leader/large_commit_queue.h"

#include <utility>

namespace exnode::meta {

bool LargeCommitQueue::is_full() const {
  const std::lock_guard lock(mutex_);
  return queued_bytes_ >= kMaxQueuedBytes;
}

void LargeCommitQueue::submit_commit(SessionId session, size_t request_bytes, Task task) {
  std::unique_lock lock(mutex_);
  if (is_stopped_) return;
  std::deque<Entry>& entries = entries_[session];
  if (entries.empty()) turns_.push_back(session);
  entries.push_back({request_bytes, std::move(task)});
  queued_bytes_ += request_bytes;
  run_admitted_tasks(lock);
}

void LargeCommitQueue::stop() {
  decltype(entries_) dropped_entries;  // Destroyed after the lock is released.
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  dropped_entries.swap(entries_);
  turns_.clear();
  queued_bytes_ = 0;
}

void LargeCommitQueue::run_admitted_tasks(std::unique_lock<std::mutex>& lock) {
  if (std::exchange(is_running_, true)) return;
  while (!turns_.empty()) {
    const SessionId session = turns_.front();
    std::deque<Entry>& entries = entries_.at(session);
    const size_t request_bytes = entries.front().request_bytes;
    if (admitted_bytes_ != 0 && admitted_bytes_ + request_bytes > kMaxAdmittedBytes) break;
    Task task = std::move(entries.front().task);
    entries.pop_front();
    turns_.pop_front();
    if (entries.empty()) {
      entries_.erase(session);
    } else {
      turns_.push_back(session);
    }
    queued_bytes_ -= request_bytes;
    admitted_bytes_ += request_bytes;
    lock.unlock();
    std::exchange(task, nullptr)(Ticket(this, [self = shared_from_this(), request_bytes](void*) {
      std::unique_lock release_lock(self->mutex_);
      self->admitted_bytes_ -= request_bytes;
      self->run_admitted_tasks(release_lock);
    }));
    lock.lock();
  }
  is_running_ = false;
}

}  // namespace exnode::meta
