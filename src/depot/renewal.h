#pragma once

#include <atomic>
#include <thread>

#include "client/meta/meta_client.h"
#include "client/meta/seen_positions.h"
#include "depot/disk_store.h"
#include "depot/position_file.h"
#include "depot/shard_clocks.h"

namespace exnode::depot {

/// Renews a depot's leases with every shard on its own thread, deletes the allocations that shards
/// release, and reports missing, shortened and damaged ones. Destruction stops it.
class LeaseRenewer {
 public:
  /// `cluster_id` and `depot` are the identity stored on the depot's disk. `store`, `meta`,
  /// `clocks` and `seen_positions` must outlive this object.
  LeaseRenewer(DiskStore& store, client::MetaClient& meta, ShardClocks& clocks,
               PositionFile positions, client::SeenPositions& seen_positions, uint64_t cluster_id,
               DepotId depot);

  /// Returns when the thread should start its next rounds. It stays in the past if the thread
  /// hangs.
  TimePoint get_due_time() const { return due_time_; }
  /// Returns whether it keeps released allocations because it cannot store their shard's position.
  bool is_release_blocked() const { return is_release_blocked_; }
  /// Returns whether a round with each shard has ended, with its damage reports.
  bool has_checked_allocations() const { return has_checked_allocations_; }

 private:
  std::atomic<TimePoint> due_time_ = Clock::now();
  std::atomic<bool> is_release_blocked_ = false;
  std::atomic<bool> has_checked_allocations_ = false;
  std::jthread thread_;
};

}  // namespace exnode::depot
