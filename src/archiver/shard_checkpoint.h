#pragma once

#include <stop_token>

#include "meta/store/rocks_store.h"
#include "proto/backup.pb.h"

// Builds a store from the checkpoint and the change files of a shard, which are in `directory`.
namespace exnode::archiver {

/// Creates the store in `store_directory`. It verifies every byte, and shares no file.
Result<std::unique_ptr<meta::RocksStore>> restore_store(
    const std::filesystem::path& directory, const pb::ArchivedShard& shard,
    const std::filesystem::path& store_directory);

/// Adds a checkpoint that equals all files of `shard` to `directory`, and returns `shard` with only
/// that checkpoint. The table files that it keeps are hard links.
Result<pb::ArchivedShard> merge_change_files(const std::filesystem::path& directory,
                                             const pb::ArchivedShard& shard,
                                             const std::stop_token& stop_token);

}  // namespace exnode::archiver
