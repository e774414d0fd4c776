#include "exnode/policy.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cctype>
#include <numeric>

#include "common/crc32c.h"

namespace exnode {
namespace {

/// Derived IDs take 4 bytes in a record.
constexpr PolicyId kFirstDerivedPolicyId = PolicyId{1} << 27;

constexpr size_t kMaxNameLength = 64;
constexpr uint32_t kCellAlignment = 4096;
constexpr uint32_t kMaxCellSize = 4 * 1024 * 1024;

pb::Policy make_policy(PolicyId id, const char* name, uint32_t data_count, uint32_t parity_count,
                       const char* tier, uint32_t room_count) {
  pb::Policy policy;
  policy.set_id(id);
  policy.set_name(name);
  policy.set_data_count(data_count);
  policy.set_parity_count(parity_count);
  policy.set_cell_size(kDefaultCellSize);
  policy.set_tier(tier);
  if (data_count > 1) policy.set_staging_tier("ssd");
  policy.set_room_count(room_count);
  return policy;
}

Status validate_name(std::string_view field, std::string_view name) {
  const bool has_valid_characters = std::ranges::all_of(name, [](unsigned char character) {
    return std::isalnum(character) != 0 || std::string_view("_-+.").contains(char(character));
  });
  if (name.empty() || name.size() > kMaxNameLength || !has_valid_characters) {
    return make_error(ErrorCode::kInvalidArgument,
                      "policy {} {:?} must have 1 to {} letters, digits or characters of \"_-+.\"",
                      field, name, kMaxNameLength);
  }
  return {};
}

/// Returns, in descending order, the most fragments that each room can hold.
std::vector<uint32_t> list_room_maximums(const pb::Policy& policy, const ClusterView& cluster) {
  absl::flat_hash_map<std::string_view, absl::flat_hash_set<std::string_view>> hosts_by_room;
  for (const auto& depot : cluster.get_map().depots()) {
    if (depot.tier() == policy.tier() && depot.state() != pb::DEPOT_STATE_REPLACED) {
      hosts_by_room[depot.room()].insert(depot.host());
    }
  }
  std::vector<uint32_t> maximums;
  for (const auto& [room, hosts] : hosts_by_room) {
    maximums.push_back(std::min<uint32_t>(hosts.size(), get_room_limit(policy)));
  }
  // A tier that is too small must grow before it holds a segment, so only the room rule is known.
  if (std::reduce(maximums.begin(), maximums.end()) < get_fragment_count(policy)) {
    maximums.assign(std::max(policy.room_count(), 1U), get_room_limit(policy));
  }
  std::ranges::sort(maximums, std::greater{});
  return maximums;
}

}  // namespace

bool does_metadata_survive_room_loss(const pb::ClusterMap& map) {
  absl::flat_hash_map<NodeId, std::string_view> rooms;
  for (const auto& node : map.meta_nodes()) rooms[node.id()] = node.room();
  return std::ranges::all_of(map.shards(), [&](const pb::ShardInfo& shard) {
    absl::flat_hash_map<std::string_view, int> replica_counts;
    return std::ranges::all_of(shard.nodes(), [&](NodeId node) {
      return 2 * ++replica_counts[rooms[node]] < shard.nodes_size();
    });
  });
}

PolicyId derive_policy_id(const pb::Policy& policy) {
  const std::string definition =
      fmt::format("{}/{}/{}/{}/{}/{}/{}", policy.name(), policy.data_count(), policy.parity_count(),
                  policy.cell_size(), policy.tier(), policy.staging_tier(), policy.room_count());
  return kFirstDerivedPolicyId + compute_crc32c(definition) % kFirstDerivedPolicyId;
}

bool is_derived_policy_id(PolicyId id) { return id / kFirstDerivedPolicyId == 1; }

std::vector<pb::Policy> make_default_policies() {
  return {make_policy(kDefaultPolicy, "mirror", 1, 2, "ssd", 0),
          make_policy(2, "capacity", 6, 3, "capacity", 0),
          make_policy(3, "archive", 10, 4, "archive", 2)};
}

Status validate_policy(const pb::Policy& policy) {
  TRY(validate_name("name", policy.name()));
  TRY(validate_name("tier", policy.tier()));
  if (!policy.staging_tier().empty()) TRY(validate_name("staging_tier", policy.staging_tier()));
  const uint64_t fragment_count = uint64_t{policy.data_count()} + policy.parity_count();
  if (policy.data_count() == 0 || fragment_count > kMaxFragmentCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "data_count {} must be at least 1, and with parity_count {} at most {}",
                      policy.data_count(), policy.parity_count(), kMaxFragmentCount);
  }
  if (policy.cell_size() == 0 || policy.cell_size() % kCellAlignment != 0 ||
      policy.cell_size() > kMaxCellSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cell_size {} must be a positive multiple of {} and at most {}",
                      policy.cell_size(), kCellAlignment, kMaxCellSize);
  }
  if (policy.room_count() > fragment_count) {
    return make_error(ErrorCode::kInvalidArgument, "room_count {} exceeds the {} fragments",
                      policy.room_count(), fragment_count);
  }
  return {};
}

uint32_t get_fragment_count(const pb::Policy& policy, bool is_staged) {
  return (is_staged ? 1 : policy.data_count()) + policy.parity_count();
}

uint32_t get_room_limit(const pb::Policy& policy, bool is_staged) {
  const uint32_t room_count = std::max(policy.room_count(), 1U);
  const uint32_t fragment_count = get_fragment_count(policy, is_staged);
  uint32_t limit = (fragment_count + room_count - 1) / room_count;
  if (!is_staged) return limit;
  // Staged copies must fit wherever the policy's own layout does, which in the worst case fills
  // some rooms and leaves a remainder in one more. The result never exceeds that layout's limit.
  const uint32_t full_room_count = get_fragment_count(policy) / get_room_limit(policy);
  const uint32_t remainder = get_fragment_count(policy) % get_room_limit(policy);
  while (full_room_count * limit + std::min(remainder, limit) < fragment_count) ++limit;
  return limit;
}

uint32_t count_tolerated_rooms(const pb::Policy& policy) {
  return policy.parity_count() / get_room_limit(policy);
}

std::string describe_coding(const pb::Policy& policy) {
  if (policy.data_count() > 1) {
    return fmt::format("{}+{}", policy.data_count(), policy.parity_count());
  }
  return policy.parity_count() == 0 ? "1 copy"
                                    : fmt::format("{} copies", policy.parity_count() + 1);
}

FaultTolerance compute_fault_tolerance(const pb::Policy& policy, const ClusterView& cluster) {
  const std::vector<uint32_t> maximums = list_room_maximums(policy, cluster);
  FaultTolerance tolerance{
      .depot_count = policy.parity_count(),
      .room_count = count_tolerated_rooms(policy),
      .max_fragments_per_room = get_room_limit(policy),
      .does_metadata_survive_room_loss = does_metadata_survive_room_loss(cluster.get_map())};
  // Staged copies may be on another tier, so only the room rule bounds their number in a room.
  const uint32_t staged_room_count = policy.data_count() > 1
                                         ? policy.parity_count() / get_room_limit(policy, true)
                                         : kMaxFragmentCount;
  uint32_t lost_count = 0;
  for (const uint32_t maximum : maximums) {
    lost_count += maximum;
    if (lost_count > policy.parity_count() || tolerance.current_room_count == staged_room_count ||
        tolerance.current_room_count + 1 == maximums.size()) {
      break;
    }
    ++tolerance.current_room_count;
  }
  return tolerance;
}

}  // namespace exnode
