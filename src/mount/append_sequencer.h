#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>

#include "common/ids.h"

namespace exnode::mount {

/// Orders the requests of one O_APPEND write. The kernel queues those of an asynchronous write all
/// at once, and different threads receive them. It holds the inode's lock until they end, so the
/// appends in progress on a file belong to one write, and their offsets give their order.
/// Thread-safe.
class AppendSequencer {
 public:
  /// An inode, and the offset that the kernel has assumed.
  using Append = std::pair<InodeId, uint64_t>;

  /// Calls `receive`, which takes at most one request from the kernel's queue without blocking, and
  /// returns it if it is an append. That must then be passed to finish_append.
  std::optional<Append> receive_request(absl::FunctionRef<std::optional<Append>()> receive);
  /// Waits until the appends that the kernel queued before `append` have finished.
  void wait_for_predecessors(Append append);
  void finish_append(Append append);

 private:
  /// The calls of receive_request in progress. New ones use the counter that no thread waits for.
  std::array<std::atomic<int>, 2> receiver_counts_{};
  std::atomic<size_t> counter_index_ = 0;
  std::mutex mutex_;
  std::condition_variable finished_;
  absl::btree_multiset<Append> appends_;
};

}  // namespace exnode::mount
