#pragma once

#include <map>
#include <shared_mutex>

#include "meta/server/shard_replica.h"

namespace exnode::meta {

/// The shard replicas of one node, and their stores under `directory`. Thread-safe.
class ReplicaSet final : public raft::StateMachineFactory {
 public:
  ReplicaSet(NodeContext& node, std::filesystem::path directory, size_t cache_bytes)
      : node_(node), directory_(std::move(directory)), memory_(create_store_memory(cache_bytes)) {}

  /// Opens or creates the stores of `shards` in parallel, ahead of open_state_machine().
  Status preload_stores(const std::vector<ShardId>& shards);
  /// Closes all replicas, in parallel, as each flushes its store. The Raft host must have stopped.
  void close_replicas();
  std::shared_ptr<ShardLeader> find_leader(ShardId shard) const;
  /// See ShardReplica::report_recovery. Ignores a shard that has no replica here.
  void report_recovery(ShardId shard, uint64_t rank) const;
  /// Returns whether a peer or a client has fenced the replica whose Raft status is `status`.
  bool is_fenced(ShardId shard, const raft::GroupStatus& status) const;
  bool has_inodes(ShardId shard) const;
  /// See ShardReplica::try_freeze_links. Returns false if `shard` has no replica here.
  bool try_freeze_links(ShardId shard) const;
  /// Returns null if `shard` has no store here.
  std::shared_ptr<const StoreSnapshot> find_snapshot(ShardId shard) const;
  std::map<ShardId, std::vector<std::filesystem::path>> list_table_files() const;
  /// Returns the most sessions that one of the shards with a leader on this node has.
  size_t count_sessions() const;
  void tick();
  void publish_memory_usage() const;

  Result<std::shared_ptr<raft::StateMachine>> open_state_machine(
      ShardId shard, std::shared_ptr<raft::Group> group) override;
  Status destroy_state_machine(ShardId shard) override;

 private:
  std::filesystem::path get_store_directory(ShardId shard) const {
    return directory_ / std::to_string(shard);
  }

  NodeContext& node_;
  const std::filesystem::path directory_;
  const std::shared_ptr<StoreMemory> memory_;
  mutable std::shared_mutex mutex_;
  std::map<ShardId, std::shared_ptr<RocksStore>> stores_;
  std::map<ShardId, std::shared_ptr<ShardReplica>> replicas_;
};

}  // namespace exnode::meta
