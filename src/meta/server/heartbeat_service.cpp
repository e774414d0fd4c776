#include "meta/server/heartbeat_service.h"

#include "common/metrics.h"
#include "common/random.h"
#include "protocol/meta_protocol.h"

namespace exnode::meta {

struct HeartbeatService::Poll {
  struct Session {
    const pb::SessionHeartbeat* heartbeat;
    std::weak_ptr<ShardLeader> leader;
    bool is_renewed;
  };

  pb::HeartbeatRequest request;
  rpc::Responder<pb::HeartbeatReply> responder;
  std::vector<Session> sessions;
  std::atomic<bool> is_woken = false;
  /// The reply waits for two things: the end of the request's processing, and the first wake-up.
  std::atomic<int> hold_count = 2;
};

HeartbeatService::HeartbeatService(const client::MapCache& maps, const ReplicaSet& replicas)
    : maps_(maps), replicas_(replicas), leadership_version_(generate_random_id()) {}

void HeartbeatService::handle_heartbeat(pb::HeartbeatRequest request,
                                        rpc::Responder<pb::HeartbeatReply> responder) {
  const auto poll = std::make_shared<Poll>(std::move(request), std::move(responder));
  // A rank stops a shard, so it counts only from a client that has this cluster's map.
  if (poll->request.cluster_id() != 0 && poll->request.cluster_id() == maps_.get_cluster_id()) {
    for (const auto& [shard, rank] : poll->request.recovery_ranks()) {
      replicas_.report_recovery(shard, rank);
    }
  }
  Duration hold_time = meta_protocol::kIdleHoldTime;
  for (const pb::SessionHeartbeat& heartbeat : poll->request.sessions()) {
    const auto leader = replicas_.find_leader(get_shard(heartbeat.session()));
    bool is_renewed = false;
    if (leader && leader->get_term() == heartbeat.term()) {
      is_renewed = leader->record_heartbeat(heartbeat, [this, weak = std::weak_ptr(poll)] {
        if (const auto strong = weak.lock()) wake_poll(*strong);
      });
      poll->sessions.push_back({&heartbeat, leader, is_renewed});
    }
    // Without a renewal, the next tick answers, so that the client soon asks again.
    hold_time = std::min(hold_time, is_renewed ? meta_protocol::kRenewalHoldTime : Duration());
  }
  std::unique_lock lock(mutex_);
  const bool has_news = poll->request.leadership_version() != leadership_version_ ||
                        poll->request.map_version() < announced_map_version_;
  if (!has_news && !poll->is_woken) polls_.emplace(Clock::now() + hold_time, poll);
  lock.unlock();
  if (has_news) wake_poll(*poll);
  release_poll(*poll);
}

void HeartbeatService::wake_poll(Poll& poll) {
  if (!poll.is_woken.exchange(true)) release_poll(poll);
}

void HeartbeatService::release_poll(Poll& poll) {
  static auto& revocation_count =
      get_counter("exnode_meta_revocations_total", "Cache lease revocations sent to clients");
  if (--poll.hold_count > 0) return;
  pb::HeartbeatReply reply;
  for (const Poll::Session& session : poll.sessions) {
    const auto leader = session.leader.lock();
    if (!leader) continue;
    pb::SessionUpdate& update = *reply.add_sessions();
    update.set_session(session.heartbeat->session());
    update.set_term(leader->get_term());
    update.set_is_renewed(session.is_renewed);
    leader->fill_update(*session.heartbeat, update);
    if (update.revoked_size() > 0) revocation_count.Increment(update.revoked_size());
  }
  if (const auto view = maps_.get_view()) {
    reply.set_map_version(view->get_map().version());
    reply.set_map_recovery_rank(view->get_map().recovery_rank());
  }
  {
    const std::lock_guard lock(mutex_);
    reply.set_leadership_version(leadership_version_);
    if (poll.request.leadership_version() != leadership_version_) {
      reply.mutable_leader_terms()->insert(leader_terms_.begin(), leader_terms_.end());
    }
  }
  poll.responder.respond(reply);
}

void HeartbeatService::announce_leadership(ShardId shard, uint64_t term) {
  const std::lock_guard lock(mutex_);
  leader_terms_[shard] = term;
  if (term == 0) leader_terms_.erase(shard);
  ++leadership_version_;
  get_gauge("exnode_meta_led_shards", "Shards that this node leads").Set(leader_terms_.size());
  wake_polls_until(TimePoint::max());
}

void HeartbeatService::tick() {
  const auto view = maps_.get_view();
  const TimePoint now = Clock::now();
  const std::lock_guard lock(mutex_);
  if (!view || view->get_map().version() == announced_map_version_ ||
      now < next_map_announcement_time_) {
    return wake_polls_until(now);
  }
  announced_map_version_ = view->get_map().version();
  next_map_announcement_time_ =
      now + view->get_map().depots_size() * meta_protocol::kMapIntervalPerDepot;
  wake_polls_until(TimePoint::max());
}

void HeartbeatService::wake_polls_until(TimePoint deadline) {
  while (!polls_.empty() && polls_.begin()->first <= deadline) {
    mutex_.defer([this, due = polls_.extract(polls_.begin())] { wake_poll(*due.mapped()); });
  }
}

}  // namespace exnode::meta
