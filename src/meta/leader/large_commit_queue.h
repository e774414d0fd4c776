#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <mutex>

#include "common/ids.h"

namespace exnode::meta {

/// Admits commits of many extents to a shard's log a few at a time, and their sessions in turn.
/// Each scattered extent rewrites a page, so without this limit one user's random writes would
/// occupy the apply thread ahead of all other commands (I12). Thread-safe.
class LargeCommitQueue : public std::enable_shared_from_this<LargeCommitQueue> {
 public:
  /// A request of this size has about 50 extents. A smaller one bypasses the queue.
  static constexpr size_t kMinRequestBytes = 1024;
  /// Another commit is admitted only while those in flight, with it, are within this size.
  static constexpr size_t kMaxAdmittedBytes = 4096;
  static constexpr size_t kMaxQueuedBytes = size_t{32} << 20;

  /// A commit is in flight until its ticket is destroyed.
  using Ticket = std::shared_ptr<void>;
  using Task = std::move_only_function<void(Ticket)>;

  bool is_full() const;
  /// Runs `task` in its turn: on this thread, or on the one that destroys an earlier ticket.
  void submit_commit(SessionId session, size_t request_bytes, Task task);
  /// Destroys the queued tasks, and all later ones, without running them.
  void stop();

 private:
  struct Entry {
    size_t request_bytes;
    Task task;
  };

  void run_admitted_tasks(std::unique_lock<std::mutex>& lock);

  mutable std::mutex mutex_;
  absl::flat_hash_map<SessionId, std::deque<Entry>> entries_;
  std::deque<SessionId> turns_;  ///< The keys of `entries_`, the next one first.
  size_t queued_bytes_ = 0;
  size_t admitted_bytes_ = 0;
  bool is_stopped_ = false;
  bool is_running_ = false;  ///< Bounds the recursion when a task destroys its ticket at once.
};

}  // namespace exnode::meta
