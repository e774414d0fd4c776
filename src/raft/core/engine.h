#pragma once

#include <set>

#include "common/stall_meter.h"
#include "raft/core/election_guard.h"
#include "raft/core/peer_table.h"
#include "raft/core/replica_driver.h"

namespace exnode::raft {

/// One write of the node's log.
struct LogWrite {
  pb::RaftLogBatch batch;
  /// Earlier files may be recycled once the batch is durable.
  uint64_t first_needed_file = 0;
};

/// All Raft state of one node, without I/O, threads or clocks. The Host and the simulator drive it
/// in the same way: set the time, give an input, call flush(), and carry out what it asks for.
class Engine {
 public:
  /// Replicas are then added one by one. `last_file` is the log's newest file.
  Engine(Context context, const StoredNode& stored, const std::string& address, uint64_t last_file);

  void set_seen_entry_lookup(SeenEntryLookup lookup) {
    election_guard_.set_seen_entry_lookup(std::move(lookup));
  }
  /// `provider` must outlive the Engine. Its requests come from take_witness_requests().
  /// See HostOptions::get_handover_delay.
  void set_handover_delay_lookup(std::function<Duration()> lookup) {
    get_handover_delay_ = std::move(lookup);
  }
  void set_witness_provider(WitnessProvider* provider) { context_.witness_provider = provider; }
  /// Begins the verification of the disk. Call it once all replicas are restored.
  void start();
  void set_time(TimePoint now) { context_.now = now; }

  /// Adds a replica from the log; see Replica::matches_store().
  void restore_replica(GroupId group, const StoredReplica& stored, Index applied_index);
  /// Adds a replica with a new identity and an empty store. If `is_only_voter`, it starts the
  /// group.
  void create_replica(GroupId group, bool is_only_voter);
  /// Forgets the replica, whose driver must be closed and have no task in progress.
  void remove_replica(GroupId group);
  ReplicaDriver* find_driver(GroupId group);
  GroupStatus get_status(GroupId group) const;
  /// Returns the groups whose leaders have addressed this node, although it has no replica.
  std::set<GroupId> take_missing_groups() { return std::exchange(missing_groups_, {}); }

  void handle_envelope(const pb::RaftEnvelope& envelope);
  /// Returns whether the replica now waits to install the checkpoint that came with `message`.
  /// Otherwise its files are not needed.
  bool handle_snapshot(NodeId sender, const pb::RaftMessage& message);
  void handle_witness_reply(const pb::WitnessRequest& request,
                            const Result<pb::WitnessRecord>& reply);
  /// Call once per Options::tick_interval.
  void handle_tick();
  /// While set, peers transfer a leadership here only if they have no other successor.
  void set_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }
  /// Returns the envelopes to send, in order.
  std::vector<pb::RaftEnvelope> flush();
  /// Each request must lead to one call of handle_witness_reply().
  std::vector<pb::WitnessRequest> take_witness_requests() {
    return std::exchange(context_.witness_requests, {});
  }

  // Like the ReplicaDriver's methods, with choices that need to know the other nodes.
  Status transfer_leadership(GroupId group, NodeId target, Completion& done);
  Status change_membership(GroupId group, MembershipChange change, NodeId node, Completion& done);
  void end_term(GroupId group, Term term);
  /// Stops campaigning and hands over every leadership that another voter can take.
  void start_stopping();
  bool has_handover_in_progress() const;

  bool has_log_write() const;
  /// One write is in progress at a time. The first of a file repeats all state but the entries.
  LogWrite start_log_write(bool starts_file);
  void finish_log_write(LogPosition position);
  /// Makes has_log_write() report changes that would otherwise wait for the next tick.
  void request_peer_write() { is_peer_write_due_ = peers_.has_unwritten_changes(); }

  PeerTable& get_peer_table() { return peers_; }

 private:
  struct Slot {
    std::unique_ptr<ReplicaDriver> driver;
    Term term_at_last_rebalance = 0;
    bool is_verified = false;  ///< Until then the replica gets no input.
    bool is_writing = false;
    /// Of the peers whose logs were later than the replica's when they first answered.
    std::vector<Configuration> later_configurations;
  };

  void update_verification();
  bool is_verification_over() const;
  bool has_majority_of_answers(const Slot& slot) const;
  void record_later_configurations(const pb::RaftEnvelope& answer);
  void handle_message(NodeId sender, const pb::RaftMessage& message);
  void add_recovered_terms(pb::RaftEnvelope& envelope) const;
  void add_last_entries(pb::RaftEnvelope& envelope) const;
  uint32_t count_leaders() const;
  NodeId select_successor(const Replica& replica) const;
  Duration get_write_duration() const {
    return context_.now - write_start_time_.value_or(context_.now);
  }
  /// Returns whether this node stalls much more than `peer`, or has a much slower link.
  bool is_slower_than(NodeId peer) const;
  bool is_link_slower_than(const PeerTable::Peer& peer) const;
  /// Returns false if `peer` should lead only when no other node can.
  bool is_healthy(const PeerTable::Peer& peer) const;
  void check_links();
  void leave_stalled_leaderships();
  /// Returns whether this node has stalled, or had a slow link, throughout the handover delay.
  bool detect_lasting_slowness();
  void start_handovers();
  void rebalance_leaders();
  uint64_t get_first_retained_file(size_t file_count) const;
  void truncate_log(ReplicaDriver& driver);

  Context context_;
  PeerTable peers_;
  ElectionGuard election_guard_{context_, peers_};
  std::map<GroupId, Slot> slots_;
  std::set<GroupId> missing_groups_;
  std::vector<GroupId> removed_groups_;
  std::map<NodeId, uint64_t> probe_nonces_;  ///< Each identifies a peer's latest process.
  TimePoint start_time_;
  TimePoint last_tick_time_;
  TimePoint next_heartbeat_time_;
  TimePoint next_rebalance_time_;
  bool is_overloaded_ = false;
  StallMeter stalls_;  ///< Late ticks and slow log writes.
  bool has_slow_link_ = false;
  TimePoint next_link_check_time_;
  std::optional<TimePoint> slowness_start_time_;
  std::function<Duration()> get_handover_delay_;
  std::optional<TimePoint> write_start_time_;
  uint64_t last_file_;
  bool has_unverified_replicas_ = false;
  bool is_renewal_unwritten_ = false;
  bool is_peer_write_due_ = false;
};

}  // namespace exnode::raft
