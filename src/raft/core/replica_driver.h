#pragma once

#include <deque>

#include "raft/core/replica.h"
#include "raft/state_machine.h"

namespace exnode::raft {

/// A checkpoint to create and send to `follower`, followed by `message`.
struct SnapshotSend {
  NodeId follower = 0;
  pb::RaftMessage message;
};

/// Calls to a state machine and its clients, prepared under the node's lock and run without it.
struct ApplyTask {
  /// The caller handles these three, before run(), because they need directories.
  std::optional<SnapshotSend> snapshot_send;
  std::optional<Index> install_index;
  std::optional<pb::RaftReplicaUpdate> saved_log;  ///< To be saved with a checkpoint.

  std::vector<std::unique_ptr<Proposal>> failed_proposals;
  bool loses_leadership = false;
  bool aborts_transfer = false;
  std::vector<CommittedEntry> entries;
  Term gained_term = 0;
  std::vector<std::pair<Completion, Status>> completions;
  uint64_t transfer_id = 0;  ///< If nonzero, a transfer to prepare.
  Index flush_index = 0;     ///< If nonzero, the durable index to poll for.
  bool requests_flush = false;
  Index durable_index = 0;  ///< The result of the poll.

  /// `start_transfer(transfer_id)` must lead to ReplicaDriver::start_prepared_transfer().
  void run(StateMachine& machine, const std::function<void(uint64_t)>& start_transfer);
};

/// Connects a Replica to its state machine and clients: matches proposals, reads, membership
/// changes and transfers with their outcomes. It does no I/O. A request that returns an error
/// leaves its callback argument untouched; otherwise an ApplyTask runs the callback.
class ReplicaDriver {
 public:
  ReplicaDriver(Context& context, GroupId group, const StoredReplica& stored, Index applied_index);

  Status propose(Buffer command, std::unique_ptr<Proposal>& proposal, Term expected_term);
  Status confirm_leadership(Completion& done);
  /// Returns true, and leaves `done` untouched, if the entry at `index` is confirmed already.
  Result<bool> confirm_entry(Index index, bool writes_to_witnesses, Completion& done);
  Status change_membership(MembershipChange change, NodeId node, Completion& done);
  /// `done` may be empty.
  Status transfer_leadership(NodeId target, Completion& done);
  void start_prepared_transfer(uint64_t transfer_id);
  /// Has no effect unless a transfer to `target` is in progress.
  void cancel_transfer_to(NodeId target);
  bool is_transferring() const { return transfer_.has_value(); }
  TimePoint get_lease_expiry() const;

  /// Notices a role change or a timeout. Call it after every input to the Replica.
  void update();
  /// Fails all requests and refuses further ones. Remaining tasks only report that.
  void close();

  bool has_task() const;
  /// As has_task(), but false for a follower that has only a few entries to apply.
  bool has_urgent_task() const;
  /// One task is in progress at a time.
  ApplyTask take_task();
  void finish_task(const ApplyTask& task);

  /// Has the state machine make `index` durable; see get_store_index().
  void request_durability(Index index) { flush_index_ = index; }
  Index get_store_index() const { return store_index_; }

  Replica& get_replica() { return replica_; }
  const Replica& get_replica() const { return replica_; }

 private:
  /// Succeeds once `round` is confirmed and `index` is applied.
  struct Waiter {
    uint64_t round;
    Index index;
    Completion done;
  };
  struct Confirmation {
    TimePoint deadline;
    Completion done;
  };
  struct Transfer {
    enum class Phase : uint8_t { kRequested, kPreparing, kStarted };
    NodeId target;
    uint64_t id;
    TimePoint deadline;
    Completion done;
    Phase phase = Phase::kRequested;
  };

  Status check_leader() const;
  void end_leadership();
  void complete_confirmations();
  void abort_transfer(Status status);
  void end_transfer(Status status);
  bool is_gain_due() const;
  Index count_applicable_entries() const;
  bool is_complete(const std::deque<Waiter>& waiters) const;
  void collect_entries(ApplyTask& task);

  Context& context_;
  GroupId group_;
  Replica replica_;
  bool is_closed_ = false;
  Term led_term_ = 0;  ///< The term of the open requests; 0 unless leading.
  bool has_gain_started_ = false;
  bool has_gain_finished_ = false;
  std::deque<std::pair<Index, std::unique_ptr<Proposal>>> proposals_;
  std::deque<Waiter> reads_;
  std::deque<Waiter> changes_;
  std::multimap<Index, Confirmation> confirmations_;
  std::optional<Transfer> transfer_;
  uint64_t last_transfer_id_ = 0;
  ApplyTask next_task_;  ///< Collects failures and the leadership loss.
  Index store_index_;
  Index flush_index_ = 0;
  TimePoint next_flush_time_;
};

}  // namespace exnode::raft
