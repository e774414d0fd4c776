#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <mutex>
#include <stop_token>

#include "common/clock.h"
#include "common/ids.h"
#include "common/task_pool.h"

namespace exnode::mount {

/// Runs the notifications of entries, which wait without a bound for the kernel's lock of their
/// directory. Each directory takes one thread, and no other work needs those threads. Thread-safe.
class EntryNotifier {
 public:
  explicit EntryNotifier(std::stop_token stop_token);

  /// Waits for the notifications, so requests must still be served.
  void stop() { threads_.stop(); }
  /// Runs `notification` once no lookup in `directory` is stalled. Otherwise it would wait for the
  /// lock that such a lookup holds shared, and all later lookups would queue behind it.
  void post_notification(InodeId directory, TaskPool::Task notification);
  /// The LOOKUP request ends when the result is destroyed.
  [[nodiscard]] std::shared_ptr<void> start_lookup(InodeId directory);

 private:
  void run_notifications(InodeId directory);
  bool has_stalled_lookup(InodeId directory);

  const std::stop_token stop_token_;
  std::mutex mutex_;
  absl::btree_multiset<std::pair<InodeId, TimePoint>> lookups_;  ///< With their start times.
  /// Has a directory while its task is queued or running.
  absl::flat_hash_map<InodeId, std::deque<TaskPool::Task>> queues_;
  TaskPool threads_;
};

}  // namespace exnode::mount
