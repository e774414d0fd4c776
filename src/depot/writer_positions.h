#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <tuple>
#include <vector>

#include "common/error.h"
#include "common/ids.h"
#include "proto/lineage.pb.h"

namespace exnode::depot {

/// The positions that arrived with appends, until their shard confirms that it has passed through
/// them. Keeps the highest of each epoch, as a later epoch may belong to a restored copy.
/// Thread-safe.
class WriterPositions {
 public:
  void add_position(ShardId shard, const pb::LineagePosition& position);
  std::vector<pb::LineagePosition> list_positions(ShardId shard) const;
  /// Removes the position of the epoch of `confirmed`, unless it has advanced beyond it.
  void remove_position(ShardId shard, const pb::LineagePosition& confirmed);

  /// Adds the positions stored in `data_directory`. A corrupt file is logged and ignored.
  Status load_file(const std::filesystem::path& data_directory);
  /// Writes nothing if there is no position. One thread at a time.
  Status save_file(const std::filesystem::path& data_directory) const;

 private:
  using EpochKey = std::tuple<uint64_t, uint64_t, uint64_t>;

  static EpochKey make_epoch_key(const pb::LineagePosition& position) {
    return {position.generation(), position.epoch_first_id(), position.epoch_nonce()};
  }

  mutable std::mutex mutex_;
  std::map<ShardId, std::map<EpochKey, pb::LineagePosition>> shards_;
};

}  // namespace exnode::depot
