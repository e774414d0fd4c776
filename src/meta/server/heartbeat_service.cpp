#include "meta/server/heartbeat_service.h"

#include <ranges>

#include "common/hash.h"
#include "common/metrics.h"
#include "protocol/leadership_version.h"
#include "protocol/meta_protocol.h"

namespace exnode::meta {
namespace {

/// After a heartbeat without a renewal, the client soon asks again.
constexpr Duration kUnrenewedHoldTime = 20ms;
/// A new map wakes this many heartbeats at once, and as many after each further interval.
constexpr int kAnnouncementBatchSize = 32;
constexpr Duration kAnnouncementInterval = 10ms;
/// Further updates within one interval are a burst, as when all mounts hold a changed record.
constexpr int kMaxInlineReplyCount = 32;
constexpr Duration kBurstInterval = 2ms;

/// Gives each session a fixed phase in the period, so that an announcement to all clients does not
/// leave their heartbeats synchronized.
Duration get_renewal_hold_time(SessionId session, bool is_long, TimePoint now) {
  const Duration period =
      is_long ? meta_protocol::kLongRenewalHoldTime : meta_protocol::kRenewalHoldTime;
  const Duration phase(mix_bits(session) % period.count());
  return period - (now.time_since_epoch() + phase) % period;
}

}  // namespace

struct HeartbeatService::Poll {
  struct Session {
    const pb::SessionHeartbeat* heartbeat;
    std::weak_ptr<ShardLeader> leader;
    bool is_renewed;
  };

  pb::HeartbeatRequest request;
  rpc::Responder<pb::HeartbeatReply> responder;
  TimePoint arrival_time = Clock::now();
  std::vector<Session> sessions;
  std::atomic<bool> is_woken = false;
  /// The reply waits for two things: the end of the request's processing, and the first wake-up.
  std::atomic<int> hold_count = 2;
};

HeartbeatService::HeartbeatService(const client::MapCache& maps, const ReplicaSet& replicas,
                                   rpc::Runtime& reply_runtime, size_t min_long_hold_session_count)
    : maps_(maps),
      replicas_(replicas),
      reply_runtime_(reply_runtime),
      min_long_hold_session_count_(min_long_hold_session_count),
      leadership_version_(meta_protocol::generate_leadership_version()),
      incarnation_(meta_protocol::get_incarnation(leadership_version_)) {}

void HeartbeatService::handle_heartbeat(pb::HeartbeatRequest request,
                                        rpc::Responder<pb::HeartbeatReply> responder) {
  const auto poll = std::make_shared<Poll>(std::move(request), std::move(responder));
  // A rank stops a shard, so it counts only from a client that has this cluster's map.
  if (poll->request.cluster_id() != 0 && poll->request.cluster_id() == maps_.get_cluster_id()) {
    for (const auto& [shard, rank] : poll->request.recovery_ranks()) {
      replicas_.report_recovery(shard, rank);
    }
  }
  // The terms and revocation numbers of these sessions are those of an earlier process.
  if (const uint64_t version = poll->request.leadership_version();
      version != 0 && meta_protocol::get_incarnation(version) != incarnation_) {
    poll->request.clear_sessions();
  }
  Duration hold_time = meta_protocol::kIdleHoldTime;
  for (const pb::SessionHeartbeat& heartbeat : poll->request.sessions()) {
    const auto leader = replicas_.find_leader(get_shard(heartbeat.session()));
    bool is_renewed = false;
    if (leader && leader->get_term() == heartbeat.term()) {
      is_renewed = leader->record_heartbeat(heartbeat, [this, weak = std::weak_ptr(poll)] {
        if (auto strong = weak.lock()) handle_update(std::move(strong));
      });
      poll->sessions.push_back({&heartbeat, leader, is_renewed});
    }
    if (!is_renewed) hold_time = kUnrenewedHoldTime;
  }
  const TimePoint now = Clock::now();
  if (!poll->sessions.empty()) {
    hold_time =
        std::min(hold_time, get_renewal_hold_time(poll->sessions.front().heartbeat->session(),
                                                  poll->request.allows_long_hold(), now));
  }
  std::unique_lock lock(mutex_);
  const bool has_news = poll->request.leadership_version() != leadership_version_ ||
                        poll->request.map_version() < announced_map_version_;
  if (!has_news && !poll->is_woken) polls_.emplace(now + hold_time, poll);
  lock.unlock();
  if (has_news) wake_poll(*poll);
  release_poll(*poll);
}

void HeartbeatService::handle_update(std::shared_ptr<Poll> poll) {
  if (poll->is_woken) return;
  std::unique_lock lock(mutex_);
  if (const TimePoint now = Clock::now(); now >= burst_end_time_) {
    burst_end_time_ = now + kBurstInterval;
    burst_size_ = 0;
  }
  const bool is_burst =
      ++burst_size_ > kMaxInlineReplyCount && session_count_ >= min_long_hold_session_count_;
  lock.unlock();
  if (!is_burst) return wake_poll(*poll);
  reply_runtime_.post([this, poll = std::move(poll)] { wake_poll(*poll); });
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
    // First, so that the update has every revocation that did not wait for this renewal.
    if (const Duration delay = Clock::now() - poll.arrival_time;
        session.is_renewed && poll.request.allows_long_hold() &&
        leader->extend_renewal(update.session())) {
      update.set_renewal_delay_us(delay / 1us);
    }
    leader->fill_update(*session.heartbeat, update);
    if (update.revoked_size() > 0) revocation_count.Increment(update.revoked_size());
  }
  reply.set_offers_long_hold(session_count_ >= min_long_hold_session_count_);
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
  session_count_ = replicas_.count_sessions();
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
  const auto polls = std::exchange(polls_, {});
  int count = 0;
  for (const auto& [deadline, poll] : polls | std::views::reverse) {
    if (poll->is_woken) continue;
    // Waking so many would take as long as their hold, and add a heartbeat for each.
    if (poll->request.allows_long_hold() && !poll->sessions.empty()) {
      polls_.emplace(deadline, poll);
      continue;
    }
    const Duration delay = count++ / kAnnouncementBatchSize * kAnnouncementInterval;
    polls_.emplace(std::min(deadline, now + delay), poll);
  }
  wake_polls_until(now);
}

void HeartbeatService::wake_polls_until(TimePoint deadline) {
  while (!polls_.empty() && polls_.begin()->first <= deadline) {
    mutex_.defer([this, due = polls_.extract(polls_.begin())] { wake_poll(*due.mapped()); });
  }
}

}  // namespace exnode::meta
