#pragma once

#include <map>

#include "meta/server/replica_set.h"
#include "rpc/server.h"

namespace exnode::meta {

/// Holds each client's heartbeat until there is an update for it: a revocation, a signal, a new
/// leader or a new map. Thread-safe.
class HeartbeatService {
 public:
  /// From this many sessions on one shard, the node offers meta_protocol::kLongRenewalHoldTime.
  static constexpr size_t kMinLongHoldSessionCount = 128;

  /// `reply_runtime` sends the replies of bursts, and must stop before this object is destroyed.
  HeartbeatService(const client::MapCache& maps, const ReplicaSet& replicas,
                   rpc::Runtime& reply_runtime,
                   size_t min_long_hold_session_count = kMinLongHoldSessionCount);

  void handle_heartbeat(pb::HeartbeatRequest request, rpc::Responder<pb::HeartbeatReply> responder);
  /// `term` is 0 if this node no longer leads `shard`.
  void announce_leadership(ShardId shard, uint64_t term);
  /// Answers the heartbeats that are due. A new map makes all of them due soon.
  void tick();
  /// Returns ReplicaSet::count_sessions as of the last tick. Lock-free.
  size_t get_session_count() const { return session_count_; }

 private:
  struct Poll;

  /// Answers on the calling thread, unless that would delay its requests or commands for long.
  void handle_update(std::shared_ptr<Poll> poll);
  void wake_poll(Poll& poll);
  void release_poll(Poll& poll);
  /// Requires the mutex.
  void wake_polls_until(TimePoint deadline);

  const client::MapCache& maps_;
  const ReplicaSet& replicas_;
  rpc::Runtime& reply_runtime_;
  const size_t min_long_hold_session_count_;
  std::atomic<size_t> session_count_ = 0;
  client::DeferringMutex mutex_;
  std::multimap<TimePoint, std::shared_ptr<Poll>> polls_;  // By deadline.
  TimePoint burst_end_time_;
  int burst_size_ = 0;
  uint64_t announced_map_version_ = 0;
  TimePoint next_map_announcement_time_;
  uint64_t leadership_version_;
  const uint32_t incarnation_;
  std::map<ShardId, uint64_t> leader_terms_;
};

}  // namespace exnode::meta
