#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/error.h"
#include "common/ids.h"
#include "common/recovery_rank.h"
#include "proto/witness.pb.h"

namespace exnode::raft {

using GroupId = ShardId;
using WitnessId = DepotId;
using Term = uint64_t;
using Index = uint64_t;  ///< A position in a group's log; the first entry has index 1.

/// With this many voters or fewer, one of them and a new member can form the next majority.
inline constexpr int kMaxBypassableVoterCount = 2;

/// Orders logs by their last entries, as an election does.
struct EntryId {
  Term term = 0;
  Index index = 0;
  auto operator<=>(const EntryId&) const = default;
};

/// Returns the latest committed entry of a group that its clients have reported, with term 0 if
/// they know only its index. Returns nothing while too few of them have reported.
using SeenEntryLookup = std::function<std::optional<EntryId>(GroupId)>;

/// Returns whether a log that ends with `last_entry` can be elected while a voter is absent.
inline bool reaches_seen_entry(EntryId last_entry, EntryId seen) {
  // A forced recovery gives up the entries that its replica lacks.
  return get_recovery_rank(last_entry.term) > get_recovery_rank(seen.term) ||
         (last_entry.term >= seen.term && last_entry.index >= seen.index);
}

/// Maps each metadata node to its "HOST:PORT".
using AddressBook = std::map<NodeId, std::string>;

/// Runs once, inside the call or on the group's apply thread, with no Raft lock held.
using Completion = std::move_only_function<void(Status)>;

enum class Role : uint8_t { kFollower, kPreCandidate, kCandidate, kLeader };

enum class MembershipChange : uint8_t {
  kAddLearner,  ///< Adds a replica that receives the log and never votes.
  kAddVoter,    ///< Adds or promotes a learner, which starts to vote once it has caught up.
  kRemove,
};

struct MemberStatus {
  NodeId node = 0;
  bool is_voter = false;
  bool awaits_promotion = false;
  // The leader alone knows these.
  Index match_index = 0;
  bool is_reachable = false;
  bool is_receiving_snapshot = false;
  bool has_apply_backlog = false;
};

struct GroupStatus {
  Role role = Role::kFollower;
  Term term = 0;
  NodeId leader = 0;  ///< 0 if unknown.
  Index first_index = 0;
  Index last_index = 0;
  Index commit_index = 0;
  Index applied_index = 0;
  /// The node has restarted and is still asking its peers whether its disk was rolled back.
  bool is_verifying_disk = false;
  std::vector<MemberStatus> members;  ///< Empty until a new replica has received a configuration.
  Term last_term = 0;                 ///< Of the entry at `last_index`.
  /// A forced recovery has fenced this replica, which keeps its data and handles no message.
  bool is_superseded = false;
  uint64_t bootstrap_id = 0;  ///< See pb::RaftConfiguration.
  pb::WitnessStatus witnesses;
  Index confirmed_index = 0;  ///< As far as this replica has learned; see Group::confirm_entry.
  /// This replica leads, and no other log can replace `members`.
  bool is_configuration_committed = false;
  bool has_corrupt_store = false;  ///< A checkpoint for a follower has failed its verification.
  bool is_node_slow = false;       ///< The node stalls much more than a peer.
};

}  // namespace exnode::raft
