#pragma once

#include <set>

#include "meta/server/replica_set.h"

namespace exnode::meta {

/// The positions that depots, mounts and migrators had seen when they connected to this node. They
/// reveal a majority on old disks; see raft::ElectionGuard. Thread-safe.
class SeenPositionTable {
 public:
  SeenPositionTable(const client::MapCache& maps, const ReplicaSet& replicas)
      : maps_(maps), replicas_(replicas) {}

  void add_report(const rpc::Identity& client, const pb::SeenPositions& positions);
  /// Records the version of a client's map of this cluster.
  void add_map_version(uint64_t version);
  uint64_t get_highest_map_version() const { return highest_map_version_; }
  /// A raft::SeenEntryLookup.
  std::optional<raft::EntryId> find_seen_entry(ShardId shard);
  /// Returns whether the depots have reported, and `snapshot` of `shard` has passed through the
  /// latest reported position.
  bool confirms_state(ShardId shard, const StoreSnapshot& snapshot);
  /// Returns the time of the depot's first report.
  std::optional<TimePoint> find_report_time(const std::string& depot_name);
  /// Returns whether a mount, migrator, archiver or administrator of that name has reported.
  bool has_client_reported(const std::string& name);

 private:
  bool has_enough_reports() const;

  const client::MapCache& maps_;
  const ReplicaSet& replicas_;
  std::atomic<uint64_t> highest_map_version_ = 0;
  std::mutex mutex_;
  std::map<std::string, TimePoint> depot_report_times_;
  std::set<std::string> client_names_;
  std::optional<TimePoint> first_report_time_;
  std::map<ShardId, pb::LineagePosition> positions_;
};

}  // namespace exnode::meta
