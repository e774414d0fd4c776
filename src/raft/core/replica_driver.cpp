#include "raft/core/replica_driver.h"

namespace exnode::raft {
namespace {

constexpr size_t kMaxWaiterCount = size_t{1} << 16;
constexpr Duration kTransferPreparationTimeout = 5s;
constexpr Duration kConfirmationTimeout = 1s;
constexpr Duration kFlushRetryInterval = 1s;

}  // namespace

void ApplyTask::run(StateMachine& machine, const std::function<void(uint64_t)>& start_transfer) {
  for (const std::unique_ptr<Proposal>& proposal : failed_proposals) {
    proposal->fail({ErrorCode::kNotLeader, "leadership ended before the command was applied"});
  }
  failed_proposals.clear();
  if (aborts_transfer) machine.handle_transfer_abort();
  if (loses_leadership) machine.handle_leadership_loss();
  if (!entries.empty()) machine.apply_entries(entries);
  for (CommittedEntry& entry : entries) entry = {entry.index};
  if (gained_term != 0) machine.handle_leadership_gain(gained_term);
  for (auto& [done, status] : completions) done(std::move(status));
  completions.clear();
  if (transfer_id != 0) {
    machine.prepare_leadership_transfer([start_transfer, id = transfer_id] { start_transfer(id); });
  }
  if (flush_index != 0) {
    durable_index = machine.get_durable_index();
    requests_flush &= durable_index < flush_index;
    if (requests_flush) machine.request_flush();
  }
}

ReplicaDriver::ReplicaDriver(Context& context, GroupId group, const StoredReplica& stored,
                             Index applied_index)
    : context_(context),
      group_(group),
      replica_(context, group, stored, applied_index),
      store_index_(applied_index) {}

Status ReplicaDriver::check_leader() const {
  if (led_term_ != 0) return {};
  return make_error(ErrorCode::kNotLeader, "node {} does not lead group {}", context_.node, group_);
}

Status ReplicaDriver::propose(Buffer command, std::unique_ptr<Proposal>& proposal,
                              Term expected_term) {
  if (command.empty() || command.size() > kMaxCommandSize) {
    return make_error(ErrorCode::kInvalidArgument, "command size {} is not from 1 to {}",
                      command.size(), kMaxCommandSize);
  }
  TRY(check_leader());
  if (!has_gain_started_ || (expected_term != 0 && expected_term != led_term_)) {
    return make_error(ErrorCode::kNotLeader, "group {} has just started term {}", group_,
                      led_term_);
  }
  if (transfer_ && transfer_->phase == Transfer::Phase::kStarted) {
    return make_error(ErrorCode::kBusy, "group {} is transferring leadership", group_);
  }
  const ReplicaLog& log = replica_.get_log();
  if (log.count_bytes(replica_.get_applied_index(), log.get_last_index()) >=
      context_.options.max_unapplied_bytes) {
    return make_error(ErrorCode::kBusy, "group {} has too many unapplied entries", group_);
  }
  const Index index = replica_.append_command(std::move(command));
  if (proposal) proposals_.emplace_back(index, std::move(proposal));
  return {};
}

Status ReplicaDriver::confirm_leadership(Completion& done) {
  TRY(check_leader());
  if (reads_.size() >= kMaxWaiterCount) {
    return make_error(ErrorCode::kBusy, "group {} has too many waiting reads", group_);
  }
  reads_.push_back({replica_.request_read_round(), replica_.get_commit_index(), std::move(done)});
  return {};
}

Result<bool> ReplicaDriver::confirm_entry(Index index, bool writes_to_witnesses, Completion& done) {
  TRY(check_leader());
  if (!has_gain_started_ || index > replica_.get_commit_index()) {
    return make_error(ErrorCode::kNotLeader, "group {} has not committed index {} in term {}",
                      group_, index, led_term_);
  }
  if (index <= replica_.get_confirmed_index()) return true;
  if (confirmations_.size() >= kMaxWaiterCount) {
    return make_error(ErrorCode::kBusy, "group {} has too many waiting confirmations", group_);
  }
  if (writes_to_witnesses) replica_.request_confirmation(index);
  confirmations_.emplace(index, Confirmation{context_.now + kConfirmationTimeout, std::move(done)});
  return false;
}

void ReplicaDriver::complete_confirmations() {
  while (!confirmations_.empty()) {
    auto& [index, confirmation] = *confirmations_.begin();
    Status status;
    if (index > replica_.get_confirmed_index()) {
      if (context_.now < confirmation.deadline) return;
      status = make_error(ErrorCode::kBusy,
                          "a replica of group {} lacks index {}, and no witness has stored it",
                          group_, index);
    }
    next_task_.completions.emplace_back(std::move(confirmation.done), std::move(status));
    confirmations_.erase(confirmations_.begin());
  }
}

Status ReplicaDriver::change_membership(MembershipChange change, NodeId node, Completion& done) {
  TRY(check_leader());
  if (changes_.size() >= kMaxWaiterCount) {
    return make_error(ErrorCode::kBusy, "group {} has too many waiting changes", group_);
  }
  const Index index = TRY(replica_.change_membership(change, node));
  changes_.push_back({0, index, std::move(done)});
  return {};
}

Status ReplicaDriver::transfer_leadership(NodeId target, Completion& done) {
  TRY(check_leader());
  if (transfer_ || !has_gain_finished_) {
    return make_error(ErrorCode::kBusy, "the leadership of group {} is already changing", group_);
  }
  transfer_ = Transfer{target, ++last_transfer_id_, context_.now + kTransferPreparationTimeout,
                       std::move(done)};
  return {};
}

void ReplicaDriver::start_prepared_transfer(uint64_t transfer_id) {
  if (!transfer_ || transfer_->id != transfer_id) return;
  transfer_->phase = Transfer::Phase::kStarted;
  transfer_->deadline = context_.now + context_.options.election_timeout;
  replica_.start_transfer(transfer_->target);
}

void ReplicaDriver::cancel_transfer_to(NodeId target) {
  if (!transfer_ || transfer_->target != target) return;
  abort_transfer(
      make_error(ErrorCode::kBusy, "node {} can no longer take over group {}", target, group_));
}

void ReplicaDriver::abort_transfer(Status status) {
  replica_.cancel_transfer();
  next_task_.aborts_transfer |= transfer_->phase != Transfer::Phase::kRequested;
  end_transfer(std::move(status));
}

TimePoint ReplicaDriver::get_lease_expiry() const {
  return has_gain_finished_ ? replica_.get_lease_expiry() : TimePoint{};
}

void ReplicaDriver::update() {
  const Term term = replica_.is_leader() && !is_closed_ ? replica_.get_term() : 0;
  if (term != led_term_) {
    end_leadership();
    led_term_ = term;
  }
  complete_confirmations();
  if (transfer_ && context_.now > transfer_->deadline) {
    abort_transfer(make_error(ErrorCode::kTimeout, "node {} was not ready to lead group {} in time",
                              transfer_->target, group_));
  }
}

void ReplicaDriver::close() {
  is_closed_ = true;
  update();
}

void ReplicaDriver::end_leadership() {
  const Status error =
      make_error(ErrorCode::kNotLeader, "node {} no longer leads group {}", context_.node, group_);
  for (auto& [index, proposal] : std::exchange(proposals_, {})) {
    next_task_.failed_proposals.push_back(std::move(proposal));
  }
  for (std::deque<Waiter>* waiters : {&reads_, &changes_}) {
    for (Waiter& waiter : std::exchange(*waiters, {})) {
      next_task_.completions.emplace_back(std::move(waiter.done), error);
    }
  }
  for (auto& [index, confirmation] : std::exchange(confirmations_, {})) {
    next_task_.completions.emplace_back(std::move(confirmation.done), error);
  }
  if (transfer_) end_transfer(replica_.get_leader() == transfer_->target ? Status{} : error);
  next_task_.loses_leadership |= has_gain_started_;
  has_gain_started_ = has_gain_finished_ = false;
}

void ReplicaDriver::end_transfer(Status status) {
  if (transfer_->done) {
    next_task_.completions.emplace_back(std::move(transfer_->done), std::move(status));
  }
  transfer_.reset();
}

bool ReplicaDriver::is_gain_due() const {
  return led_term_ != 0 && !has_gain_started_ &&
         replica_.get_applied_index() >= replica_.get_term_start_index();
}

bool ReplicaDriver::is_complete(const std::deque<Waiter>& waiters) const {
  return !waiters.empty() && has_gain_finished_ &&
         waiters.front().index <= replica_.get_applied_index() &&
         waiters.front().round <= replica_.get_confirmed_read_round();
}

bool ReplicaDriver::has_task() const {
  return has_urgent_task() || (!is_closed_ && count_applicable_entries() > 0);
}

Index ReplicaDriver::count_applicable_entries() const {
  const Index applied_index = replica_.get_applied_index();
  return std::max(replica_.get_applicable_index(), applied_index) - applied_index;
}

bool ReplicaDriver::has_urgent_task() const {
  constexpr Index kFollowerBatchSize = 64;
  if (!next_task_.completions.empty() || next_task_.loses_leadership ||
      next_task_.aborts_transfer) {
    return true;
  }
  return !is_closed_ &&
         (count_applicable_entries() >= (replica_.is_leader() ? 1 : kFollowerBatchSize) ||
          is_gain_due() || is_complete(reads_) || is_complete(changes_) || flush_index_ != 0 ||
          (transfer_ && transfer_->phase == Transfer::Phase::kRequested) ||
          replica_.get_installable_snapshot() != nullptr || replica_.has_snapshot_request() ||
          replica_.is_save_due());
}

ApplyTask ReplicaDriver::take_task() {
  ApplyTask task = std::exchange(next_task_, {});
  if (is_closed_ || task.loses_leadership) return task;
  if (replica_.is_save_due()) {
    task.saved_log = replica_.make_saved_log();
    return task;
  }
  if (const pb::RaftSnapshot* snapshot = replica_.get_installable_snapshot()) {
    task.install_index = snapshot->index();
    return task;
  }
  if (const NodeId follower = replica_.take_snapshot_request()) {
    task.snapshot_send = SnapshotSend{follower, replica_.make_snapshot_message()};
  }
  collect_entries(task);
  if (is_gain_due()) {
    has_gain_started_ = true;
    task.gained_term = led_term_;
  }
  for (std::deque<Waiter>* waiters : {&reads_, &changes_}) {
    for (; is_complete(*waiters); waiters->pop_front()) {
      task.completions.emplace_back(std::move(waiters->front().done), Status{});
    }
  }
  if (transfer_ && transfer_->phase == Transfer::Phase::kRequested) {
    transfer_->phase = Transfer::Phase::kPreparing;
    task.transfer_id = transfer_->id;
  }
  task.flush_index = std::exchange(flush_index_, 0);
  task.requests_flush = task.flush_index != 0 && context_.now >= next_flush_time_;
  return task;
}

void ReplicaDriver::collect_entries(ApplyTask& task) {
  const ReplicaLog& log = replica_.get_log();
  const Index first = replica_.get_applied_index() + 1;
  const Index limit = replica_.get_applicable_index();
  if (first > limit) return;
  const Index last = log.find_batch_end(first, limit);
  task.entries.reserve(last - first + 1);
  for (Index index = first; index <= last; ++index) {
    task.entries.push_back({index, log.get_term(index), log.read_command(index)});
    if (!proposals_.empty() && proposals_.front().first == index) {
      task.entries.back().proposal = std::move(proposals_.front().second);
      proposals_.pop_front();
    }
  }
}

void ReplicaDriver::finish_task(const ApplyTask& task) {
  if (task.saved_log) replica_.finish_save();
  if (task.install_index) {
    replica_.finish_snapshot_install();
    store_index_ = *task.install_index;
  }
  if (!task.entries.empty()) replica_.set_applied_index(task.entries.back().index);
  if (task.gained_term != 0 && task.gained_term == led_term_) has_gain_finished_ = true;
  if (task.requests_flush) next_flush_time_ = context_.now + kFlushRetryInterval;
  if (task.flush_index != 0 && task.durable_index >= task.flush_index) next_flush_time_ = {};
  store_index_ = std::max(store_index_, task.durable_index);
}

}  // namespace exnode::raft
