#pragma once

#include <map>
#include <mutex>

#include "common/ids.h"
#include "exnode/lineage_position.h"

namespace exnode::client {

/// The latest position of each shard that a client has seen. Thread-safe.
class SeenPositions {
 public:
  void add_position(uint64_t cluster_id, ShardId shard, const pb::LineagePosition& position) {
    if (position.index() == 0) return;
    const std::lock_guard lock(mutex_);
    cluster_id_ = cluster_id;
    advance_position(positions_[shard], position);
  }

  pb::SeenPositions get_positions() const {
    const std::lock_guard lock(mutex_);
    pb::SeenPositions message;
    message.set_cluster_id(cluster_id_);
    for (const auto& [shard, position] : positions_) {
      auto& entry = *message.add_shards();
      entry.set_shard(shard);
      *entry.mutable_position() = position;
    }
    return message;
  }

 private:
  mutable std::mutex mutex_;
  uint64_t cluster_id_ = 0;
  std::map<ShardId, pb::LineagePosition> positions_;
};

}  // namespace exnode::client
