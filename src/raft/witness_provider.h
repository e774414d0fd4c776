#pragma once

#include <set>

#include "raft/types.h"

namespace exnode::raft {

/// The processes outside a group that can store its WitnessRecord. Must be thread-safe.
class WitnessProvider {
 public:
  using Callback = std::move_only_function<void(Result<pb::WitnessRecord>)>;

  virtual ~WitnessProvider() = default;

  /// Returns the witnesses that `group` should have instead of `current`, sorted and without any of
  /// `excluded`. An empty result keeps the set. Runs at each tick of a leader, under the Raft lock.
  virtual std::vector<WitnessId> select_witnesses(GroupId group,
                                                  const std::vector<WitnessId>& current,
                                                  const std::set<WitnessId>& excluded) = 0;

  /// Returns whether the groups may come from a program without witnesses. One that has none then
  /// elects a leader by any majority, as that program did. Runs under the Raft lock.
  virtual bool is_upgrade_pending() const = 0;

  /// Returns all nodes that may be members of a group, also according to what the node keeps
  /// outside its disk. Runs under the Raft lock.
  virtual std::vector<NodeId> list_known_nodes() const = 0;

  /// Returns whether this run of the node began with a forced recovery of `group`.
  virtual bool is_just_recovered(GroupId group) const = 0;

  /// Runs `callback` once, within seconds, and never inside the call.
  virtual void send_request(const pb::WitnessRequest& request, Callback callback) = 0;
};

}  // namespace exnode::raft
