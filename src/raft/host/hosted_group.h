#pragma once

#include "raft/host/saved_replicas.h"
#include "raft/host/snapshot_transfer.h"

namespace exnode::raft {

/// The thread-safe front of one ReplicaDriver, and its apply thread.
class HostedGroup final : public Group, public std::enable_shared_from_this<HostedGroup> {
 public:
  HostedGroup(GroupId id, std::shared_ptr<EngineRunner> runner)
      : id_(id), runner_(std::move(runner)) {}

  /// Starts to serve the Engine's replica. Requires the runner's lock.
  void open(std::shared_ptr<StateMachine> machine, SnapshotTransfer& snapshots,
            SavedReplicas& saved_replicas);
  /// Fails the open requests, joins the apply thread and releases the state machine.
  void close();

  void propose(Buffer command, std::unique_ptr<Proposal> proposal, Term expected_term) override;
  std::optional<TimePoint> get_lease_expiry() const override;
  void confirm_leadership(Completion done) override;
  void confirm_entry(Index index, bool writes_to_witnesses, Completion done) override;
  NodeId get_leader_hint() const override { return signals_.leader; }
  GroupStatus get_status() const override;
  Index find_term_end(Term term, Index limit) const override;
  void change_membership(MembershipChange change, NodeId node, Completion done) override;
  void transfer_leadership(NodeId target, Completion done) override;
  void end_term(Term term) override;

 private:
  Status check_open() const;
  /// Runs `request` under the lock; it takes over `done` unless it returns an error.
  void submit_request(Completion& done, const std::function<Status()>& request);
  void run_apply_thread(SnapshotTransfer& snapshots, SavedReplicas& saved_replicas);
  void install_snapshot(const std::filesystem::path& directory, Index index);
  void start_prepared_transfer(uint64_t transfer_id);

  const GroupId id_;
  const std::shared_ptr<EngineRunner> runner_;
  GroupSignals signals_;
  bool is_closing_ = false;  ///< Guarded by the runner's lock.
  std::shared_ptr<StateMachine> machine_;
  std::thread apply_thread_;
};

}  // namespace exnode::raft
