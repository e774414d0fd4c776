#pragma once

#include <filesystem>

#include "common/error.h"
#include "common/ids.h"
#include "proto/backup.pb.h"

// An archive is a directory with the file `restore_point`, which names and checksums all other
// files. Replacing that file commits a restore point.
namespace exnode::archiver {

/// Differs from the names in the data_dir of other daemons, as the archiver deletes files in it.
inline constexpr const char* kShardsDirectoryName = "archived_shards";

inline std::filesystem::path get_shard_directory(const std::filesystem::path& archive_directory,
                                                 ShardId shard) {
  return archive_directory / kShardsDirectoryName / std::to_string(shard);
}

Status save_restore_point(const std::filesystem::path& archive_directory,
                          const pb::RestorePoint& point);

/// Fails with kNotFound, kCorrupt, kUnsupportedVersion or kIo.
Result<pb::RestorePoint> load_restore_point(const std::filesystem::path& archive_directory);

/// Returns text such as "2027-01-09 17:21:29 UTC (3h 20m ago)".
std::string format_restore_time(const pb::RestorePoint& point);

}  // namespace exnode::archiver
