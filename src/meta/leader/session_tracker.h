#pragma once

#include "meta/leader/leader_term.h"
#include "meta/leader/lease_table.h"

namespace exnode::meta {

/// Follows the heartbeats of a shard's sessions for one term. Suspends and evicts those whose
/// heartbeats stop, and gives mounts notice of a leadership transfer. All functions but the
/// constructor, get_session_count, record_heartbeat and extend_renewal require the term's mutex.
class SessionTracker {
 public:
  /// Adds the stored sessions, also to `leases`.
  SessionTracker(LeaderTerm& term, LeaseTable& leases);
  void stop() const;
  void tick(TimePoint now);

  void add_session(SessionId session, bool is_mount);
  void remove_session(SessionId session);
  bool has_session(SessionId session) const { return sessions_.contains(session); }
  size_t get_session_count() const { return session_count_; }

  /// Returns whether the session's leases were renewed. `wake` runs once there is an update.
  bool record_heartbeat(const pb::SessionHeartbeat& heartbeat, LeaseTable::Task wake);
  /// Renews the leases of `session` as of this call, if it may hold any. The caller must then send
  /// its outstanding revocations together with the renewal.
  bool extend_renewal(SessionId session);
  /// Records that `session` will be shown the state at `index`. If the log says that the session is
  /// silent, the returned object answers `caller` only once it no longer does.
  PendingReply track_reply(SessionId session, uint64_t index, PendingReply caller);
  /// As track_reply, for a reply that cannot wait. It may be sent only if this returns true.
  bool record_seen_index(SessionId session, uint64_t index);
  /// Gives the mounts notice of a planned transfer, and calls `proceed` when that has run out.
  void announce_transfer(std::function<void()> proceed);

 private:
  struct Liveness {
    TimePoint last_heartbeat_time;  // Or the last extend_renewal; by the active clock.
    bool is_mount = false;
    /// Forbids renewals, from before the suspension is proposed until its end is applied.
    bool is_suspended = false;
    bool has_pending_proposal = false;
    bool is_heartbeat_pending = false;  ///< None has arrived since the last notice of a transfer.
    bool is_being_evicted = false;
    bool has_pending_eviction = false;
    uint64_t seen_index = 0;  ///< The latest Raft index in a reply; 0 keeps the logged one.
    Duration
        inherited_heartbeat_age{};  ///< Under earlier leaders, unless a heartbeat has followed.
    Duration
        proposed_heartbeat_age{};  ///< The part under this leader that the last record included.
    uint64_t heartbeat_age_revision = 0;
    /// Of the last record of a heartbeat age, from its proposal until the log has ended it; else 0.
    uint64_t open_heartbeat_age_revision = 0;
    /// The tasks that wait for the last proposed record, while that is an unapplied end.
    std::shared_ptr<std::vector<LeaseTable::Task>> end_waiters;
  };

  void send_transfer_notice(TimePoint now);
  void finish_transfer_notice(TimePoint now);
  bool is_client_revoked(SessionId session) const;
  /// Suspends sessions whose cache leases have expired, and evicts those that stay silent.
  void check_silent_sessions();
  void propose_eviction(SessionId session, Liveness& liveness);
  void propose_suspension(SessionId session, Liveness& liveness, bool is_suspended);
  /// A `duration` of 0 ends the heartbeat age. `on_success`, if set, runs once the record is
  /// applied. An end that is already in flight is not proposed again.
  void propose_heartbeat_age(SessionId session, Liveness& liveness, Duration duration,
                             LeaseTable::Task on_success = nullptr);

  LeaderTerm& term_;
  LeaseTable& leases_;
  std::map<SessionId, Liveness> sessions_;  // Ordered, so that evictions are deterministic.
  std::atomic<size_t> session_count_ = 0;
  TimePoint next_eviction_check_time_;
  std::function<void()> start_transfer_;
  TimePoint transfer_time_;
  TimePoint transfer_deadline_;
};

}  // namespace exnode::meta
