#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <random>

#include "client/meta/command_window.h"
#include "client/meta/followed_inodes.h"
#include "client/meta/held_leases.h"
#include "client/meta/meta_client.h"
#include "client/meta/node_monitor.h"

namespace exnode::client {

/// A client's calls, session and cache leases on one shard. Guarded by the context's mutex, except
/// for get_leases().
class ShardClient {
 public:
  ShardClient(ClientContext& context, NodeMonitor& monitor, ShardId shard);

  /// `is_confirmed`, if not null, asks for MetaReply.is_confirmed and receives it before
  /// `callback`.
  void start_call(const op::Descriptor& operation, std::string body, const CallOptions& options,
                  MetaClient::RawCallback callback, std::shared_ptr<bool> is_confirmed = nullptr);
  /// Times out and cancels calls, and detects a lapse of the leases.
  void tick(TimePoint now);
  /// Sends all outstanding calls again if the shard has a new leader, or a new path to it.
  void update_route();
  void add_session(const NodeLink& node, pb::HeartbeatRequest& request);
  void handle_session_update(const pb::SessionUpdate& update, TimePoint send_time);
  /// Fails all calls with kCancelled and ends all leases.
  void cancel_calls();

  SessionId get_session() const { return session_; }
  const pb::LineagePosition& get_position() const { return position_; }
  /// See MetaClient::can_claim_intents.
  bool has_recent_mark() const;
  const pb::ObservationMark& get_mark() const { return observation_mark_; }
  const HeldLeases& get_leases() const { return *leases_; }

 private:
  using CallId = uint64_t;
  struct Call {
    op::Descriptor operation;
    CallOptions options;
    MetaClient::RawCallback callback;
    TimePoint start_time;
    pb::MetaRequest request;
    std::thread::id thread = std::this_thread::get_id();  ///< That has started the call.
    HeldLeases::RequestMark mark;
    uint64_t attempt = 0;  ///< Replies and timers of other attempts are ignored.
    /// Attempts under the current sequence that may have been applied.
    uint32_t unresolved_attempt_count = 0;
    Duration backoff = 1ms;
    std::string last_failure;
    bool has_refreshed_quotas = false;
    bool was_busy = false;        ///< A handler has refused an attempt with kBusy.
    bool has_fixed_mark = false;  ///< See CallOptions::intent_claim.
    std::shared_ptr<bool> is_confirmed;
    InodeId followed_inode = 0;  ///< Nonzero if a refresh of that inode can answer the call.
  };

  bool needs_session(const op::Descriptor& operation) const;
  /// Returns whether `request` asks for the confirmation of `confirmed_position_`.
  bool is_redundant_confirmation(const pb::MetaRequest& request) const;
  bool try_answer_with_refresh(CallId id, Call& call);
  void dispatch_call(CallId id);
  void dispatch_calls(bool includes_sent_calls);
  bool assign_sequence(CallId id, Call& call);
  void release_sequence(Call& call);
  void send_call(CallId id, Call& call);
  void handle_reply(CallId id, uint64_t attempt, Result<pb::MetaReply> reply);
  void record_reply_state(const Call& call, const pb::MetaReply& reply);
  void record_mark(const pb::ObservationMark& mark);
  /// Sends `call` again, after a reply that has only declared its intent.
  void use_declared_intent(CallId id, Call& call, const pb::MetaReply& reply);
  void retry_call(CallId id, Call& call, const Error& cause, int growth_percent = 100);
  /// The usage that refused `call` may include files that are already removed or truncated.
  void retry_after_quota_refresh(CallId id, Call& call);
  void forget_own_changes(const pb::MetaReply& reply);
  void finish_call(CallId id, Result<std::string> result, const pb::MetaReply& reply);
  void fail_call(CallId id, std::unexpected<Error> error);
  void dispatch_slot_waiters();

  void open_session();
  void expire_session(SessionId session);
  /// For a request of `send_time` that the shard has answered under the current session.
  void postpone_eviction(TimePoint send_time);
  bool may_have_lost_lock() const;
  void fence_commands();
  void notify_unlinked_inodes(const pb::SessionUpdate& update);
  void restart_leases(uint64_t term);
  void notify_shard_revoked(std::function<void()> done);
  void detect_lapse(TimePoint now);
  void acknowledge_revocation(const HeldLeases::Ticket& ticket);

  ClientContext& context_;
  NodeMonitor& monitor_;
  ShardId shard_;
  Route route_;
  uint32_t leader_incarnation_ = 0;  ///< Of the node that has granted `leases_`.
  std::minstd_rand random_;

  CallId last_call_id_ = 0;
  absl::btree_map<CallId, std::unique_ptr<Call>> calls_;
  absl::btree_set<CallId> blocked_calls_;  // Waiting for a leader or a session.
  absl::btree_set<CallId> slot_waiters_;

  SessionId session_ = 0;
  pb::LineagePosition position_;
  /// Of the latest change of a file's bytes whose reply was marked as confirmed.
  pb::LineagePosition confirmed_position_;
  pb::ObservationMark observation_mark_;  ///< The newest that a reply has had.
  TimePoint mark_expiry_;
  bool is_opening_session_ = false;
  bool has_lost_session_ = false;
  bool is_fencing_ = false;
  size_t undelivered_update_count_ = 0;  ///< Those whose revocations the listener has yet to see.
  bool has_unreported_completion_ = false;
  bool is_report_scheduled_ = false;
  std::string unlinked_report_;  ///< For the next heartbeat.
  CommandWindow window_;
  const std::shared_ptr<HeldLeases> leases_;
  FollowedInodes followed_inodes_{*leases_};
};

}  // namespace exnode::client
