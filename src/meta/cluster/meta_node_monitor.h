#pragma once

#include <map>

#include "client/operations/cluster.h"
#include "meta/leader_service.h"

namespace exnode::meta {

/// Maintains MetaNodeInfo.is_down from the nodes' heartbeats, on the first shard only, and reports
/// each shard's lagging replicas.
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
  };

  LeaderContext& context_;
  std::map<NodeId, Observation> nodes_;
  bool is_updating_ = false;
};

}  // namespace exnode::meta
