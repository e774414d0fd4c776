#pragma once

#include <mutex>

#include "common/ids.h"
#include "exnode/lineage_position.h"

namespace exnode::client {

/// The latest position of each shard that a depot has stored. Thread-safe.
class SeenPositions {
 public:
  void add_position(uint64_t cluster_id, ShardId shard, const pb::LineagePosition& position) {
    if (position.index() == 0) return;
    const std::lock_guard lock(mutex_);
    positions_.set_cluster_id(cluster_id);
    advance_position((*positions_.mutable_shards())[shard], position);
  }

  pb::SeenPositions get_positions() const {
    const std::lock_guard lock(mutex_);
    return positions_;
  }

 private:
  mutable std::mutex mutex_;
  pb::SeenPositions positions_;
};

}  // namespace exnode::client
