#pragma once

#include "raft/core/link_meter.h"
#include "raft/core/stored_node.h"

namespace exnode::raft {

/// What a node knows of the other nodes, and the protocol that detects a rolled-back disk.
///
/// A node counts the syncs of its log and announces each count once it is durable; peers record the
/// highest. After a start, a node exchanges nothing but probes with a peer until that peer has told
/// it the recorded count. A count above its own proves that its disk has lost writes.
///
/// Peers record a count for each disk of a node, so that a start on an empty directory does not
/// make the node's own disk look old. Older programs know one count for each node, which an offset
/// keeps above all that they have recorded.
class PeerTable {
 public:
  struct Peer {
    std::string address;
    uint64_t observed_count = 0;
    pb::RaftDiskCounts observed_disks;  ///< Empty if the peer runs an older program.
    bool has_answered = false;
    uint32_t leader_count = 0;
    uint32_t stall_percent = 0;
    Duration round_trip_time{};  ///< To its nearest peer, as it has announced; 0 if unknown.
    LinkMeter link;
    bool is_stopping = false;
    uint64_t announced_count = 0;
    uint64_t unanswered_nonce = 0;
    bool is_envelope_due = true;  ///< Send one even without messages.
    bool was_sent_entries = false;
  };

  PeerTable(Context& context, const StoredNode& stored, const std::string& own_address);

  void update_addresses(const AddressBook& addresses);
  const std::map<NodeId, Peer>& get_peers() const { return peers_; }
  void count_transferred_leader(NodeId peer) { ++peers_.at(peer).leader_count; }
  bool has_answered(NodeId node) const;
  size_t count_answers() const;
  uint64_t get_durable_count() const { return durable_count_ + count_offset_; }

  /// Returns whether the envelope proves that the local disk was rolled back. The
  /// caller must then renew every replica's incarnation before the next write.
  bool handle_envelope(const pb::RaftEnvelope& envelope);
  /// Schedules probes, and announcements of the current count.
  void handle_heartbeat();
  /// Schedules an envelope to every peer.
  void request_announcement();
  void request_envelope(NodeId peer);
  /// Recomputes the following two, which are 0 while they are unknown.
  void update_round_trip_times();
  /// The least LinkMeter::find_mean_time() of any peer, which envelopes announce.
  Duration get_round_trip_time() const { return round_trip_time_; }
  /// The least LinkMeter::find_recurring_time() of any peer.
  Duration get_recurring_round_trip_time() const { return recurring_round_trip_time_; }
  /// Drains the Context's outbox.
  std::vector<pb::RaftEnvelope> take_envelopes(uint32_t leader_count, uint32_t stall_percent);

  /// Returns whether addresses or observed counts await a write. Neither is urgent.
  bool has_unwritten_changes() const { return are_addresses_dirty_ || are_counts_dirty_; }
  /// A write of observed counts alone must not count, or two nodes would never stop writing.
  void start_write(pb::RaftLogBatch& batch, bool is_counted, bool include_addresses);
  /// If `is_idle`, no envelope will follow soon, so the count is announced by itself.
  void finish_write(bool is_idle);

 private:
  void set_address(NodeId node, const std::string& address);
  void record_counts(Peer& peer, const pb::RaftEnvelope& envelope);
  /// Returns the count of the local disk that the sender of `envelope` has recorded.
  uint64_t get_observed_count(const pb::RaftEnvelope& envelope) const;
  pb::RaftDiskCount make_disk_count(uint64_t sync_count) const;
  void fill_header(NodeId node, Peer& peer, pb::RaftEnvelope& envelope);
  void copy_addresses(google::protobuf::Map<NodeId, std::string>& output) const;

  Context& context_;
  std::string own_address_;
  std::map<NodeId, Peer> peers_;
  uint64_t probe_nonce_;
  uint64_t disk_id_ = 0;
  uint64_t start_count_;  ///< No peer that has not answered can rightly have seen more.
  uint64_t sync_count_;
  uint64_t writing_count_;
  uint64_t durable_count_;
  uint64_t count_offset_;
  Duration round_trip_time_{};
  Duration recurring_round_trip_time_{};
  bool are_addresses_dirty_ = false;
  bool are_counts_dirty_ = false;
};

}  // namespace exnode::raft
