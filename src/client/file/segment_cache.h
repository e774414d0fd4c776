#pragma once

#include <absl/container/btree_map.h>

#include <list>
#include <memory>
#include <mutex>
#include <optional>

#include "common/buffer.h"
#include "common/clock.h"
#include "common/ids.h"

namespace exnode::client {

class SharedTransfer;

/// The bytes that recent reads have received, by segment and segment offset. Those never change
/// (I1), so nothing is invalidated: a read finds them through a layout that its lease covers.
/// Evicts in LRU order. Thread-safe.
class SegmentCache {
 public:
  /// The kernel cannot reclaim this memory, so it is returned once it is not used.
  static constexpr Duration kMaxIdleTime = 30s;
  /// The approximate memory of a transfer besides its bytes.
  static constexpr size_t kOverheadBytes = 4096;

  /// Transfers of this size come from streams, and are kept only while the cache is under half
  /// full. A scan then evicts nothing and recycles its buffers (journal/kernel-caching.md).
  static constexpr size_t kMinStreamBytes = 256 * kKiB;

  /// A finished transfer of the segment offsets [begin, end).
  struct CachedTransfer {
    uint64_t begin = 0;
    uint64_t end = 0;
    std::shared_ptr<SharedTransfer> transfer;
  };

  explicit SegmentCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  /// Returns a transfer that has the byte at `offset`.
  std::optional<CachedTransfer> find_transfer(SegmentId segment, uint64_t offset);
  void add_transfer(SegmentId segment, CachedTransfer transfer);
  void evict_idle_transfers(TimePoint now);

 private:
  struct Entry {
    SegmentId segment = 0;
    CachedTransfer range;
    TimePoint last_use_time;
  };
  using EntryList = std::list<Entry>;

  /// Moves `entry` to `evicted`, so that its memory is freed outside the lock.
  void evict_entry(EntryList::iterator entry, EntryList& evicted);

  const size_t capacity_bytes_;
  std::mutex mutex_;
  EntryList entries_;  ///< The most recently used first.
  /// By segment and end offset. No range contains another, so their begin offsets ascend too.
  absl::btree_map<std::pair<SegmentId, uint64_t>, EntryList::iterator> index_;
  size_t used_bytes_ = 0;
};

}  // namespace exnode::client
