// Message dispatch, the follower's side of replication, and storage.
#include "raft/core/replica.h"

#include <spdlog/spdlog.h>

namespace exnode::raft {

Replica::Replica(Context& context, GroupId group, const StoredReplica& stored, Index applied_index)
    : context_(context),
      group_(group),
      log_(context, group, stored),
      incarnation_(stored.state.incarnation()),
      term_(stored.state.term()),
      has_voted_(stored.state.has_voted()),
      superseding_term_(stored.state.superseding_term()),
      writing_term_(term_),
      durable_term_(term_),
      commit_index_(applied_index),
      applied_index_(applied_index) {
  CHECK(matches_store(stored, applied_index));
  if (stored.state.has_pending_snapshot()) {
    const pb::RaftSnapshot& snapshot = stored.state.pending_snapshot();
    if (applied_index == snapshot.index() &&
        !log_.contains(snapshot.index(), snapshot.term(), snapshot.term_nonce())) {
      log_.reset(snapshot);
    }
    is_state_dirty_ = true;
  } else {
    // After a crash the store is behind, and a restored majority could replace what it lacks.
    commit_index_ = std::clamp(stored.commit_index, applied_index, log_.get_last_index());
  }
  written_commit_index_ = commit_index_;
  written_confirmed_index_ = known_confirmed_index_ =
      stored.unconfirmed_count == 0 ? commit_index_
                                    : std::clamp(stored.commit_index - stored.unconfirmed_count,
                                                 log_.get_base_index(), commit_index_);
  if (incarnation_ == 0) {
    incarnation_ = context_.draw_identity();
    is_state_dirty_ = true;
    is_caught_up_ = true;  // This incarnation has acknowledged nothing.
  }
  protect_entries();
  reset_witnesses();
  schedule_first_election();
}

bool Replica::matches_store(const StoredReplica& stored, Index applied_index) {
  const pb::RaftReplicaState& state = stored.state;
  // If the snapshot replaces committed entries, a store at its index may be of either history.
  if (state.has_pending_snapshot() && state.pending_snapshot().index() == applied_index)
    return applied_index > stored.commit_index;
  return applied_index >= state.base().index() && applied_index <= stored.get_last_index();
}

pb::RaftMessage& Replica::send_message(NodeId recipient, Message::Type type, size_t entry_bytes) {
  Message& message = context_.outbox.add_message(recipient, entry_bytes);
  message.set_group(group_);
  message.set_type(type);
  message.set_term(term_);
  message.set_incarnation(incarnation_);
  if (log_.get_last_index() != 0) message.set_bootstrap_id(log_.get_configuration().bootstrap_id());
  return message;
}

/// The terms and indexes of two groups that were founded separately say nothing about each other.
bool Replica::is_other_bootstrap(NodeId sender, const Message& message) {
  if (!message.has_bootstrap_id() || log_.get_last_index() == 0 ||
      message.bootstrap_id() == log_.get_configuration().bootstrap_id()) {
    return false;
  }
  if (!std::exchange(has_logged_other_bootstrap_, true)) {
    spdlog::error(
        "raft group {}: ignoring node {}, whose group was founded separately; this replica keeps "
        "its data",
        group_, sender);
  }
  return true;
}

void Replica::handle_message(NodeId sender, const Message& message) {
  if (is_other_bootstrap(sender, message)) return;
  check_recovery(sender, message.term());
  if (is_excluded() || !update_term(sender, message)) return;
  switch (message.type()) {
    case Message::APPEND:
      return handle_append(sender, message);
    case Message::SNAPSHOT:
      return handle_snapshot(sender, message.snapshot());
    case Message::APPEND_ACCEPTED:
    case Message::APPEND_REJECTED:
      return handle_append_response(sender, message);
    case Message::PRE_VOTE:
      return handle_pre_vote(sender, message);
    case Message::VOTE:
      return handle_vote(sender, message);
    case Message::PRE_VOTE_GRANTED:
      if (role_ == Role::kPreCandidate && message.term() == term_ + 1) {
        count_vote(sender, message.incarnation(), !message.may_lack_entries());
      }
      return;
    case Message::VOTE_GRANTED:
      if (role_ == Role::kCandidate)
        count_vote(sender, message.incarnation(), !message.may_lack_entries());
      return;
    case Message::TIMEOUT_NOW:
      if (can_campaign()) start_election(/*is_transfer=*/true);
      return;
    default:
      return;
  }
}

void Replica::check_recovery(NodeId sender, Term term) {
  if (get_recovery_rank(term) <= get_recovery_rank(get_latest_term())) return;
  // Any other replica may hold the only copy of entries that the recovered group lacks.
  if (log_.get_last_index() == 0 && !pending_snapshot_) return;
  spdlog::error(
      "raft group {}: this replica is fenced, because node {} reports a forced recovery without "
      "it; `exnode status` says how to rejoin",
      group_, sender);
  become_follower(term_, 0);
  unsent_vote_ = 0;
  superseding_term_ = term;
  is_state_dirty_ = true;
}

/// Adopts a newer term of `message`, and returns whether the message is to be handled.
bool Replica::update_term(NodeId sender, const Message& message) {
  const Message::Type type = message.type();
  if (message.term() < term_) {
    if (type == Message::APPEND || type == Message::PRE_VOTE || type == Message::VOTE) {
      send_message(sender, Message::STALE_TERM);
    }
    return false;
  }
  if (type == Message::PRE_VOTE || type == Message::PRE_VOTE_GRANTED) return true;
  if (type == Message::VOTE && !message.is_transfer() && is_vote_blocked()) return false;
  if (message.term() > term_) become_follower(message.term(), 0);
  return true;
}

void Replica::become_follower(Term term, NodeId leader) {
  if (is_leader()) {
    spdlog::info("raft group {}: node {} stops leading term {}", group_, context_.node, term_);
    vote_block_expiry_ =
        std::max(vote_block_expiry_, get_quorum_time() + context_.options.election_timeout);
    postpone_election();
    progress_.clear();
    snapshot_requests_.clear();
    transfer_target_ = 0;
    reset_witnesses();
  }
  if (term > term_) {
    term_ = term;
    has_voted_ = false;
    is_state_dirty_ = true;
    unsent_vote_ = 0;
    verified_index_ = acknowledged_index_ = catch_up_index_ = 0;
    needs_snapshot_ = false;
    leader_sent_time_ = 0;
    leader_read_round_ = 0;
  }
  role_ = Role::kFollower;
  leader_ = leader;
}

void Replica::follow_leader(NodeId sender) {
  CHECK(!is_leader());
  become_follower(term_, sender);
  has_known_leader_ = true;
  election_count_ = pre_vote_count_ = 0;
  is_awaiting_successor_ = false;
  vote_block_expiry_ = context_.now + context_.options.election_timeout;
  postpone_election();
  reset_witnesses();
  // The leader of this term holds every confirmed entry.
  verified_index_ = std::max(verified_index_, known_confirmed_index_);
}

Index Replica::find_contradiction(const Message& message) const {
  const auto contradicts_log = [&](Index index, Term term, uint64_t term_nonce) {
    return index >= log_.get_base_index() && index <= commit_index_ &&
           !log_.contains(index, term, term_nonce);
  };
  Index index = message.index();
  if (contradicts_log(index, message.log_term(), message.log_term_nonce())) return index;
  for (const pb::RaftEntry& entry : message.entries()) {
    if (++index > commit_index_) break;
    if (contradicts_log(index, entry.term(), entry.term_nonce())) return index;
  }
  return 0;
}

void Replica::mark_diverged() {
  spdlog::error(
      "raft group {}: the leader lacks entries that are committed here, so a majority runs on an "
      "old copy; this replica keeps its data and takes no part in the group",
      group_);
  become_follower(term_, 0);
  has_diverged_ = true;
}

void Replica::handle_append(NodeId sender, const Message& message) {
  const Index contradiction = find_contradiction(message);
  if (contradiction != 0 && contradiction <= known_confirmed_index_) return mark_diverged();
  follow_leader(sender);
  leader_sent_time_ = std::max(leader_sent_time_, message.sent_time());
  leader_read_round_ = std::max(leader_read_round_, message.read_round());
  if (catch_up_index_ == 0)
    catch_up_index_ = std::max(message.leader_last_index(), message.commit_index());
  // A rejection would make the leader probe and resend at once, for as long as the replica waits.
  if (pending_snapshot_ || is_save_due_ || needs_snapshot_) return send_acceptance();
  if (contradiction > message.index()) {
    spdlog::warn(
        "raft group {}: the leader lacks the committed entries from index {} on, which were not "
        "confirmed; replacing this replica by a snapshot",
        group_, contradiction);
    needs_snapshot_ = true;
    return send_acceptance();
  }
  // The leader must first show that it has all confirmed entries.
  if (contradiction != 0) return reject_append(message, known_confirmed_index_);
  if (message.index() > commit_index_ &&
      !log_.contains(message.index(), message.log_term(), message.log_term_nonce())) {
    // If only the nonce differs, no entry of that term matches.
    const Term max_term =
        message.log_term() - Term{log_.contains(message.index(), message.log_term())};
    return reject_append(
        message, std::max(log_.find_possible_match(message.index() - 1, max_term), commit_index_));
  }
  if (!append_entries(message)) return send_acceptance();
  verified_index_ = std::max(verified_index_, message.index() + message.entries_size());
  // Entries beyond verified_index_ may be an old leader's.
  commit_index_ = std::max(commit_index_, std::min(message.commit_index(), verified_index_));
  known_confirmed_index_ = std::max(known_confirmed_index_,
                                    std::min({message.commit_index() - message.unconfirmed_count(),
                                              verified_index_, commit_index_}));
  update_catch_up();
  // finish_write() acknowledges new entries. A heartbeat never waits for the disk.
  if (message.entries().empty() || verified_index_ <= log_.get_durable_index()) send_acceptance();
}

void Replica::reject_append(const Message& message, Index hint) {
  Message& response = send_append_response(Message::APPEND_REJECTED);
  response.set_rejected_index(message.index());
  response.set_index(hint);
  response.set_log_term(log_.get_term(hint));
}

bool Replica::prepare_truncation(Index first) {
  is_save_due_ |= first <= protected_index_ && log_.has_commands(first);
  if (!is_save_due_) protected_index_ = std::min(protected_index_, first - 1);
  return !is_save_due_;
}

void Replica::finish_save() {
  is_save_due_ = false;
  protected_index_ = 0;
}

pb::RaftReplicaUpdate Replica::make_saved_log() const {
  pb::RaftReplicaUpdate update;
  update.set_group(group_);
  update.set_discards_entries(true);
  update.mutable_state()->set_incarnation(incarnation_);
  *update.mutable_state()->mutable_base() = log_.describe_prefix(applied_index_);
  update.set_first_index(applied_index_ + 1);
  log_.copy_entries(applied_index_ + 1, log_.get_last_index(), *update.mutable_entries());
  return update;
}

bool Replica::append_entries(const Message& message) {
  Index index = message.index();
  for (const pb::RaftEntry& entry : message.entries()) {
    ++index;
    if (index <= log_.get_base_index() || log_.contains(index, entry.term(), entry.term_nonce()))
      continue;
    CHECK(index > commit_index_);
    if (!prepare_truncation(index)) return false;
    if (index <= log_.get_last_index()) log_.truncate_suffix(index);
    log_.append_entry(entry);
  }
  return true;
}

/// The leader may still count what this replica acknowledged before it restarted, up to its last
/// index. A committed entry of its term shows that a majority has followed it.
void Replica::update_catch_up() {
  if (is_caught_up_ || catch_up_index_ == 0) return;
  is_caught_up_ = verified_index_ >= catch_up_index_ && log_.get_term(commit_index_) == term_;
}

pb::RaftMessage& Replica::send_append_response(Message::Type type) {
  Message& response = send_message(leader_, type);
  response.set_sent_time(leader_sent_time_);
  response.set_read_round(leader_read_round_);
  return response;
}

void Replica::send_acceptance() {
  acknowledged_index_ = is_term_durable() ? std::min(verified_index_, log_.get_durable_index()) : 0;
  Message& response = send_append_response(Message::APPEND_ACCEPTED);
  response.set_index(verified_index_);
  response.set_durable_index(acknowledged_index_);
  response.set_applied_index(applied_index_);
  response.set_needs_snapshot(needs_snapshot_ && !pending_snapshot_);
}

bool Replica::can_use_snapshot(Index index) const {
  return needs_snapshot_ ? index >= verified_index_ : index > commit_index_;
}

void Replica::handle_snapshot(NodeId sender, const pb::RaftSnapshot& snapshot) {
  follow_leader(sender);
  if (pending_snapshot_ || !can_use_snapshot(snapshot.index())) return;
  if (needs_snapshot_) {
    protect_entries();
  } else if (log_.contains(snapshot.index(), snapshot.term(), snapshot.term_nonce())) {
    // Later entries may be acknowledged already, so the log must stay.
    commit_index_ = snapshot.index();
    return;
  }
  prepare_truncation(known_confirmed_index_ + 1);
  pending_snapshot_ = snapshot;
  is_state_dirty_ = true;
}

const pb::RaftSnapshot* Replica::get_installable_snapshot() const {
  return pending_snapshot_ && is_state_durable() && !is_save_due_ ? &*pending_snapshot_ : nullptr;
}

void Replica::finish_snapshot_install() {
  log_.reset(*pending_snapshot_);
  known_confirmed_index_ = commit_index_ = applied_index_ = pending_snapshot_->index();
  needs_snapshot_ = false;
  pending_snapshot_.reset();
  corruption_time_.reset();
  is_state_dirty_ = true;
}

Index Replica::get_applicable_index() const {
  // Were the term lost in a crash, an older leader could contradict what is applied.
  if (!is_term_durable()) return applied_index_;
  return std::min(commit_index_, log_.get_durable_index());
}

void Replica::handle_tick(Duration stalled_time, bool is_heartbeat_due) {
  handle_witness_tick();
  if (is_leader()) return handle_leader_tick(is_heartbeat_due);
  if (leader_ != 0) {
    election_deadline_ += std::min(stalled_time, context_.options.election_timeout);
  }
  if (context_.now < election_deadline_) return;
  leader_ = 0;
  is_awaiting_successor_ = false;
  if (is_state_durable() && can_campaign()) start_pre_vote();
}

void Replica::renew_incarnation() {
  // A forced recovery that no election has followed yet made this very disk the only voter.
  const bool is_recovery_term = term_ != 0 && term_ == get_recovery_rank(term_)
                                                           << kRecoveryNodeShift;
  if (is_recovery_term && is_own_voter()) return;
  become_follower(term_, 0);
  unsent_vote_ = 0;
  incarnation_ = context_.draw_identity();
  is_state_dirty_ = true;
}

void Replica::start_new_group() {
  CHECK(log_.get_last_index() == 0);
  Configuration configuration;
  configuration.set_bootstrap_id(context_.draw_identity());
  set_member(configuration, context_.node, pb::RaftMember::VOTER, incarnation_);
  become_follower(1, 0);
  log_.append_configuration(term_, configuration);
  schedule_first_election();
}

void Replica::start_write(pb::RaftReplicaUpdate& update, bool include_state) {
  update.set_group(group_);
  log_.start_write(update);
  update.set_commit_index(written_commit_index_ = commit_index_);
  written_confirmed_index_ = known_confirmed_index_;
  update.set_unconfirmed_count(commit_index_ - known_confirmed_index_);
  is_state_writing_ = std::exchange(is_state_dirty_, false);
  writing_term_ = term_;
  if (!is_state_writing_ && !include_state) return;
  pb::RaftReplicaState& state = *update.mutable_state();
  state.set_incarnation(incarnation_);
  state.set_term(term_);
  state.set_has_voted(has_voted_);
  state.set_superseding_term(superseding_term_);
  *state.mutable_base() = log_.describe_prefix(log_.get_base_index());
  if (pending_snapshot_) *state.mutable_pending_snapshot() = *pending_snapshot_;
}

void Replica::finish_write(LogPosition position) {
  log_.finish_write(position);
  is_state_writing_ = false;
  durable_term_ = writing_term_;
  if (is_leader()) return advance_commit_index();
  if (is_state_durable()) send_durable_votes();
  // Responses are computed now, from the current term and leader, not when the write began.
  if (role_ == Role::kFollower && leader_ != 0 &&
      std::min(verified_index_, log_.get_durable_index()) > acknowledged_index_) {
    send_acceptance();
  }
}

void Replica::truncate_prefix(Index index) {
  CHECK(index <= applied_index_);
  log_.truncate_prefix(index);
  known_confirmed_index_ =
      std::max(known_confirmed_index_, index);  // It cannot be compared any more.
  is_state_dirty_ = true;
}

bool Replica::is_own_voter() const {
  return has_voter(log_.get_configuration(), context_.node, incarnation_);
}

GroupStatus Replica::get_status() const {
  GroupStatus status{
      role_,         term_,         leader_, log_.get_base_index() + 1, log_.get_last_index(),
      commit_index_, applied_index_};
  status.last_term = log_.get_last_term();
  status.is_superseded = superseding_term_ != 0;
  status.bootstrap_id = log_.get_configuration().bootstrap_id();
  status.confirmed_index = known_confirmed_index_;
  status.is_configuration_committed = is_leader() && can_change_configuration();
  status.has_corrupt_store = corruption_time_.has_value();
  status.witnesses = get_witness_status();
  for (const pb::RaftMember& member : log_.get_configuration().members()) {
    MemberStatus entry{member.node(), is_voter(member), member.state() == pb::RaftMember::JOINING};
    uint64_t incarnation = 0;
    if (member.node() == context_.node) {
      incarnation = incarnation_;
      entry.match_index = log_.get_durable_index();
      entry.is_reachable = true;
    } else if (auto found = progress_.find(member.node()); found != progress_.end()) {
      incarnation = found->second.incarnation;
      entry.match_index = found->second.match_index;
      entry.is_reachable = is_reachable(found->second);
      entry.is_receiving_snapshot = found->second.mode == Progress::Mode::kSnapshot;
      entry.has_apply_backlog = is_apply_backlog(found->second.applied_index);
    }
    if (entry.is_voter && incarnation != 0 && incarnation != member.incarnation()) {
      entry.is_voter = false;
      entry.awaits_promotion = true;
    }
    status.members.push_back(entry);
  }
  return status;
}

}  // namespace exnode::raft
