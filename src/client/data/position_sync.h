#pragma once

#include "client/data/depot_pool.h"

// A position on a depot is what tells older metadata from a change that never happened.
namespace exnode::client {

/// Sends the latest position that this process has seen of the shard of `segment` to the segment's
/// depots. `done` runs on an I/O thread, once those that have stored it hold enough fragments to
/// read the segment, or the others have failed, as those with an older program do.
void sync_seen_position(DepotPool& depots, const pb::Segment& segment,
                        std::move_only_function<void()> done);

/// While it exists, a change of a name, size or attribute through `meta` returns only once one of a
/// few responsive depots has stored the shard's position, or all of them have failed.
class ChangePositionSync {
 public:
  ChangePositionSync(MetaClient& meta, DepotPool& depots);
  ChangePositionSync(const ChangePositionSync&) = delete;
  ChangePositionSync& operator=(const ChangePositionSync&) = delete;
  ~ChangePositionSync();

 private:
  std::vector<DepotId> select_witnesses() const;
  void sync_position(ShardId shard) const;

  MetaClient& meta_;
  DepotPool& depots_;
  const uint32_t first_depot_index_;  ///< Spreads the mounts over the depots.
};

}  // namespace exnode::client
