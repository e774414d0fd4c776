#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"
#include "proto/raft.pb.h"
#include "raft/options.h"
#include "raft/state_machine.h"
#include "raft/witness_provider.h"
#include "rpc/channel.h"
#include "rpc/server.h"

namespace exnode::raft {

/// The local replica of one Raft group. Every method is thread-safe and none waits for I/O. Once
/// the replica is removed or the Host has stopped, requests fail with kNotLeader.
class Group {
 public:
  virtual ~Group() = default;

  /// Appends a command of 1 to kMaxCommandSize bytes. Commands are applied in the order of the
  /// calls. `proposal` may be null. Unless `expected_term` is 0, the command is refused in any
  /// other term. Accepted only from just before handle_leadership_gain(), and not during a
  /// transfer.
  virtual void propose(Buffer command, std::unique_ptr<Proposal> proposal,
                       Term expected_term = 0) = 0;

  /// Returns the time before which no other replica can become leader, if this one leads, has
  /// applied all earlier terms, is not transferring leadership, and that time is in the future.
  /// The applied state may then be read linearizably. Lock-free.
  virtual std::optional<TimePoint> get_lease_expiry() const = 0;

  /// ReadIndex: succeeds once a majority has confirmed this leader after the call and everything
  /// committed before the call is applied. Waits for a new leader's first entry, so success
  /// always follows handle_leadership_gain(). Fails with kNotLeader or kBusy.
  virtual void confirm_leadership(Completion done) = 0;

  /// Succeeds once the committed entry at `index` would survive the return of a minority to old
  /// disks: every member has it, or a witness knows of it. Fails with kNotLeader, or with kBusy
  /// after about a second. Without `writes_to_witnesses`, it only waits.
  virtual void confirm_entry(Index index, bool writes_to_witnesses, Completion done) = 0;

  /// Returns the last known leader, or 0. Lock-free.
  virtual NodeId get_leader_hint() const = 0;

  virtual GroupStatus get_status() const = 0;

  /// Returns the last index up to `limit` whose entry has at most `term`. If the log has dropped
  /// that entry and the ends of 16 later terms, returns the highest index that it can have.
  virtual Index find_term_end(Term term, Index limit) const = 0;

  /// Succeeds once the change is committed, or if it is already in effect; a later promotion shows
  /// in get_status(). The target creates its replica by itself. Fails with kNotLeader, with kBusy
  /// during another change, or with kInvalidArgument. A leader that is asked to remove itself
  /// transfers leadership and answers kNotLeader.
  virtual void change_membership(MembershipChange change, NodeId node, Completion done) = 0;

  /// Hands leadership to the voter `target`, or to the most up-to-date one if `target` is 0.
  /// Succeeds once this replica has stepped down in its favor; kTimeout if it does not catch up.
  virtual void transfer_leadership(NodeId target, Completion done) = 0;

  /// Causes an election if this replica leads `term`: by a transfer, if another voter is ready.
  virtual void end_term(Term term) = 0;
};

/// Creates and deletes the stores of a Host's replicas. Calls are serialized, and come from inside
/// Host methods or from a Host thread.
class StateMachineFactory {
 public:
  virtual ~StateMachineFactory() = default;

  /// Opens the store of `id`, creating an empty one if there is none. Also called when a leader
  /// contacts this node about a group that it lacks (a new member, or an emptied disk). The Host
  /// drops its reference, after the last call on the apply thread, when the replica closes.
  virtual Result<std::shared_ptr<StateMachine>> open_state_machine(
      GroupId id, std::shared_ptr<Group> group) = 0;

  /// Deletes the store of `id`, if there is one. The Host no longer uses it.
  virtual Status destroy_state_machine(GroupId id) = 0;
};

struct HostOptions {
  NodeId node_id = 0;
  std::string advertised_address;
  std::filesystem::path directory;  ///< For the Host alone, on the stores' file system.
  Options tuning;
  rpc::ChannelOptions channel_options;      ///< For connections to peers.
  std::filesystem::path pacing_state_file;  ///< See MetaConfig.
  /// May change an outgoing envelope.
  std::function<void(pb::RaftEnvelope&)> prepare_envelope = [](pb::RaftEnvelope&) {};
  /// May change an incoming envelope, or return false to drop it.
  std::function<bool(const rpc::Identity&, pb::RaftEnvelope&)> admit_envelope =
      [](const rpc::Identity&, pb::RaftEnvelope&) { return true; };
  SeenEntryLookup find_seen_entry;  ///< Runs under the Host's lock. May be empty.
  /// Returns how long this node must have been slow before it hands over its leaderships. Runs
  /// under the Host's lock. May be empty.
  std::function<Duration()> get_handover_delay;
  WitnessProvider* witness_provider = nullptr;  ///< May be null. Must outlive the Host.
};

/// Runs all Raft groups of one metadata node over one transport and one log. Thread-safe.
class Host {
 public:
  /// Prepares `directory` as one of the initial voters of `groups`. Every initial voter must be
  /// given the same arguments, exactly once in the cluster's life: a directory that was not
  /// bootstrapped only ever joins existing groups. kConflict if `directory` already holds a log.
  static Status bootstrap(const std::filesystem::path& directory, NodeId node_id,
                          const AddressBook& peers,
                          const std::map<GroupId, std::vector<NodeId>>& groups);

  /// Describes the replicas of a stopped node, and changes no file. One that has not received its
  /// data has `last_index` 0.
  static Result<std::map<GroupId, GroupStatus>> read_groups(const std::filesystem::path& directory);

  /// Operator recovery from a lost majority, on a stopped node: makes it the only voter of each of
  /// `groups` (all its groups if empty). Entries that only lost replicas held are lost. Other
  /// former members are fenced, and rejoin as learners once they return with empty directories.
  static Status force_single_voter(const std::filesystem::path& directory, NodeId node_id,
                                   const std::vector<GroupId>& groups = {});

  /// On a stopped node: forgets the replicas of `groups`. Their stores stay until a leader's
  /// message creates new replicas.
  static Status remove_stored_groups(const std::filesystem::path& directory,
                                     const std::vector<GroupId>& groups);

  /// On a stopped node: replaces a replica's log with `saved_log`; see raft/host/saved_replicas.h.
  static Status restore_saved_log(const std::filesystem::path& directory,
                                  const pb::RaftReplicaUpdate& saved_log);

  /// Recovers the log, opens every replica and registers the Raft methods with `server`, which
  /// must not be serving yet. `factory`, `server` and `runtime` must outlive the Host.
  static Result<std::unique_ptr<Host>> open(HostOptions options, StateMachineFactory& factory,
                                            rpc::Server& server, rpc::Runtime& runtime,
                                            rpc::Credentials credentials);

  /// Calls stop().
  virtual ~Host() = default;

  /// Transfers every leadership, waiting briefly for that, then closes all replicas. Call it while
  /// the server still serves, and not from an apply or RPC thread.
  virtual void stop() = 0;

  /// Returns null if this node has no replica of `id`.
  virtual std::shared_ptr<Group> find_group(GroupId id) const = 0;
  virtual std::vector<GroupId> list_groups() const = 0;
  /// Returns their directories; see raft/host/saved_replicas.h.
  virtual std::vector<std::filesystem::path> list_saved_replicas() const = 0;

  /// Durably creates a new group with this node as its only voter; add the others with
  /// change_membership(). Succeeds at once if a replica exists. Blocks. Must never be called for a
  /// group that is in use elsewhere.
  virtual Status create_group(GroupId id) = 0;

  /// Deletes the local replica and its store, after its removal from the group has committed.
  /// Blocks; not from that group's apply thread.
  virtual Status remove_group(GroupId id) = 0;

  /// Adds or replaces addresses. The Host stores them, and also learns them from its peers.
  virtual void update_peers(const AddressBook& peers) = 0;
};

}  // namespace exnode::raft
