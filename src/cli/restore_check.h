#pragma once

#include <mutex>
#include <span>

#include "archiver/fragment_check.h"
#include "cli/local_cluster/manifest.h"
#include "proto/backup.pb.h"

namespace exnode::cli {

/// Returns a lister that opens the data_dir of each depot of a stopped local cluster, at its first
/// call.
archiver::AllocationLister create_local_lister(const Manifest& manifest, uint64_t cluster_id);

/// Refuses a restore point whose files could not all be read, unless `may_use_outdated` is set.
class RestoreCheck {
 public:
  RestoreCheck(const pb::RestorePoint& point, bool may_use_outdated,
               archiver::AllocationLister lister)
      : point_(point), may_use_outdated_(may_use_outdated), lister_(std::move(lister)) {}

  /// Checks the outdated marks that `nodes` have for `shards`. Call it first.
  Status check_marks(const std::set<ShardId>& shards, std::span<const MetaConfig> nodes);
  /// Compares the archived `store` with the depots, once for each shard. Thread-safe.
  Status check_shard(ShardId shard, const meta::Reader& store, const pb::ClusterMap& map);

 private:
  /// Does not ask a depot again after a failure, which may have taken a timeout.
  Result<archiver::IntactLengths> list_allocations(const pb::DepotInfo& depot, ShardId shard);
  std::unexpected<Error> make_refusal(std::string_view cause, std::string_view remedy = "") const;

  const pb::RestorePoint& point_;
  const bool may_use_outdated_;
  const archiver::AllocationLister lister_;
  std::map<ShardId, std::string> refutable_causes_;  ///< These decide if no depot answers.
  std::mutex mutex_;
  std::set<ShardId> checked_shards_;
  std::map<DepotId, Error> depot_errors_;
  std::once_flag warning_flag_;
};

}  // namespace exnode::cli
