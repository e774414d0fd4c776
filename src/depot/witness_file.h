#pragma once

#include <mutex>
#include <vector>

#include "common/file.h"
#include "proto/witness.pb.h"

namespace exnode::depot {

/// The records that a depot keeps as a witness of shards, one for each witness set. A record is
/// rewritten in place and lies within one sector, so an update is atomic and needs no free space.
/// Losing a record is safe: the depot then stops answering for that set. Thread-safe.
class WitnessFile {
 public:
  /// A further set of one shard replaces the record that was used least recently.
  static constexpr size_t kMaxSetCount = 8;

  /// Does no I/O. The first request that creates a record also creates the file.
  explicit WitnessFile(const std::filesystem::path& data_directory)
      : path_(data_directory / "witness_records") {}

  /// See pb::WitnessRequest. Blocks until the result is durable.
  Result<pb::WitnessRecord> update_record(const pb::WitnessRequest& request);

 private:
  struct Record {
    uint32_t version = 0;  ///< 0 if the slot is free.
    uint32_t checksum = 0;
    uint64_t shard = 0;
    uint64_t set_id = 0;
    uint64_t last_use = 0;  ///< Orders the records by their last requests.
    uint64_t term = 0;
    uint64_t entry_term = 0;
    uint64_t entry_index = 0;
    uint64_t padding = 0;

    std::string_view get_bytes() const;
    uint32_t compute_checksum() const;
  };
  struct Slot {
    Record record;
    bool is_durable = false;  ///< A loaded record may be only in the page cache.
  };

  Status load_file();
  /// Returns the index of the slot of the request's set.
  Result<size_t> find_slot(const pb::WitnessRequest& request);

  const std::filesystem::path path_;
  std::mutex mutex_;
  std::vector<Slot> slots_;
  uint64_t last_use_ = 0;
};

}  // namespace exnode::depot
