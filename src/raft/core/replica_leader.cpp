// The leader's side of replication, commit, leases and ReadIndex.
#include <spdlog/spdlog.h>

#include "raft/core/replica.h"

namespace exnode::raft {
namespace {

/// Each attempt reads the whole store. A read error may be transient.
constexpr Duration kCorruptStoreRetryInterval = 10s;

}  // namespace

template <typename Value>
Value Replica::get_quorum_progress(Value Progress::* field, Value own_value) const {
  return get_quorum_value(log_.get_configuration(), [&](const pb::RaftMember& member) {
    if (member.node() == context_.node) {
      return member.incarnation() == incarnation_ ? own_value : Value{};
    }
    const Progress& progress = progress_.at(member.node());
    return progress.incarnation == member.incarnation() ? progress.*field : Value{};
  });
}

void Replica::become_leader() {
  spdlog::info("raft group {}: node {} leads term {}", group_, context_.node, term_);
  role_ = Role::kLeader;
  leader_ = context_.node;
  has_known_leader_ = is_caught_up_ = true;
  is_save_due_ = needs_snapshot_ = false;
  reset_witnesses();
  election_count_ = pre_vote_count_ = 0;
  term_start_time_ = context_.now;
  update_progress_members();
  log_.append_no_op(term_, context_.draw_identity());
  term_start_index_ = log_.get_last_index();
}

Index Replica::append_command(Buffer command) {
  CHECK(is_leader());
  log_.append_command(term_, std::move(command));
  return log_.get_last_index();
}

bool Replica::check_quorum() {
  if (context_.now <=
      std::max(get_quorum_time(), term_start_time_) + context_.options.quorum_timeout)
    return true;
  spdlog::warn("raft group {}: no majority has responded to the leader", group_);
  become_follower(term_, 0);
  return false;
}

void Replica::handle_leader_tick(bool is_heartbeat_due) {
  if (!check_quorum()) return;
  for (auto& [follower, progress] : progress_) progress.is_append_due |= is_heartbeat_due;
  repair_membership();
}

void Replica::flush_appends() {
  if (!is_leader()) return;
  known_confirmed_index_ = std::max(known_confirmed_index_, get_confirmed_index());
  // One round at a time serves all reads that arrived during the previous one.
  const bool starts_round = is_read_round_due_ && get_confirmed_read_round() >= read_round_;
  if (starts_round) {
    is_read_round_due_ = false;
    ++read_round_;
  }
  for (auto& [follower, progress] : progress_) {
    progress.is_append_due |= starts_round;
    send_appends(follower, progress);
  }
  if (transfer_target_ != 0) complete_transfer();
}

void Replica::send_appends(NodeId follower, Progress& progress) {
  if (progress.next_index <= log_.get_base_index()) {
    progress.next_index = log_.get_base_index() + 1;
    if (progress.mode == Progress::Mode::kReplicate) progress.mode = Progress::Mode::kProbe;
  }
  if (std::exchange(progress.is_append_due, false)) {
    send_append(follower, progress, progress.next_index - 1);
  }
  // A few entries go out at once. More wait for the local log's batch, which saves messages.
  constexpr Index kMaxEagerEntryCount = 8;
  const bool is_eager = progress.next_index <= progress.match_index + kMaxEagerEntryCount;
  const Index limit = is_eager ? log_.get_last_index() : log_.get_submitted_index();
  while (progress.mode == Progress::Mode::kReplicate && progress.next_index <= limit) {
    const Index acknowledged = progress.incarnation == 0
                                   ? std::max(progress.match_index, term_start_index_ - 1)
                                   : progress.match_index;
    if (log_.count_bytes(acknowledged, progress.next_index - 1) >=
        context_.options.max_inflight_bytes) {
      return;
    }
    const bool reads_disk = !log_.is_cached(progress.next_index);
    send_append(follower, progress, log_.find_batch_end(progress.next_index, limit));
    if (reads_disk) return;  // The next flush continues.
  }
}

void Replica::send_append(NodeId follower, Progress& progress, Index last_index) {
  const Index previous = progress.next_index - 1;
  Message& message =
      send_message(follower, Message::APPEND, log_.count_bytes(previous, last_index));
  message.set_index(previous);
  message.set_log_term(log_.get_term(previous));
  message.set_log_term_nonce(log_.get_term_nonce(previous));
  message.set_commit_index(commit_index_);
  message.set_unconfirmed_count(commit_index_ - known_confirmed_index_);
  message.set_leader_last_index(log_.get_last_index());
  message.set_sent_time(context_.now.time_since_epoch().count());
  message.set_read_round(read_round_);
  log_.copy_entries(previous + 1, last_index, *message.mutable_entries());
  progress.next_index = last_index + 1;
}

void Replica::handle_append_response(NodeId sender, const Message& response) {
  auto found = progress_.find(sender);
  // After a pause, a follower on an old disk must not revive a term that has been superseded.
  if (found == progress_.end() || !check_quorum()) return;
  // The sender has committed entries that a restore has lost, so it follows another history.
  if (response.type() == Message::APPEND_ACCEPTED && response.index() > log_.get_last_index())
    return;
  Progress& progress = found->second;
  const TimePoint sent_time{Duration(response.sent_time())};
  if (response.incarnation() != progress.incarnation) {
    if (sent_time <= progress.acknowledged_time) return;  // Delayed, from a replaced replica.
    progress.incarnation = response.incarnation();
    progress.match_index = 0;
    progress.acknowledged_round = 0;
  }
  progress.acknowledged_time = std::max(progress.acknowledged_time, sent_time);
  progress.acknowledged_round = std::max(progress.acknowledged_round, response.read_round());
  if (response.type() == Message::APPEND_ACCEPTED) {
    handle_acceptance(progress, response);
    if (response.needs_snapshot()) request_snapshot(sender, progress);
  } else {
    handle_rejection(sender, progress, response);
  }
  if (unverified_write_) advance_witnessed_index();
  repair_membership();
  continue_witness_change();
}

void Replica::handle_acceptance(Progress& progress, const Message& response) {
  progress.applied_index = response.applied_index();
  if (progress.mode != Progress::Mode::kSnapshot && response.index() + 1 >= progress.next_index) {
    progress.mode = Progress::Mode::kReplicate;
    progress.next_index = response.index() + 1;
  }
  if (response.durable_index() <= progress.match_index) return;
  progress.match_index = response.durable_index();
  if (log_.count_bytes(progress.match_index, commit_index_) <=
          context_.options.max_inflight_bytes &&
      progress.mode == Progress::Mode::kReplicate) {
    progress.snapshot_index.reset();
  }
  advance_commit_index();
}

void Replica::handle_rejection(NodeId sender, Progress& progress, const Message& response) {
  if (progress.mode == Progress::Mode::kSnapshot) return;
  if (progress.mode == Progress::Mode::kProbe &&
      response.rejected_index() + 1 != progress.next_index) {
    return;
  }
  const Index candidate = log_.find_possible_match(response.index(), response.log_term());
  progress.mode = Progress::Mode::kProbe;
  progress.match_index = std::min(progress.match_index, candidate);
  progress.next_index = std::max(candidate, log_.get_base_index()) + 1;
  if (candidate >= log_.get_base_index()) {
    progress.is_append_due = true;
  } else {
    request_snapshot(sender, progress);
  }
}

void Replica::request_snapshot(NodeId follower, Progress& progress) {
  if (progress.mode == Progress::Mode::kSnapshot || context_.now < progress.next_snapshot_time ||
      (corruption_time_ && context_.now < *corruption_time_ + kCorruptStoreRetryInterval))
    return;
  progress.mode = Progress::Mode::kSnapshot;
  progress.snapshot_index = applied_index_;
  snapshot_requests_.push_back(follower);
}

void Replica::advance_commit_index() {
  // The leader's own write counts like any other, so followers alone can commit an entry.
  const Index index = get_quorum_progress(&Progress::match_index, log_.get_durable_index());
  // An entry of an earlier term can be on a majority and still be overwritten (Raft, figure 8).
  if (index >= term_start_index_) commit_index_ = std::max(commit_index_, index);
}

bool Replica::is_reachable(const Progress& progress) const {
  return progress.incarnation != 0 &&
         context_.now < progress.acknowledged_time + context_.options.election_timeout;
}

/// Returns the latest time such that a majority has answered a message sent at or after it.
TimePoint Replica::get_quorum_time() const {
  return get_quorum_progress(&Progress::acknowledged_time, context_.now);
}

TimePoint Replica::get_lease_expiry() const {
  if (!is_leader() || transfer_target_ != 0 || !is_own_voter()) return {};
  const TimePoint quorum_time = get_quorum_time();
  if (quorum_time == TimePoint{}) return {};
  // The remaining tenth allows for clock drift.
  return quorum_time + context_.options.election_timeout * 9 / 10;
}

uint64_t Replica::request_read_round() {
  is_read_round_due_ = true;
  return read_round_ + 1;
}

uint64_t Replica::get_confirmed_read_round() const {
  return get_quorum_progress(&Progress::acknowledged_round, read_round_);
}

NodeId Replica::take_snapshot_request() {
  if (snapshot_requests_.empty()) return 0;
  const NodeId follower = snapshot_requests_.back();
  snapshot_requests_.pop_back();
  return follower;
}

pb::RaftMessage Replica::make_snapshot_message() const {
  Message message;
  message.set_group(group_);
  message.set_type(Message::SNAPSHOT);
  message.set_term(term_);
  message.set_incarnation(incarnation_);
  message.set_bootstrap_id(log_.get_configuration().bootstrap_id());
  *message.mutable_snapshot() = log_.describe_prefix(applied_index_);
  return message;
}

void Replica::finish_snapshot_send(NodeId follower, Term term) {
  auto found = progress_.find(follower);
  if (term != term_ || found == progress_.end()) return;
  Progress& progress = found->second;
  if (progress.mode != Progress::Mode::kSnapshot) return;
  progress.mode = Progress::Mode::kProbe;
  progress.is_append_due = true;
  progress.next_snapshot_time = context_.now + context_.options.election_timeout;
}

void Replica::report_corrupt_store() { corruption_time_ = context_.now; }

Index Replica::get_retention_limit() const {
  Index limit = known_confirmed_index_;
  for (const auto& [follower, progress] : progress_) {
    if (progress.snapshot_index && is_reachable(progress)) {
      limit = std::min(limit, std::max(*progress.snapshot_index, progress.match_index));
    }
  }
  return limit;
}

}  // namespace exnode::raft
