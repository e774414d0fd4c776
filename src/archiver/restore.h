#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "common/config.h"
#include "common/file.h"
#include "meta/store/store.h"
#include "proto/backup.pb.h"
#include "proto/cluster_map.pb.h"

namespace exnode::archiver {

/// An archive that no archiver changes while this object exists.
struct LockedArchive {
  /// Writes nothing, so `directory` may be read-only. kBusy while an archiver runs on it.
  static Result<LockedArchive> open(const std::filesystem::path& directory);

  /// Reads every byte of the restore point.
  Status verify_files() const;
  /// Returns `shards`, or all shards if it is empty. Fails if the archive lacks one.
  Result<std::set<ShardId>> select_shards(const std::vector<ShardId>& shards) const;

  std::filesystem::path directory;
  FileDescriptor lock;
  pb::RestorePoint point;
};

/// Fails if a metadata node of `config.meta_addresses` runs with a replica of `shards` that a
/// restore of `archive` would fence or contradict.
Status check_no_running_metadata(const LockedArchive& archive, const MetaConfig& config,
                                 const std::set<ShardId>& shards);

/// Gets each shard as it was archived, and may refuse it. Runs on several threads.
using ShardCheck = absl::FunctionRef<Status(ShardId, const meta::Reader&, const pb::ClusterMap&)>;

/// Fills the empty `config.data_dir` with the replicas of `shards` that the archived cluster map
/// assigns to the node, and returns their shards. All nodes that restore one restore point get
/// equal replicas, and those fence every earlier replica. A failure leaves `config.data_dir` empty.
Result<std::vector<ShardId>> restore_meta_node(const LockedArchive& archive,
                                               const MetaConfig& config,
                                               const std::set<ShardId>& shards,
                                               ShardCheck check_shard);

}  // namespace exnode::archiver
