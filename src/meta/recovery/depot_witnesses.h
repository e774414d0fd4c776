#pragma once

#include <map>
#include <mutex>

#include "client/meta/map_cache.h"
#include "raft/witness_provider.h"
#include "rpc/channel.h"

namespace exnode::meta {

/// Offers the depots of the cluster map to the node's Raft groups as witnesses. Thread-safe.
class DepotWitnesses final : public raft::WitnessProvider {
 public:
  DepotWitnesses(const client::MapCache& maps, rpc::Runtime& runtime, rpc::Credentials credentials)
      : maps_(maps), runtime_(runtime), credentials_(std::move(credentials)) {}

  std::vector<DepotId> select_witnesses(ShardId shard, const std::vector<DepotId>& current,
                                        const std::set<DepotId>& excluded) override;
  bool is_upgrade_pending() const override;
  std::vector<NodeId> list_known_nodes() const override;
  bool is_just_recovered(ShardId shard) const override;
  void send_request(const pb::WitnessRequest& request, Callback callback) override;

  /// Call it before the Raft host opens. See load_saved_nodes() and complete_forced_recovery().
  void set_start_state(std::vector<pb::MetaNodeInfo> saved_nodes,
                       std::vector<ShardId> recovered_shards) {
    saved_nodes_ = std::move(saved_nodes);
    recovered_shards_ = std::move(recovered_shards);
  }
  /// If `status` shows that `shard` waits because of its witnesses, logs the cause every 10 s.
  void log_wait(ShardId shard, const raft::GroupStatus& status);

 private:
  /// The last selection of a shard, with the map version, members and exclusions that led to it.
  struct Selection {
    std::tuple<uint64_t, std::vector<DepotId>, std::set<DepotId>> inputs;
    std::vector<DepotId> depots;
  };

  /// Returns null if the cluster map has no address of `id`.
  std::shared_ptr<rpc::Channel> get_channel(DepotId id);

  const client::MapCache& maps_;
  rpc::Runtime& runtime_;
  const rpc::Credentials credentials_;
  std::vector<pb::MetaNodeInfo> saved_nodes_;
  std::vector<ShardId> recovered_shards_;
  std::mutex mutex_;
  std::map<DepotId, std::shared_ptr<rpc::Channel>> channels_;
  std::map<ShardId, Selection> selections_;
  std::map<ShardId, TimePoint> next_warning_times_;
};

}  // namespace exnode::meta
