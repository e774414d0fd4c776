// Pre-vote and election.
#include "raft/core/replica.h"

namespace exnode::raft {

void Replica::schedule_first_election() {
  const Configuration& configuration = log_.get_configuration();
  const bool is_only_voter =
      is_own_voter() && std::ranges::count_if(configuration.members(), is_voter) == 1;
  // Term 1 never has a leader. After any later one, a lease may rest on a response that this
  // replica sent before it restarted.
  const bool may_back_lease = term_ > 1 && !is_only_voter;
  vote_block_expiry_ =
      context_.now + (may_back_lease ? context_.options.election_timeout : Duration{});
  // The first member goes first, which spreads the leaders of a cluster that starts as a whole.
  if (is_only_voter ||
      (!configuration.members().empty() && configuration.members(0).node() == context_.node)) {
    election_deadline_ = vote_block_expiry_;
  } else {
    postpone_election();
    election_deadline_ += 2 * context_.options.heartbeat_interval;
  }
}

void Replica::postpone_election() {
  const Duration timeout = context_.options.election_timeout;
  election_deadline_ = context_.now + timeout + context_.draw_duration(timeout / 2);
  if (is_apply_backlog(applied_index_)) election_deadline_ += timeout * 3 / 4;
}

bool Replica::can_campaign() const {
  if (context_.is_stopping || pending_snapshot_ || is_leader() || is_excluded()) return false;
  // While its removal is uncommitted, a replica may be the only one with an electable log.
  const Index index = log_.get_configuration_index();
  const bool has_vote =
      is_own_voter() || (index > commit_index_ && has_voter(log_.get_configuration_at(index - 1),
                                                            context_.node, incarnation_));
  return has_vote && context_.is_electable(group_, log_.get_last_entry());
}

bool Replica::is_vote_blocked() const { return is_leader() || context_.now < vote_block_expiry_; }

bool Replica::is_log_current(const Message& request) const {
  const EntryId last_entry{request.log_term(), request.index()};
  return last_entry >= log_.get_last_entry() && context_.is_electable(group_, last_entry);
}

void Replica::start_pre_vote() {
  role_ = Role::kPreCandidate;
  const Options& options = context_.options;
  const Duration retry_limit =
      std::min(options.tick_interval * (2 + pre_vote_count_++ / 4), options.election_timeout);
  election_deadline_ = context_.now + context_.draw_duration(retry_limit);
  request_votes(Message::PRE_VOTE, term_ + 1);
}

void Replica::start_election(bool is_transfer, bool needs_witnesses) {
  // A disk that was rolled back has forgotten its votes in later terms. The new term must exceed
  // those, or a leader of one could return with a log that seems more recent. The witnesses miss
  // only terms that ended within seconds, and the random part separates two restored histories.
  constexpr Term kMinTermJump = 1024;
  constexpr Term kRandomTermJump = 4096;
  has_skipped_terms_ = needs_witnesses || (term_ > 1 && !has_known_leader_);
  Term term = needs_witnesses ? std::max(term_, witnesses_.merge_answers().term()) : term_;
  if (has_skipped_terms_) term += kMinTermJump + context_.random() % kRandomTermJump;
  become_follower(term + 1, 0);
  vote_witness_round_ = 0;
  role_ = Role::kCandidate;
  has_voted_ = true;
  is_transfer_election_ = is_transfer;
  votes_.clear();
  // The requests wait for the write, which also makes every entry that they cite durable.
  unsent_vote_ = context_.node;
}

void Replica::send_durable_votes() {
  const NodeId candidate = std::exchange(unsent_vote_, 0);
  if (candidate == 0) return;
  if (candidate != context_.node) {
    send_message(candidate, Message::VOTE_GRANTED).set_may_lack_entries(may_lack_entries());
  } else if (role_ == Role::kCandidate) {
    // Short after a split vote, and growing in case the voters' disks are slow.
    const Duration timeout =
        context_.options.heartbeat_interval * (1 << std::min(election_count_++, 5U));
    election_deadline_ = context_.now + timeout + context_.draw_duration(timeout);
    request_votes(Message::VOTE, term_);
  }
}

void Replica::request_votes(Message::Type type, Term term) {
  for (const pb::RaftMember& member : log_.get_configuration().members()) {
    if (!is_voter(member) || member.node() == context_.node) continue;
    Message& request = send_message(member.node(), type);
    request.set_term(term);
    request.set_index(log_.get_last_index());
    request.set_log_term(log_.get_last_term());
    request.set_is_transfer(type == Message::VOTE && is_transfer_election_);
  }
  votes_.clear();
  count_vote(context_.node, incarnation_, !may_lack_entries());
}

// A replica answers whatever its own configuration says, because it may not yet know of its
// promotion. The candidate decides whether the answer counts.
void Replica::handle_pre_vote(NodeId sender, const Message& request) {
  if (request.term() == term_) {
    send_message(sender, Message::STALE_TERM);
  } else if (!is_vote_blocked() && is_log_current(request)) {
    Message& response = send_message(sender, Message::PRE_VOTE_GRANTED);
    response.set_term(request.term());
    response.set_may_lack_entries(may_lack_entries());
  }
}

void Replica::handle_vote(NodeId sender, const Message& request) {
  if (has_voted_ || !is_log_current(request)) return;
  role_ = Role::kFollower;
  has_voted_ = true;
  is_state_dirty_ = true;
  unsent_vote_ = sender;
  postpone_election();
}

bool Replica::may_lack_entries() const {
  const WitnessProvider* provider = context_.witness_provider;
  return !is_caught_up_ && provider != nullptr &&
         (log_.get_configuration().has_witnesses() || !provider->is_upgrade_pending());
}

void Replica::count_vote(NodeId voter, uint64_t incarnation, bool is_caught_up) {
  if (!has_voter(log_.get_configuration(), voter, incarnation)) return;
  votes_[voter] = is_caught_up;
  evaluate_votes();
}

bool Replica::has_conclusive_votes() const {
  const Configuration& configuration = log_.get_configuration();
  const auto is_caught_up = [&](const pb::RaftMember& member) {
    return votes_.contains(member.node()) && votes_.at(member.node());
  };
  const auto lacks_vote = [&](const pb::RaftMember& member) {
    return is_voter(member) && !votes_.contains(member.node());
  };
  return context_.witness_provider == nullptr || get_quorum_value(configuration, is_caught_up) ||
         is_first_election() ||
         (std::ranges::none_of(configuration.members(), lacks_vote) && !may_have_unknown_voters());
}

bool Replica::is_first_election() const {
  const Term last_term = log_.get_last_term();
  if (last_term != 1 && last_term != get_recovery_rank(last_term) << kRecoveryNodeShift)
    return false;
  // The log of a founder or of a recovered node may be a copy from before the others joined.
  return std::ranges::count_if(log_.get_configuration().members(), is_voter) > 1 ||
         context_.witness_provider->is_just_recovered(group_);
}

bool Replica::may_have_unknown_voters() const {
  // From three voters on, every later majority includes one of them besides the restored node.
  const auto& members = log_.get_configuration().members();
  if (std::ranges::count_if(members, is_voter) > kMaxBypassableVoterCount) return false;
  std::vector<NodeId> nodes = context_.witness_provider->list_known_nodes();
  for (const pb::RaftMember& member : members) nodes.push_back(member.node());
  return std::ranges::any_of(
      nodes, [&](NodeId node) { return node != context_.node && !context_.has_answered(node); });
}

void Replica::evaluate_votes() {
  const bool has_majority = get_quorum_value(
      log_.get_configuration(),
      [&](const pb::RaftMember& member) { return votes_.contains(member.node()); });
  if (!has_majority) return;
  const bool needs_witnesses = !has_conclusive_votes();
  if (role_ == Role::kPreCandidate) {
    if (!needs_witnesses || has_witness_approval())
      start_election(/*is_transfer=*/false, needs_witnesses);
    return;
  }
  // During a pause of this process, a voter may have followed another leader and been restored.
  if (context_.now > election_deadline_ + context_.options.election_timeout) return;
  if (!needs_witnesses || (has_skipped_terms_ && has_witness_approval())) become_leader();
}

}  // namespace exnode::raft
