#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <mutex>
#include <optional>
#include <span>

#include "common/ids.h"
#include "common/inheriting_mutex.h"
#include "exnode/checksums.h"

namespace exnode::depot {

/// Keeps recent checksum blocks that were written directly, and so are not in the page cache.
/// Without it, a read of their groups would cost a disk a second request. Thread-safe.
class ChecksumCache {
 public:
  /// A group's checksums as its file stores them.
  using Block = std::array<uint32_t, kChecksumGroupSize / kChecksumBlockSize>;

  /// The default takes 16 MiB and covers 16 GiB.
  explicit ChecksumCache(size_t max_block_count = 4096) : max_block_count_(max_block_count) {}

  /// In all methods, `offset` is the allocation offset of the first block that `checksums` covers,
  /// and they lie in one group.
  void add_block(AllocationId id, uint64_t offset, std::span<const uint32_t> checksums);
  /// If the group's block is cached, updates and returns it. Call it for every other write.
  std::optional<Block> update_block(AllocationId id, uint64_t offset,
                                    std::span<const uint32_t> checksums);
  /// Returns whether the group's block is cached.
  bool read_checksums(AllocationId id, uint64_t offset, std::span<uint32_t> checksums);

 private:
  using Key = std::pair<AllocationId, uint64_t>;
  using LruList = std::list<std::pair<Key, Block>>;

  Block* find_block(AllocationId id, uint64_t offset);

  const size_t max_block_count_;
  InheritingMutex mutex_;
  LruList blocks_;  // Most recently used first.
  absl::flat_hash_map<Key, LruList::iterator> positions_;
};

}  // namespace exnode::depot
