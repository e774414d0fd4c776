#include "meta/leader/session_tracker.h"

#include <spdlog/spdlog.h>

#include "client/restrictions.h"
#include "common/metrics.h"
#include "meta/store/system_keys.h"
#include "protocol/operations/session.h"

namespace exnode::meta {
namespace {

constexpr Duration kEvictionCheckInterval = 500ms;
/// A heartbeat age is logged whenever it has doubled under this leader, or grown by this much.
constexpr Duration kMaxUnloggedHeartbeatAge = 30s;
/// Long enough to suspend a mount, and within the 3 s that a stopping node allows.
constexpr Duration kMaxTransferDelay = 2s;

void set_suspension_gauge(ShardId shard, ptrdiff_t count) {
  get_gauge("exnode_meta_suspended_sessions", "Silent mounts whose cache leases have expired",
            {{"shard", std::to_string(shard)}})
      .Set(count);
}

}  // namespace

SessionTracker::SessionTracker(LeaderTerm& term, LeaseTable& leases)
    : term_(term), leases_(leases) {
  const auto snapshot = term_.store->get_snapshot();
  for (const SessionId session : list_sessions(*snapshot)) {
    const pb::Session record =
        snapshot->load<pb::Session>(system_keys::make_session_key(session)).value_or(pb::Session());
    leases_.add_session(session, record.is_mount() && !record.is_suspended());
    const pb::SessionHeartbeatAge& heartbeat_age = record.heartbeat_age();
    const bool is_silent = heartbeat_age.duration_ms() != 0;
    sessions_[session] = {
        .last_heartbeat_time = term_.node.active_clock.get_time(),
        .is_mount = record.is_mount(),
        .is_suspended = record.is_suspended(),
        .seen_index = is_silent ? 0 : snapshot->get_index(),
        .inherited_heartbeat_age = std::chrono::milliseconds(heartbeat_age.duration_ms()),
        .heartbeat_age_revision = heartbeat_age.revision(),
        .open_heartbeat_age_revision = is_silent ? heartbeat_age.revision() : 0};
  }
  session_count_ = sessions_.size();
}

void SessionTracker::stop() const { set_suspension_gauge(term_.shard, 0); }

void SessionTracker::tick(TimePoint now) {
  if (start_transfer_ && now >= transfer_time_) finish_transfer_notice(now);
  if (now < next_eviction_check_time_) return;
  next_eviction_check_time_ = now + kEvictionCheckInterval;
  check_silent_sessions();
}

void SessionTracker::add_session(SessionId session, bool is_mount) {
  leases_.add_session(session, false);
  sessions_[session] = {term_.node.active_clock.get_time(), is_mount};
  session_count_ = sessions_.size();
}

void SessionTracker::remove_session(SessionId session) {
  leases_.remove_session(session);
  sessions_.erase(session);
  session_count_ = sessions_.size();
}

bool SessionTracker::record_heartbeat(const pb::SessionHeartbeat& heartbeat,
                                      LeaseTable::Task wake) {
  // The time precedes the Raft lease check, so the renewal began before any successor's election.
  const TimePoint now = Clock::now();
  const bool has_raft_lease = term_.group->get_lease_expiry().has_value();
  const TimePoint active_time = term_.node.active_clock.get_time();
  const std::lock_guard lock(term_.mutex);
  if (term_.is_stopped) return false;
  const auto session = sessions_.find(heartbeat.session());
  const bool is_alive = session != sessions_.end() && !session->second.is_being_evicted;
  if (is_alive) {
    Liveness& liveness = session->second;
    liveness.last_heartbeat_time = std::max(liveness.last_heartbeat_time, active_time);
    liveness.is_heartbeat_pending = false;
    liveness.inherited_heartbeat_age = liveness.proposed_heartbeat_age = {};
    if (liveness.open_heartbeat_age_revision != 0) {
      propose_heartbeat_age(session->first, liveness, 0s);
    }
    if (liveness.is_suspended) propose_suspension(session->first, liveness, false);
  }
  const bool can_renew = is_alive && has_raft_lease && !session->second.is_suspended;
  leases_.record_heartbeat(heartbeat, can_renew, now, std::move(wake));
  return can_renew;
}

bool SessionTracker::extend_renewal(SessionId session) {
  // In the order of record_heartbeat.
  const TimePoint now = Clock::now();
  if (!term_.group->get_lease_expiry()) return false;
  const TimePoint active_time = term_.node.active_clock.get_time();
  const std::lock_guard lock(term_.mutex);
  const auto entry = sessions_.find(session);
  if (term_.is_stopped || entry == sessions_.end()) return false;
  Liveness& liveness = entry->second;
  if (liveness.is_being_evicted || liveness.is_suspended) return false;
  liveness.last_heartbeat_time = std::max(liveness.last_heartbeat_time, active_time);
  leases_.renew_leases(session, now);
  return true;
}

bool SessionTracker::is_client_revoked(SessionId session) const {
  const auto cluster = term_.node.maps->get_view();
  if (cluster->get_map().client_restrictions().empty()) return false;
  const auto record =
      term_.store->get_snapshot()->load<pb::Session>(system_keys::make_session_key(session));
  return record && client::get_restriction(cluster->get_map(), record->client_name()).is_revoked();
}

void SessionTracker::check_silent_sessions() {
  const Duration timeout = op::get_session_timeout(term_.node.maps->get_view()->get_lease_period());
  const TimePoint now = term_.node.active_clock.get_time();
  set_suspension_gauge(term_.shard, std::ranges::count_if(sessions_, [](const auto& entry) {
                         return entry.second.is_suspended && !entry.second.has_pending_proposal;
                       }));
  for (auto& [session, liveness] : sessions_) {
    const Duration heartbeat_age = now - liveness.last_heartbeat_time;
    if (heartbeat_age < kLeaderLeaseDuration) continue;
    const Duration total_heartbeat_age = liveness.inherited_heartbeat_age + heartbeat_age;
    const Duration unlogged_heartbeat_age = heartbeat_age - liveness.proposed_heartbeat_age;
    if (unlogged_heartbeat_age >=
            std::min(liveness.proposed_heartbeat_age, kMaxUnloggedHeartbeatAge) &&
        get_format_version(*term_.store->get_snapshot()) >=
            op::kRecordHeartbeatAge.format_version) {
      liveness.proposed_heartbeat_age = heartbeat_age;
      propose_heartbeat_age(session, liveness, total_heartbeat_age);
    }
    if (liveness.is_mount && !liveness.is_suspended) propose_suspension(session, liveness, true);
    if (total_heartbeat_age < timeout && !is_client_revoked(session)) continue;
    // From here on heartbeats are ignored, so the session holds no lease when it ends.
    if (!std::exchange(liveness.is_being_evicted, true)) {
      spdlog::warn("shard {} evicts session {:#x} after {:.0f} s without a heartbeat", term_.shard,
                   session, get_seconds(total_heartbeat_age));
      get_counter("exnode_meta_evicted_sessions_total", "Sessions evicted for missing heartbeats")
          .Increment();
    }
    propose_eviction(session, liveness);
  }
}

void SessionTracker::propose_eviction(SessionId session, Liveness& liveness) {
  if (std::exchange(liveness.has_pending_eviction, true)) return;
  pb::EvictSessionRequest eviction;
  eviction.set_session(session);
  const auto finish = [this, session](const pb::MetaReply&) {
    if (const auto entry = sessions_.find(session); entry != sessions_.end())
      entry->second.has_pending_eviction = false;
  };
  term_.defer_command(op::kEvictSession, eviction, term_.make_locked(finish));
}

void SessionTracker::propose_suspension(SessionId session, Liveness& liveness, bool is_suspended) {
  if (std::exchange(liveness.has_pending_proposal, true)) return;
  liveness.is_suspended = true;
  pb::SuspendSessionRequest suspension;
  suspension.set_session(session);
  suspension.set_is_suspended(is_suspended);
  const auto finish = [this, session, is_suspended](const pb::MetaReply& reply) {
    const auto entry = sessions_.find(session);
    if (entry == sessions_.end()) return;
    entry->second.has_pending_proposal = false;
    if (!reply.has_error()) entry->second.is_suspended = is_suspended;
  };
  term_.defer_command(op::kSuspendSession, suspension, term_.make_locked(finish));
}

void SessionTracker::propose_heartbeat_age(SessionId session, Liveness& liveness, Duration duration,
                                           LeaseTable::Task on_success) {
  const bool has_pending_end = duration == 0s && liveness.end_waiters;
  const auto waiters =
      has_pending_end ? liveness.end_waiters : std::make_shared<std::vector<LeaseTable::Task>>();
  if (on_success) waiters->push_back(std::move(on_success));
  if (has_pending_end) return;
  liveness.end_waiters = duration == 0s ? waiters : nullptr;
  pb::SessionHeartbeatAge heartbeat_age;
  heartbeat_age.set_session(session);
  heartbeat_age.set_revision(++liveness.heartbeat_age_revision);
  heartbeat_age.set_duration_ms(duration / 1ms);
  if (liveness.seen_index != 0) {
    heartbeat_age.set_unseen_entry_count(term_.store->get_snapshot()->get_index() -
                                         liveness.seen_index);
  }
  if (duration > 0s) liveness.open_heartbeat_age_revision = heartbeat_age.revision();
  auto finish = [this, session, revision = heartbeat_age.revision(),
                 waiters](const pb::MetaReply& reply) {
    const auto entry = sessions_.find(session);
    if (entry != sessions_.end() && entry->second.end_waiters == waiters)
      entry->second.end_waiters.reset();
    if (reply.has_error()) return term_.mutex.defer([unanswered = std::move(*waiters)] {});
    if (entry != sessions_.end() && entry->second.open_heartbeat_age_revision < revision) {
      entry->second.open_heartbeat_age_revision = 0;
    }
    for (LeaseTable::Task& task : std::exchange(*waiters, {})) term_.mutex.defer(std::move(task));
  };
  term_.defer_command(op::kRecordHeartbeatAge, heartbeat_age, term_.make_locked(std::move(finish)));
}

bool SessionTracker::record_seen_index(SessionId session, uint64_t index) {
  const auto entry = sessions_.find(session);
  if (entry == sessions_.end() || !entry->second.is_mount) return true;
  entry->second.seen_index = std::max(entry->second.seen_index, index);
  return entry->second.open_heartbeat_age_revision == 0;
}

PendingReply SessionTracker::track_reply(SessionId session, uint64_t index, PendingReply caller) {
  if (record_seen_index(session, index)) return caller;
  auto end_heartbeat_age = [this, session,
                            caller = std::move(caller)](pb::MetaReply reply) mutable {
    const auto current = sessions_.find(session);
    if (reply.has_error() ||
        (current != sessions_.end() && current->second.open_heartbeat_age_revision == 0)) {
      return term_.mutex.defer(bind_reply(std::move(caller), std::move(reply)));
    }
    if (current == sessions_.end()) return;
    propose_heartbeat_age(session, current->second, 0s,
                          bind_reply(std::move(caller), std::move(reply)));
  };
  return {term_.shard, term_.make_locked(std::move(end_heartbeat_age))};
}

void SessionTracker::announce_transfer(std::function<void()> proceed) {
  if (std::ranges::none_of(sessions_, [](const auto& entry) { return entry.second.is_mount; })) {
    return term_.mutex.defer(std::move(proceed));
  }
  const TimePoint now = Clock::now();
  start_transfer_ = std::move(proceed);
  transfer_deadline_ = now + kMaxTransferDelay;
  send_transfer_notice(now);
}

void SessionTracker::send_transfer_notice(TimePoint now) {
  transfer_time_ = now + client::kTransferNotice;
  for (auto& [session, liveness] : sessions_) {
    liveness.is_heartbeat_pending = liveness.is_mount;
    if (liveness.is_mount) leases_.signal_session(session, op::Signal::kPlannedTransfer);
  }
}

void SessionTracker::finish_transfer_notice(TimePoint now) {
  // The successor would wait a whole cache lease for a silent mount that is not yet suspended.
  const bool has_silent_mount = std::ranges::any_of(sessions_, [](const auto& entry) {
    const Liveness& liveness = entry.second;
    return liveness.is_heartbeat_pending &&
           (!liveness.is_suspended || liveness.has_pending_proposal);
  });
  if (has_silent_mount && now < transfer_deadline_) return send_transfer_notice(now);
  term_.mutex.defer(std::exchange(start_transfer_, {}));
}

}  // namespace exnode::meta
