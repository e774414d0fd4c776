#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/error.h"
#include "common/ids.h"
#include "depot/writer_positions.h"

namespace exnode::depot {

struct AllocationInfo {
  AllocationId id = 0;
  uint64_t length = 0;  ///< Bytes appended so far, synced or not. Never decreases while running.
  bool is_damaged = false;  ///< A checksum mismatch, read error or failed sync was observed.

  bool operator==(const AllocationInfo&) const = default;
};

/// A depot's allocations, as lease renewal sees them. Thread-safe. An append is visible here before
/// it is acknowledged.
class AllocationStore {
 public:
  virtual ~AllocationStore() = default;

  /// Returns, in order, the shards that have at least one allocation here.
  virtual std::vector<ShardId> list_shards() const = 0;

  /// Returns up to `limit` allocations of `shard` whose ID is at least `start`, in ID order.
  virtual std::vector<AllocationInfo> list_allocations(ShardId shard, AllocationId start,
                                                       size_t limit) const = 0;

  virtual std::optional<AllocationInfo> find_allocation(AllocationId id) const = 0;

  /// Returns, in ID order, the current state of each allocation that was created, grew or became
  /// damaged since the previous call. Those found at start-up and released ones are not included.
  virtual std::vector<AllocationInfo> take_changed_allocations() = 0;

  /// Deletes allocations and ignores absent ones. Call it only on the owning shard's word (I6).
  /// Blocks on the disk, so it must not run on an I/O thread. A crash may undo a deletion.
  virtual Status release_allocations(std::span<const AllocationId> ids) = 0;

  /// Frees the disk space that a crash or a failed append has left past the allocation's length, if
  /// it is known to have such a tail. Call it only if the shard states that no later byte can be
  /// committed (I6). The allocation then refuses appends. Blocks on the disk.
  virtual void remove_tail(AllocationId id) = 0;

  /// Includes the position of every acknowledged sync that no shard has confirmed yet.
  virtual WriterPositions& get_writer_positions() = 0;
};

}  // namespace exnode::depot
