#pragma once

#include "common/config.h"
#include "meta/store/store.h"
#include "proto/backup.pb.h"

// The shard's own record that its backup is outdated is lost with the metadata, and a stopped
// archiver cannot store it. So each replica also writes it to a file in its credentials_dir.
namespace exnode::meta {

/// Records that the command at `command_index` has ended the backup's hold. `store` is the state
/// after that command.
Status save_outdated_marker(const MetaConfig& config, uint64_t cluster_id, ShardId shard,
                            uint64_t command_index, const Reader& store);

/// Returns why `point` is outdated according to the node of `config`, or an empty string.
Result<std::string> find_outdated_cause(const MetaConfig& config, const pb::RestorePoint& point);

}  // namespace exnode::meta
