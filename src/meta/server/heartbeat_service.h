#pragma once

#include <map>

#include "meta/server/replica_set.h"
#include "rpc/server.h"

namespace exnode::meta {

/// Holds each client's heartbeat until there is an update for it: a revocation, a signal, a new
/// leader or a new map. Thread-safe.
class HeartbeatService {
 public:
  HeartbeatService(const client::MapCache& maps, const ReplicaSet& replicas);

  void handle_heartbeat(pb::HeartbeatRequest request, rpc::Responder<pb::HeartbeatReply> responder);
  /// `term` is 0 if this node no longer leads `shard`.
  void announce_leadership(ShardId shard, uint64_t term);
  /// Answers the heartbeats that are due. A new map makes all of them due soon.
  void tick();

 private:
  struct Poll;

  void wake_poll(Poll& poll);
  void release_poll(Poll& poll);
  /// Requires the mutex.
  void wake_polls_until(TimePoint deadline);

  const client::MapCache& maps_;
  const ReplicaSet& replicas_;
  client::DeferringMutex mutex_;
  std::multimap<TimePoint, std::shared_ptr<Poll>> polls_;  // By deadline.
  uint64_t announced_map_version_ = 0;
  TimePoint next_map_announcement_time_;
  uint64_t leadership_version_;  // Starts at random, so that it also changes with a restart.
  std::map<ShardId, uint64_t> leader_terms_;
};

}  // namespace exnode::meta
