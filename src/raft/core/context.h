#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <vector>

#include "proto/raft.pb.h"
#include "raft/options.h"
#include "raft/witness_provider.h"

namespace exnode::raft {

/// Locates a frame of the node's log. Files are numbered from 1.
struct LogPosition {
  uint64_t file = 0;
  uint64_t offset = 0;
  bool operator==(const LogPosition&) const = default;
};

/// Returns a frame that is durable. It does not fail: an unreadable log stops the process.
using BatchLoader = std::function<std::shared_ptr<const pb::RaftLogBatch>(LogPosition)>;

/// Collects the messages of all groups into envelopes, by recipient.
class Outbox {
 public:
  /// Returns a new message for `recipient` that will hold about `entry_bytes` of entries.
  pb::RaftMessage& add_message(NodeId recipient, size_t entry_bytes) {
    Queue& queue = queues_[recipient];
    if (queue.envelopes.empty() || queue.last_envelope_bytes >= kEnvelopeBytes) {
      queue.envelopes.emplace_back();
      queue.last_envelope_bytes = 0;
    }
    queue.last_envelope_bytes += entry_bytes;
    return *queue.envelopes.back().add_messages();
  }

  std::vector<pb::RaftEnvelope> take_envelopes(NodeId recipient) {
    return std::exchange(queues_[recipient].envelopes, {});
  }

  void clear() {
    for (auto& [recipient, queue] : queues_) queue.envelopes.clear();
  }

 private:
  static constexpr size_t kEnvelopeBytes = kMiB;

  struct Queue {
    std::vector<pb::RaftEnvelope> envelopes;
    size_t last_envelope_bytes = 0;
  };
  std::map<NodeId, Queue> queues_;
};

/// All that the replicas of one node know of the outside world. The core reads no clock and does
/// no I/O but through this, so a run is determined by its inputs and the seed of `random`.
struct Context {
  NodeId node = 0;
  Options options;
  BatchLoader load_batch;
  std::mt19937_64 random;
  TimePoint now;
  Outbox outbox;
  bool is_stopping = false;  ///< The node no longer campaigns.
  // See ElectionGuard.
  std::function<bool(GroupId, EntryId)> is_electable = [](GroupId, EntryId) { return true; };
  std::function<bool(NodeId)> has_answered = [](NodeId) { return true; };  ///< See PeerTable.
  /// If null, any majority elects a leader and every committed entry is confirmed.
  WitnessProvider* witness_provider = nullptr;
  std::vector<pb::WitnessRequest> witness_requests;  ///< To be sent.
  uint64_t last_witness_round = 0;

  Duration draw_duration(Duration limit) { return Duration(random() % limit.count()); }
  /// The top bit keeps it apart from 0 and from kInitialIncarnation.
  uint64_t draw_identity() { return random() | uint64_t{1} << 63; }
};

}  // namespace exnode::raft
