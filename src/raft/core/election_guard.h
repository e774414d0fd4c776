#pragma once

#include "raft/core/peer_table.h"
#include "raft/core/replica.h"

namespace exnode::raft {

/// Keeps a node that may have started on an old disk from electing a leader that lacks committed
/// entries. The node's own log proves nothing then, so a candidate's log is also compared with
/// those of the voters that answered the node's probe and, in place of any that did not, with what
/// the group's clients have seen.
class ElectionGuard {
 public:
  ElectionGuard(const Context& context, const PeerTable& peers)
      : context_(context), peers_(peers) {}

  void set_seen_entry_lookup(SeenEntryLookup lookup) { find_seen_entry_ = std::move(lookup); }
  /// `envelope` must be its sender's first answer to this node's probe.
  void record_answer(const pb::RaftEnvelope& envelope);
  /// Returns whether `replica` may vote for a log that ends with `last_entry`, its own included.
  bool is_electable(GroupId group, const Replica& replica, EntryId last_entry);

 private:
  struct GroupState {
    EntryId latest_peer_entry;
    TimePoint peer_entry_expiry;
    TimePoint next_warning_time;
  };

  /// Returns whether a voter has not answered since this node started.
  bool has_silent_voter(const Replica& replica) const;
  Status check_seen_entry(GroupId group, EntryId last_entry) const;

  const Context& context_;
  const PeerTable& peers_;
  SeenEntryLookup find_seen_entry_;
  std::map<GroupId, GroupState> groups_;
};

}  // namespace exnode::raft
