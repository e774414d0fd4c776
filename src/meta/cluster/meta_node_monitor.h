#pragma once

#include <map>

#include "meta/leader_service.h"
#include "protocol/operations/cluster.h"

namespace exnode::meta {

/// On the first shard, maintains MetaNodeInfo.is_down and the cluster's format version from the
/// nodes' heartbeats. On each shard, adopts that version and reports the lagging replicas.
class MetaNodeMonitor final : public LeaderService {
 public:
  static constexpr Duration kHeartbeatInterval = 500ms;
  static constexpr Duration kDownTimeout = 3s;

  explicit MetaNodeMonitor(LeaderContext& context) : context_(context) {}

  void tick() override;
  void handle_heartbeat(const Caller& caller, pb::MetaNodeHeartbeatRequest request,
                        ReplyCallback<pb::Empty> callback);
  void list_lagging_replicas(const Caller& caller, pb::Empty request,
                             ReplyCallback<pb::LaggingReplicas> callback);

 private:
  struct Observation {
    TimePoint silent_since;
    bool has_heartbeat = false;
    uint32_t format_version = 0;
    std::vector<ShardId> fenced_shards;
    std::vector<ShardId> corrupt_shards;
    bool is_slow = false;
  };

  void update_down_nodes(const pb::ClusterMap& map);
  /// Proposes `operation` if `version` is above `current_version`.
  void raise_format(const op::Operation<pb::FormatVersion, pb::Empty>& operation,
                    uint32_t current_version, uint32_t version);

  LeaderContext& context_;
  std::map<NodeId, Observation> nodes_;
  uint32_t shard_format_version_ = 1;
  bool is_updating_ = false;
};

}  // namespace exnode::meta
