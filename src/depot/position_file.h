#pragma once

#include <array>
#include <map>
#include <vector>

#include "common/file.h"
#include "common/ids.h"
#include "proto/lineage.pb.h"

namespace exnode::depot {

/// Stores the latest position that the depot has seen of each shard. A shard's record is rewritten
/// in place and lies within one sector, so an update is atomic and needs no free space.
class PositionFile {
 public:
  /// Reads the file in `data_directory`, if it exists. A corrupt record is logged and ignored. The
  /// first write creates the file, so that a full disk does not prevent the renewal that frees it.
  static Result<PositionFile> open(const std::filesystem::path& data_directory,
                                   const char* file_name = "shard_positions");

  /// Returns the number of shards up to the last one that has a record or the space for one.
  size_t get_record_count() const { return records_.size(); }
  /// Allocates the blocks of all records up to that of `shard`.
  Status reserve_record(ShardId shard);
  /// Makes the position durable, in the record that reserve_record() has allocated.
  Status store_position(ShardId shard, const pb::LineagePosition& position);

  /// Returns the position that every shard descends from if none is stored.
  pb::LineagePosition get_position(ShardId shard) const;
  /// The position survives a crash of the process, and after sync() also a power loss.
  Status write_position(ShardId shard, const pb::LineagePosition& position);
  Status sync();
  /// Makes the position durable. If the disk has no space for its record, renames `released_file`,
  /// an allocation that the shard has released at `position`, to a marker: an empty file whose name
  /// holds the position. That needs neither a block nor an inode (I11).
  Status commit_position(ShardId shard, const pb::LineagePosition& position,
                         const std::filesystem::path& released_file);

 private:
  struct Record {
    uint32_t version = 0;  ///< 0 if the record was never written.
    uint32_t checksum = 0;
    uint64_t generation = 0;
    uint64_t epoch_first_id = 0;
    uint64_t epoch_nonce = 0;
    uint64_t index = 0;
    uint64_t term = 0;
    std::array<uint64_t, 2> padding{};

    uint32_t compute_checksum() const;
    bool operator==(const Record&) const = default;
  };

  static Record make_record(const pb::LineagePosition& position);
  Status write_record(ShardId shard, const Record& record);
  Status load_markers();
  std::filesystem::path make_marker_path(ShardId shard, const pb::LineagePosition& position) const;
  Status write_marker(ShardId shard, const pb::LineagePosition& position,
                      const std::filesystem::path& released_file);

  std::filesystem::path path_;
  std::map<ShardId, pb::LineagePosition> markers_;
  FileDescriptor descriptor_;
  std::vector<Record> records_;  ///< By shard.
  bool has_unsynced_writes_ = false;
};

}  // namespace exnode::depot
