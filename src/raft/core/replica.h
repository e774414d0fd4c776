#pragma once

#include <map>
#include <optional>
#include <set>

#include "common/error.h"
#include "raft/core/replica_log.h"
#include "raft/core/witness_tracker.h"

namespace exnode::raft {

/// The Raft algorithm for one member of one group. Inputs are method calls; outputs are messages in
/// the Context's outbox and updates for the node's log. The methods are defined in replica.cpp
/// (follower and storage), replica_election.cpp, replica_leader.cpp, replica_membership.cpp and
/// replica_witnesses.cpp.
class Replica {
 public:
  /// `applied_index` is the durable index of the state machine's store; see matches_store().
  Replica(Context& context, GroupId group, const StoredReplica& stored, Index applied_index);

  /// Returns whether a store at `applied_index` can continue from the log `stored`.
  static bool matches_store(const StoredReplica& stored, Index applied_index);

  // Inputs.
  void handle_message(NodeId sender, const pb::RaftMessage& message);
  /// `stalled_time` is how late this tick is, which does not count toward the election timeout.
  void handle_tick(Duration stalled_time, bool is_heartbeat_due);
  void handle_witness_reply(const pb::WitnessRequest& request,
                            const Result<pb::WitnessRecord>& reply);
  /// Sends the appends that calls since the last flush have made possible.
  void flush_appends();
  /// Excludes this replica from every configuration, because its disk was rolled back.
  void renew_incarnation();
  /// Fences this replica for good if `term` of `sender` follows a forced recovery without it.
  void check_recovery(NodeId sender, Term term);
  /// Idles this replica until it restarts, because the leader lacks entries that are confirmed.
  void mark_diverged();
  /// Makes this replica save itself before it drops a command that is now in its log. It may be
  /// committed without this replica's knowledge, and the other nodes may be on old disks.
  void protect_entries() { protected_index_ = log_.get_last_index(); }
  /// Makes an empty replica the only voter of a new group.
  void start_new_group();

  // Storage. One write is in progress at a time.
  bool has_unwritten_changes() const { return is_state_dirty_ || log_.has_unwritten_changes(); }
  bool has_unwritten_commit_index() const {
    return commit_index_ > written_commit_index_ ||
           known_confirmed_index_ > written_confirmed_index_;
  }
  void start_write(pb::RaftReplicaUpdate& update, bool include_state);
  void finish_write(LogPosition position);
  /// Drops the entries up to `index`, which the state machine has made durable.
  void truncate_prefix(Index index);

  // State machine.
  /// Entries up to this index are committed and in the local log, so the store never gets ahead.
  Index get_applicable_index() const;
  void set_applied_index(Index index) { applied_index_ = index; }
  /// Returns the snapshot that the state machine may now install, if any.
  const pb::RaftSnapshot* get_installable_snapshot() const;
  bool has_pending_snapshot() const { return pending_snapshot_.has_value(); }
  /// Returns whether a snapshot at `index` may replace the store.
  bool can_use_snapshot(Index index) const;
  /// Returns whether the store has unconfirmed entries that the leader lacks.
  bool needs_snapshot() const { return needs_snapshot_; }
  void finish_snapshot_install();
  /// Returns whether the replica waits to be saved, before it drops protected entries.
  bool is_save_due() const { return is_save_due_ && applied_index_ == commit_index_; }
  /// Returns an update that recreates this replica's log for a store at the applied index.
  pb::RaftReplicaUpdate make_saved_log() const;
  void finish_save();

  // These require the role kLeader.
  Index append_command(Buffer command);
  /// Returns the index whose commit completes the change.
  Result<Index> change_membership(MembershipChange change, NodeId node);
  /// Returns a round that get_confirmed_read_round() reaches after a majority's response.
  uint64_t request_read_round();
  uint64_t get_confirmed_read_round() const;
  /// Returns the last entry that survives the return of a minority to old disks.
  Index get_confirmed_index() const;
  /// Makes get_confirmed_index() reach `index`. It and an entry of this term must be committed.
  void request_confirmation(Index index);
  /// Returns the reachable voters other than this one that can catch up quickly.
  std::vector<NodeId> list_transfer_candidates() const;
  /// Returns true if `follower`, as a new leader, would first have many entries to apply.
  bool has_apply_backlog(NodeId follower) const {
    return is_apply_backlog(progress_.at(follower).applied_index);
  }
  /// Returns true if `follower` has made entries durable that this replica has not.
  bool is_ahead_on_disk(NodeId follower) const {
    return progress_.at(follower).match_index > log_.get_durable_index();
  }
  /// The caller must append nothing until the role changes or cancel_transfer() is called.
  void start_transfer(NodeId target) { transfer_target_ = target; }
  void step_down() { become_follower(term_, 0); }
  /// Steps down, and makes a voter campaign at once: `successor`, unless another has more entries.
  /// Unlike a transfer, it waits for nothing, so open proposals fail.
  void resign_leadership(NodeId successor);
  void cancel_transfer() { transfer_target_ = 0; }
  Index get_term_start_index() const { return term_start_index_; }

  // Snapshot transfer, on the leader.
  /// Returns a follower that needs a snapshot, once for each finish_snapshot_send(), or 0.
  NodeId take_snapshot_request();
  bool has_snapshot_request() const { return !snapshot_requests_.empty(); }
  /// Returns the message that follows a checkpoint of the applied state.
  pb::RaftMessage make_snapshot_message() const;
  void finish_snapshot_send(NodeId follower, Term term);
  /// Records that a checkpoint of the store is corrupt, and postpones the next one.
  void report_corrupt_store();
  /// Returns the highest index that can be dropped without forcing a follower that is catching up
  /// from a snapshot to start again, and without losing an entry that a leader may still replace.
  Index get_retention_limit() const;

  /// Returns a time in the past unless this replica holds the leader lease.
  TimePoint get_lease_expiry() const;
  Role get_role() const { return role_; }
  bool is_leader() const { return role_ == Role::kLeader; }
  bool is_own_voter() const;
  /// Returns whether this replica is fenced or has diverged, and so handles no message.
  bool is_excluded() const { return superseding_term_ != 0 || has_diverged_; }
  /// Returns whether this replica has transferred leadership and not yet heard from the successor.
  bool is_awaiting_successor() const { return is_awaiting_successor_; }
  Term get_term() const { return term_; }
  /// Returns the latest term of the group that this replica knows, even if it is fenced.
  Term get_latest_term() const { return std::max(term_, superseding_term_); }
  uint64_t get_incarnation() const { return incarnation_; }
  NodeId get_leader() const { return leader_; }
  Index get_commit_index() const { return commit_index_; }
  Index get_applied_index() const { return applied_index_; }
  const ReplicaLog& get_log() const { return log_; }
  ReplicaLog& get_log() { return log_; }
  GroupStatus get_status() const;

 private:
  using Message = pb::RaftMessage;

  /// The leader's view of one other member.
  struct Progress {
    enum class Mode : uint8_t { kProbe, kReplicate, kSnapshot };
    Mode mode = Mode::kReplicate;
    uint64_t incarnation = 0;  ///< Of the replica that last responded; 0 if none has.
    Index match_index = 0;     ///< Durable on the follower.
    Index applied_index = 0;
    Index next_index = 0;
    bool is_append_due = true;  ///< Send even without entries.
    TimePoint acknowledged_time;
    uint64_t acknowledged_round = 0;
    TimePoint next_snapshot_time;
    std::optional<Index> snapshot_index;  ///< Set from a snapshot until it has caught up.
  };

  /// An index that the witnesses have stored, and that is confirmed once `read_round` is.
  struct UnverifiedWrite {
    Index index;
    uint64_t read_round;
  };

  // replica.cpp
  Message& send_message(NodeId recipient, Message::Type type, size_t entry_bytes = 0);
  bool is_state_durable() const { return !is_state_dirty_ && !is_state_writing_; }
  bool is_apply_backlog(Index applied_index) const {
    return commit_index_ > applied_index + context_.options.max_successor_backlog;
  }
  bool is_term_durable() const { return durable_term_ == term_; }
  bool is_other_bootstrap(NodeId sender, const Message& message);
  bool update_term(NodeId sender, const Message& message);
  void become_follower(Term term, NodeId leader);
  void follow_leader(NodeId sender);
  void handle_append(NodeId sender, const Message& message);
  /// Returns the first index in `message` at which another entry is committed here, or 0.
  Index find_contradiction(const Message& message) const;
  void reject_append(const Message& message, Index hint);
  /// Returns false, and appends nothing, if the replica must be saved first.
  bool append_entries(const Message& message);
  /// Returns whether the entries from `first` on may be dropped now. If not, requests the save.
  bool prepare_truncation(Index first);
  void update_catch_up();
  void handle_snapshot(NodeId sender, const pb::RaftSnapshot& snapshot);
  Message& send_append_response(Message::Type type);
  void send_acceptance();

  // replica_election.cpp
  void schedule_first_election();
  void postpone_election();
  bool can_campaign() const;
  bool is_vote_blocked() const;
  bool is_log_current(const Message& request) const;
  void start_pre_vote();
  void start_election(bool is_transfer, bool needs_witnesses = false);
  void request_votes(Message::Type type, Term term);
  void handle_pre_vote(NodeId sender, const Message& request);
  void handle_vote(NodeId sender, const Message& request);
  /// See pb::RaftMessage.may_lack_entries.
  bool may_lack_entries() const;
  void count_vote(NodeId voter, uint64_t incarnation, bool is_caught_up);
  /// Returns whether the votes alone prove that this log holds every confirmed entry.
  bool has_conclusive_votes() const;
  /// Returns whether the log is one that a bootstrap, restore or recovery has just created.
  bool is_first_election() const;
  /// Returns whether nodes that have not answered this one may have continued the group without the
  /// other voters of this log.
  bool may_have_unknown_voters() const;
  void evaluate_votes();
  void send_durable_votes();

  // replica_leader.cpp
  void become_leader();
  /// Returns false, after stepping down, if no majority has responded for Options::quorum_timeout.
  bool check_quorum();
  void handle_leader_tick(bool is_heartbeat_due);
  void handle_append_response(NodeId sender, const Message& response);
  void handle_acceptance(Progress& progress, const Message& response);
  void handle_rejection(NodeId sender, Progress& progress, const Message& response);
  void request_snapshot(NodeId follower, Progress& progress);
  void send_appends(NodeId follower, Progress& progress);
  void send_append(NodeId follower, Progress& progress, Index last_index);
  void advance_commit_index();
  bool is_reachable(const Progress& progress) const;
  TimePoint get_quorum_time() const;
  /// Returns the majority's value of `field`, with `own_value` for this replica.
  template <typename Value>
  Value get_quorum_progress(Value Progress::* field, Value own_value) const;

  // replica_membership.cpp
  void update_progress_members();
  bool can_change_configuration() const;
  bool has_reachable_majority(const Configuration& configuration) const;
  Index append_configuration(const Configuration& configuration);
  void repair_membership();
  void complete_transfer();

  // replica_witnesses.cpp
  void reset_witnesses();
  /// Returns the last committed entry that every member has.
  Index get_replicated_index() const;
  uint64_t start_witness_round(Term term, EntryId entry);
  void handle_witness_tick();
  void advance_witnessed_index();
  void prepare_witness_change();
  void continue_witness_change();
  /// For a replica with a majority of votes or pre-votes: returns whether all witnesses have
  /// answered, and know of no entry that its log lacks. Asks them if necessary.
  bool has_witness_approval();
  pb::WitnessStatus get_witness_status() const;

  Context& context_;
  GroupId group_;
  ReplicaLog log_;

  // Durable state.
  uint64_t incarnation_;
  Term term_;
  bool has_voted_;  ///< A vote is granted once and never repeated, so its recipient is not stored.
  std::optional<pb::RaftSnapshot> pending_snapshot_;
  Term superseding_term_;
  /// A leader lacks a confirmed entry. The replica keeps its data and is idle until it restarts.
  bool has_diverged_ = false;
  bool has_logged_other_bootstrap_ = false;
  bool is_state_dirty_ = false;
  bool is_state_writing_ = false;
  Term writing_term_;
  Term durable_term_;
  Index written_commit_index_ = 0;
  Index written_confirmed_index_ = 0;

  Role role_ = Role::kFollower;
  NodeId leader_ = 0;
  Index commit_index_;
  Index applied_index_;
  /// A minority of old disks can take back the later entries, even if they are committed.
  Index known_confirmed_index_ = 0;

  // Follower.
  Index verified_index_ = 0;  ///< The log is known to equal the current leader's up to here.
  Index acknowledged_index_ = 0;
  int64_t leader_sent_time_ = 0;
  uint64_t leader_read_round_ = 0;
  /// The log is known to hold all that this replica has ever acknowledged. False after a restart.
  bool is_caught_up_ = false;
  /// The leader's last index in its first message of this term; 0 before that.
  Index catch_up_index_ = 0;
  /// The last index at the latest start of this node or a peer, unless it is saved or dropped.
  Index protected_index_ = 0;
  bool is_save_due_ = false;
  bool needs_snapshot_ = false;

  // Election.
  TimePoint election_deadline_;
  TimePoint vote_block_expiry_;  ///< Upholds the lease of the last leader heard.
  uint32_t election_count_ = 0;  ///< Since the last leader.
  uint32_t pre_vote_count_ = 0;
  NodeId unsent_vote_ = 0;  ///< Voted for in this term, but not told before the vote is durable.
  bool is_transfer_election_ = false;
  bool has_known_leader_ = false;  ///< Since the node started.
  bool is_awaiting_successor_ = false;
  std::map<NodeId, bool> votes_;     ///< Whether each voter has caught up.
  bool has_skipped_terms_ = false;   ///< At the start of this candidacy.
  uint64_t vote_witness_round_ = 0;  ///< Started when this candidacy had a majority; 0 before.

  // Witnesses.
  WitnessTracker witnesses_{context_, group_};
  TimePoint witness_reset_time_;
  TimePoint next_witness_round_time_;
  Index witnessed_index_ = 0;
  std::optional<UnverifiedWrite> unverified_write_;
  pb::WitnessSet prepared_witnesses_;  ///< The next set, until all its members have a record.
  std::map<WitnessId, TimePoint> witness_exclusions_;  ///< With their expiry times.

  // Leader.
  std::map<NodeId, Progress> progress_;
  Index term_start_index_ = 0;
  TimePoint term_start_time_;
  uint64_t read_round_ = 0;
  bool is_read_round_due_ = false;
  NodeId transfer_target_ = 0;
  std::vector<NodeId> snapshot_requests_;
  std::optional<TimePoint> corruption_time_;  ///< Of the last report_corrupt_store().
};

}  // namespace exnode::raft
