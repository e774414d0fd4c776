#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <tuple>
#include <vector>

#include "common/error.h"
#include "common/ids.h"
#include "depot/position_file.h"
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
  /// Allocates the slot of `shard` for store_in_slot(), if the disk has the space.
  void reserve_slot(ShardId shard);
  /// Makes an added position durable without any free space. Fails while the shard's only slot
  /// holds an unconfirmed position of another epoch.
  Status store_in_slot(ShardId shard, const pb::LineagePosition& position);

 private:
  using EpochKey = std::tuple<uint64_t, uint64_t, uint64_t>;

  static EpochKey make_epoch_key(const pb::LineagePosition& position) {
    return {position.generation(), position.epoch_first_id(), position.epoch_nonce()};
  }

  std::mutex slot_mutex_;  ///< Is locked before `mutex_`, and held during I/O.
  PositionFile slots_;
  mutable std::mutex mutex_;
  std::map<ShardId, std::map<EpochKey, pb::LineagePosition>> shards_;
};

}  // namespace exnode::depot
