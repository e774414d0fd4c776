#pragma once

#include "common/config.h"
#include "meta/store/store.h"
#include "proto/backup.pb.h"

// The shard's own record that its backup is outdated is lost with the metadata, and a stopped
// archiver cannot store it. So each replica also writes it to files in its credentials_dir.
namespace exnode::meta {

/// Writes the marks that `store` has and the files lack. `command_index` is that of the command
/// that has produced `store`, or 0 if it is unknown.
Status save_outdated_marker(const MetaConfig& config, uint64_t cluster_id, ShardId shard,
                            uint64_t command_index, const Reader& store);

/// Returns why `shard` of `point` is outdated according to the node of `config`, or an empty
/// string. The cause is refutable only if the node knows of no other.
Result<std::string> find_outdated_cause(const MetaConfig& config, const pb::RestorePoint& point,
                                        ShardId shard);

}  // namespace exnode::meta
