#include "meta/recovery/snapshot_repair.h"

#include <map>
#include <set>

#include "protocol/operations/snapshots.h"

namespace exnode::meta {

Result<pb::RepairNamespaceRequest> compare_snapshots(client::MetaClient& client,
                                                     const client::CallOptions& options,
                                                     bool may_catalog_return) {
  // Every shard has cut a snapshot before the catalog lists it, so the catalog is read first.
  const auto catalog = TRY(client.call(op::kListSnapshots, kRootShard, {}, options));
  pb::RepairNamespaceRequest request;
  std::map<uint64_t, std::set<ShardId>> holders;  // By snapshot ID.
  for (ShardId shard = 0; shard < client.get_cluster()->get_shard_count(); ++shard) {
    const auto state = TRY(client.call(op::kGetShardSnapshots, shard, {}, options));
    for (const pb::ShardSnapshots::Snapshot& snapshot : state.snapshots()) {
      if (!snapshot.is_deleted()) holders[snapshot.id()].insert(shard);
    }
  }
  if (!may_catalog_return && !holders.empty())
    request.set_last_snapshot_id(holders.rbegin()->first);
  for (const pb::SnapshotInfo& snapshot : catalog.snapshots()) {
    const std::set<ShardId>& shards = holders[snapshot.id()];
    // One from before format version 5 has no `shard_count`, but shard IDs are dense.
    if (shards.empty() || shards.size() < std::max(snapshot.shard_count(), *shards.rbegin() + 1))
      request.add_damaged_snapshots(snapshot.id());
  }
  return request;
}

}  // namespace exnode::meta
