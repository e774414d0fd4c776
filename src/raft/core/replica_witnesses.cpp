// Confirmation of entries, changes of the witness set, and a candidate's check against the
// witnesses. docs/internals/witnesses.md has the rule and its proof.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "raft/core/replica.h"

namespace exnode::raft {
namespace {

/// A leader writes its commit index this often even if no caller waits, to notice failed witnesses.
constexpr Duration kWriteInterval = 2s;
/// A replica without a leader reads the witnesses this often, also for the node's status.
constexpr Duration kReadInterval = 1s;
/// A leader replaces a witness that has been silent for this long.
constexpr Duration kWitnessTimeout = 2s;
constexpr Duration kExclusionPeriod = 5s;
/// See pb::WitnessStatus.lacks_quorum. Longer than depots take to start together with their nodes.
constexpr Duration kQuorumWarningDelay = 4s;

}  // namespace

void Replica::reset_witnesses() {
  witnesses_.reset();
  prepared_witnesses_.Clear();
  witnessed_index_ = 0;
  unverified_write_.reset();
  witness_reset_time_ = context_.now;
  next_witness_round_time_ = context_.now + kReadInterval;
}

uint64_t Replica::start_witness_round(Term term, EntryId entry) {
  const uint64_t round = witnesses_.start_round(make_witness_record(term, entry));
  next_witness_round_time_ = context_.now + (is_leader() ? kWriteInterval : kReadInterval);
  witnesses_.send_requests(log_.get_configuration(), prepared_witnesses_);
  return round;
}

void Replica::handle_witness_reply(const pb::WitnessRequest& request,
                                   const Result<pb::WitnessRecord>& reply) {
  witnesses_.handle_reply(request, reply);
  if (is_leader()) {
    advance_witnessed_index();
    continue_witness_change();
  } else if (role_ != Role::kFollower) {
    evaluate_votes();
  }
  witnesses_.send_requests(log_.get_configuration(), prepared_witnesses_);
}

void Replica::handle_witness_tick() {
  if (context_.witness_provider == nullptr || is_excluded()) return;
  const bool is_round_due = context_.now >= next_witness_round_time_;
  if (is_leader() && commit_index_ >= term_start_index_) {
    if (is_round_due) start_witness_round(term_, {term_, commit_index_});
    prepare_witness_change();
    continue_witness_change();
  } else if (is_round_due && !is_leader() && role_ != Role::kCandidate && is_own_voter()) {
    start_witness_round(0, {});
  }
  if (witnesses_.has_round())
    witnesses_.send_requests(log_.get_configuration(), prepared_witnesses_);
}

Index Replica::get_confirmed_index() const {
  const Configuration& configuration = log_.get_configuration();
  // No candidate with such a configuration can win by witnesses, so none needs their evidence.
  if (!configuration.has_witnesses() && !configuration.has_next_witnesses()) return commit_index_;
  // A copy of a sole voter needs no other member's vote, so a witness must learn that it has peers.
  const auto& confirmed_members = log_.get_configuration_at(known_confirmed_index_).members();
  const bool follows_sole_voter =
      !progress_.empty() && std::ranges::count_if(confirmed_members, is_voter) == 1;
  return follows_sole_voter ? witnessed_index_ : std::max(get_replicated_index(), witnessed_index_);
}

Index Replica::get_replicated_index() const {
  Index index = std::min(commit_index_, log_.get_durable_index());
  for (const auto& [follower, progress] : progress_) index = std::min(index, progress.match_index);
  return index;
}

void Replica::request_confirmation(Index index) {
  if (witnesses_.get_sent_entry() < EntryId{term_, index})
    start_witness_round(term_, {term_, commit_index_});
}

/// A successor may have read the witnesses before they stored an entry. The entry therefore counts
/// only if this replica proves afterwards that it still leads.
void Replica::advance_witnessed_index() {
  if (unverified_write_ && get_confirmed_read_round() >= unverified_write_->read_round) {
    witnessed_index_ = std::max(witnessed_index_, unverified_write_->index);
    unverified_write_.reset();
  }
  const Index stored_index = witnesses_.get_stored_entry(log_.get_configuration()).index;
  if (stored_index <= witnessed_index_) return;
  if (context_.now < get_lease_expiry()) {
    witnessed_index_ = stored_index;
  } else if (!unverified_write_) {
    unverified_write_ = UnverifiedWrite{stored_index, request_read_round()};
  }
}

/// The first step of a change: every member of the new set creates a record.
void Replica::prepare_witness_change() {
  const Configuration& configuration = log_.get_configuration();
  if (configuration.has_next_witnesses()) return;
  for (const WitnessId witness : witnesses_.list_silent_witnesses(kWitnessTimeout))
    witness_exclusions_[witness] = context_.now + kExclusionPeriod;
  std::erase_if(witness_exclusions_, [&](const auto& item) { return item.second <= context_.now; });
  const auto excluded = std::views::keys(witness_exclusions_);
  const auto& members = configuration.witnesses().members();
  const std::vector<WitnessId> current(members.begin(), members.end());
  const std::vector<WitnessId> selected = context_.witness_provider->select_witnesses(
      group_, current, {excluded.begin(), excluded.end()});
  // A missing record, or one of a history that an operator has discarded, would block elections.
  const pb::WitnessRecord record = witnesses_.merge_answers();
  const bool needs_new_records = witnesses_.has_missing_record() || record.term() > term_ ||
                                 get_entry(record) > log_.get_last_entry();
  if (selected.empty() || (selected == current && !needs_new_records))
    return prepared_witnesses_.Clear();
  if (std::ranges::equal(selected, prepared_witnesses_.members())) return;
  prepared_witnesses_.set_id(context_.draw_identity());
  prepared_witnesses_.mutable_members()->Assign(selected.begin(), selected.end());
  start_witness_round(term_, {term_, commit_index_});
}

/// The other two steps: a configuration with both sets and, once that is confirmed, one with only
/// the new set. A change is never abandoned, as another log may already hold its last step.
void Replica::continue_witness_change() {
  const bool has_both_sets = log_.get_configuration().has_next_witnesses();
  const bool is_prepared =
      !prepared_witnesses_.members().empty() && witnesses_.has_all_answers(prepared_witnesses_);
  if ((!has_both_sets && !is_prepared) || !can_change_configuration()) return;
  if (has_both_sets &&
      std::max(get_confirmed_index(), get_replicated_index()) < log_.get_configuration_index())
    return request_confirmation(log_.get_configuration_index());
  Configuration configuration = log_.get_configuration();
  if (has_both_sets) {
    configuration.set_allocated_witnesses(configuration.release_next_witnesses());
    spdlog::info("raft group {}: the witnesses are now the depots with IDs {}", group_,
                 fmt::join(configuration.witnesses().members(), ", "));
  } else {
    *configuration.mutable_next_witnesses() = std::exchange(prepared_witnesses_, {});
  }
  append_configuration(configuration);
}

bool Replica::has_witness_approval() {
  const bool is_candidate = role_ == Role::kCandidate;
  // Only now can no earlier leader confirm another entry, so no earlier answer counts.
  if (is_candidate && vote_witness_round_ == 0) {
    vote_witness_round_ = start_witness_round(term_, {});
    election_deadline_ += context_.options.election_timeout;
  }
  if (!witnesses_.has_round()) start_witness_round(0, {});
  // The round of a failed candidacy also counts for the next pre-vote, so that terms do not rise
  // while a witness is down.
  if (!witnesses_.has_read_quorum(log_.get_configuration(),
                                  std::max<uint64_t>(vote_witness_round_, 1)))
    return false;
  const pb::WitnessRecord record = witnesses_.merge_answers();
  return covers_record(log_.get_last_entry(), record) && (!is_candidate || record.term() <= term_);
}

pb::WitnessStatus Replica::get_witness_status() const {
  const Configuration& configuration = log_.get_configuration();
  pb::WitnessStatus status;
  *status.mutable_members() = configuration.witnesses().members();
  if (!witnesses_.has_round()) return status;
  *status.mutable_record() = witnesses_.merge_answers();
  const std::set<WitnessId> silent = witnesses_.list_silent_witnesses(kWitnessTimeout);
  status.mutable_silent_members()->Assign(silent.begin(), silent.end());
  const auto is_silent = [&](const pb::WitnessSet& set) {
    return !set.members().empty() && std::ranges::includes(silent, set.members());
  };
  if (is_leader()) {
    status.set_lacks_quorum(
        (is_silent(configuration.witnesses()) || is_silent(configuration.next_witnesses())) &&
        std::ranges::any_of(progress_, [&](const auto& item) {
          return !is_reachable(item.second) || item.second.mode != Progress::Mode::kReplicate;
        }));
  } else {
    status.set_lacks_quorum(context_.now >= witness_reset_time_ + kQuorumWarningDelay &&
                            (configuration.has_witnesses()
                                 ? !silent.empty()
                                 : !context_.witness_provider->is_upgrade_pending()));
  }
  return status;
}

}  // namespace exnode::raft
