#pragma once

#include <string>
#include <vector>

#include "common/error.h"
#include "exnode/cluster_view.h"
#include "proto/exnode.pb.h"

namespace exnode {

inline constexpr uint32_t kDefaultCellSize = 256 * 1024;

/// Returns `mirror` (kDefaultPolicy), `capacity` and `archive`, with IDs 1 to 3.
std::vector<pb::Policy> make_default_policies();

/// Returns a hash of the name and definition. If a rollback loses a policy that files still name,
/// another policy does not get its ID, and creating it again restores the ID.
PolicyId derive_policy_id(const pb::Policy& policy);
/// Returns whether `id` is in the range of derive_policy_id, which excludes sequential IDs.
bool is_derived_policy_id(PolicyId id);

/// Fails with kInvalidArgument, naming the field, if `policy` is malformed. Ignores `id`.
Status validate_policy(const pb::Policy& policy);

/// Returns the number of fragments of a segment under `policy`.
uint32_t get_fragment_count(const pb::Policy& policy, bool is_staged = false);

/// Returns the most fragments of one such segment that the room rule allows in one room.
uint32_t get_room_limit(const pb::Policy& policy, bool is_staged = false);

/// Returns a description such as "3 copies" or "6+3".
std::string describe_coding(const pb::Policy& policy);

/// Returns whether every shard keeps a majority after the loss of any one room.
bool does_metadata_survive_room_loss(const pb::ClusterMap& map);

/// The simultaneous losses that every segment of a policy survives, whatever its placement and
/// however its tier grows.
struct FaultTolerance {
  uint32_t depot_count = 0;  ///< Also a number of hosts, as fragments are on distinct hosts.
  uint32_t room_count = 0;
  uint32_t max_fragments_per_room = 0;
  /// At least `room_count`. It holds only while the rooms have no more hosts than now.
  uint32_t current_room_count = 0;
  bool does_metadata_survive_room_loss = false;
};

/// Returns how many rooms every segment of `policy` survives by the room rule alone.
uint32_t count_tolerated_rooms(const pb::Policy& policy);

FaultTolerance compute_fault_tolerance(const pb::Policy& policy, const ClusterView& cluster);

}  // namespace exnode
