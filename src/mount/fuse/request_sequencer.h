#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>

#include "common/clock.h"
#include "common/ids.h"

namespace exnode::mount {

/// Restores the order of the requests on one inode that the kernel has queued without waiting for
/// their replies, and that different threads receive. Thread-safe.
class RequestSequencer {
 public:
  /// An inode, and a number that ascends in the kernel's order.
  using Position = std::pair<InodeId, uint64_t>;

  /// Calls `receive`, which takes at most one request from the kernel's queue without blocking, and
  /// returns its position if it has one. That must then be passed to finish_request.
  std::optional<Position> receive_request(absl::FunctionRef<std::optional<Position>()> receive);
  /// Waits for the calls of receive_request in progress.
  void wait_for_receivers();
  /// Waits until the requests that the kernel queued before `position` have finished. Returns false
  /// if they already had.
  bool wait_for_predecessors(Position position);
  /// The same, but returns false if some have not finished at `deadline`.
  bool wait_for_predecessors_until(Position position, TimePoint deadline);
  bool is_pending(Position position);
  void finish_request(Position position);

 private:
  /// Requires `mutex_`.
  bool is_first(Position position) const;

  /// The calls of receive_request in progress. New ones use the counter that no thread waits for.
  std::array<std::atomic<int>, 2> receiver_counts_{};
  std::atomic<size_t> counter_index_ = 0;
  std::mutex mutex_;
  std::condition_variable finished_;
  absl::btree_multiset<Position> positions_;
};

}  // namespace exnode::mount
