#include "exnode/segment_health.h"

#include <algorithm>
#include <array>
#include <utility>

#include "exnode/policy.h"
#include "exnode/segment_geometry.h"

namespace exnode {
namespace {

using Labels = absl::InlinedVector<std::string_view, 16>;

bool has_bit(uint64_t mask, int index) { return (mask >> index & 1) != 0; }

bool is_protecting(FragmentState state) {
  return state == FragmentState::kHealthy || state == FragmentState::kDraining ||
         state == FragmentState::kMisplaced;
}

/// A depot that is newer than the map has just registered, so it is up.
const pb::DepotInfo& get_depot(const pb::Fragment& fragment, const ClusterView& cluster) {
  const pb::DepotInfo* depot = cluster.find_depot(fragment.depot());
  return depot != nullptr ? *depot : pb::DepotInfo::default_instance();
}

FragmentState classify_fragment(const pb::DepotInfo& depot, const FragmentEvidence& evidence,
                                int index) {
  if (has_bit(evidence.damaged_mask, index)) return FragmentState::kDamaged;
  if (depot.state() == pb::DEPOT_STATE_LOST || depot.state() == pb::DEPOT_STATE_REPLACED) {
    return FragmentState::kLost;
  }
  if (depot.state() != pb::DEPOT_STATE_UP || has_bit(evidence.unreachable_mask, index)) {
    // A draining depot's fragments are replaced even if it returns, so there is no delay.
    return depot.is_draining() ? FragmentState::kLost : FragmentState::kDown;
  }
  return depot.is_draining() ? FragmentState::kDraining : FragmentState::kHealthy;
}

bool is_served(const pb::DepotInfo& depot, const FragmentEvidence& evidence, int index) {
  if (has_bit(evidence.present_mask, index)) return true;
  if (has_bit(evidence.unreachable_mask, index) || depot.state() == pb::DEPOT_STATE_REPLACED) {
    return false;
  }
  return depot.state() == pb::DEPOT_STATE_UP ||
         depot.health().condition() == pb::DepotHealth::CONDITION_UNWRITABLE;
}

/// Keeps each healthy fragment that the rules allow beside those kept before it. The other
/// fragments do not count, as they leave their depots or are assessed again when they return.
void mark_misplaced_fragments(const pb::Segment& segment, const ClusterView& cluster,
                              SegmentHealth& health) {
  const pb::Policy* policy = cluster.find_policy(segment.policy());
  if (policy == nullptr) return;
  const uint32_t room_limit = get_room_limit(*policy, segment.is_staged());
  Labels hosts;
  Labels rooms;
  for (int index = 0; index < segment.fragments_size(); ++index) {
    const pb::DepotInfo* depot = cluster.find_depot(segment.fragments(index).depot());
    if (depot == nullptr || health.fragments[index] != FragmentState::kHealthy) continue;
    const bool is_in_tier = depot->tier() == policy->tier() ||
                            (segment.is_staged() && depot->tier() == policy->staging_tier());
    if (is_in_tier && std::ranges::count(hosts, depot->host()) == 0 &&
        std::ranges::count(rooms, depot->room()) < room_limit) {
      hosts.push_back(depot->host());
      rooms.push_back(depot->room());
    } else {
      health.fragments[index] = FragmentState::kMisplaced;
    }
  }
}

/// Returns how many failure domains may be lost, given the domain of each protecting fragment.
uint32_t count_tolerated_domains(const Labels& labels, int spare_count) {
  absl::flat_hash_map<std::string_view, int> fragment_counts;
  for (const std::string_view label : labels) ++fragment_counts[label];
  absl::InlinedVector<int, 16> counts;
  for (const auto& [label, count] : fragment_counts) counts.push_back(count);
  std::ranges::sort(counts, std::greater{});
  uint32_t domain_count = 0;
  for (const int count : counts) {
    spare_count -= count;
    if (spare_count >= 0) ++domain_count;
  }
  return domain_count;
}

}  // namespace

std::string_view get_state_name(FragmentState state) {
  constexpr std::array kNames{"empty", "ok", "draining", "misplaced", "down", "lost", "damaged"};
  return kNames[std::to_underlying(state)];
}

std::string_view get_condition_name(const pb::DepotHealth& health) {
  constexpr std::array kNames{"ok", "impaired", "full", "unwritable", "unreachable", "failed"};
  return kNames[std::min<size_t>(health.condition(), kNames.size() - 1)];
}

SegmentHealth assess_segment(const pb::Segment& segment, const ClusterView& cluster,
                             const FragmentEvidence& evidence) {
  SegmentHealth health{.spare_count = static_cast<int>(segment.parity_count())};
  health.fragments.resize(segment.fragments_size(), FragmentState::kEmpty);
  uint32_t unserved_count = 0;
  uint32_t unreadable_count = 0;
  for (int index = 0; index < segment.fragments_size(); ++index) {
    if (get_fragment_length(segment, index) == 0) continue;
    const pb::DepotInfo& depot = get_depot(segment.fragments(index), cluster);
    const FragmentState state = health.fragments[index] = classify_fragment(depot, evidence, index);
    if (is_protecting(state)) continue;
    health.is_degraded = true;
    --health.spare_count;
    const bool is_unserved = !is_served(depot, evidence, index);
    if (is_unserved) ++unserved_count;
    if (is_unserved || state == FragmentState::kDamaged) ++unreadable_count;
  }
  health.is_readable = unreadable_count <= segment.parity_count();
  health.is_rebuildable = unserved_count <= segment.parity_count();
  mark_misplaced_fragments(segment, cluster, health);

  const auto add_replacements = [&](FragmentState state) {
    const size_t initial_count = health.allocations_to_replace.size();
    for (int index = 0; index < segment.fragments_size(); ++index) {
      if (health.fragments[index] != state) continue;
      health.allocations_to_replace.push_back(segment.fragments(index).allocation());
    }
    return health.allocations_to_replace.size() > initial_count;
  };
  health.needs_rebuild = add_replacements(FragmentState::kLost);
  health.needs_rebuild |= add_replacements(FragmentState::kDamaged);
  health.is_misplaced = add_replacements(FragmentState::kMisplaced);
  health.is_draining = add_replacements(FragmentState::kDraining);
  return health;
}

std::vector<DepotId> list_misplaced_depots(const pb::Segment& segment, const ClusterView& cluster) {
  SegmentHealth health;
  for (int index = 0; index < segment.fragments_size(); ++index) {
    const bool is_empty = get_fragment_length(segment, index) == 0;
    health.fragments.push_back(is_empty ? FragmentState::kEmpty : FragmentState::kHealthy);
  }
  mark_misplaced_fragments(segment, cluster, health);
  std::vector<DepotId> depots;
  for (int index = 0; index < segment.fragments_size(); ++index) {
    if (health.fragments[index] != FragmentState::kMisplaced) continue;
    depots.push_back(segment.fragments(index).depot());
  }
  return depots;
}

bool is_placement_outdated(const pb::Segment& segment, const ClusterView& cluster) {
  SegmentHealth health;
  health.fragments.resize(segment.fragments_size(), FragmentState::kHealthy);
  mark_misplaced_fragments(segment, cluster, health);
  return std::ranges::count(health.fragments, FragmentState::kMisplaced) != 0;
}

bool is_underprotected(const pb::Segment& segment, PolicyId policy, const ClusterView& cluster) {
  const pb::Policy* expected = cluster.find_policy(policy);
  const pb::Policy* actual = cluster.find_policy(segment.policy());
  return expected != nullptr && (segment.parity_count() < expected->parity_count() ||
                                 (actual == nullptr ? 0 : count_tolerated_rooms(*actual)) <
                                     count_tolerated_rooms(*expected));
}

bool has_same_labels(const pb::DepotInfo& first, const pb::DepotInfo& second) {
  return first.host() == second.host() && first.room() == second.room() &&
         first.tier() == second.tier();
}

std::vector<DepotId> list_relabeled_depots(const ClusterView& previous,
                                           const ClusterView& current) {
  std::vector<DepotId> depots;
  for (const pb::DepotInfo& depot : current.get_map().depots()) {
    const pb::DepotInfo* old_depot = previous.find_depot(depot.id());
    if (old_depot != nullptr && !has_same_labels(*old_depot, depot)) depots.push_back(depot.id());
  }
  return depots;
}

LossTolerance compute_loss_tolerance(const pb::Segment& segment, const SegmentHealth& health,
                                     const ClusterView& cluster) {
  Labels hosts;
  Labels rooms;
  for (int index = 0; index < segment.fragments_size(); ++index) {
    if (!is_protecting(health.fragments[index])) continue;
    const pb::DepotInfo& depot = get_depot(segment.fragments(index), cluster);
    hosts.push_back(depot.host());
    rooms.push_back(depot.room());
  }
  return {.depot_count = static_cast<uint32_t>(std::max(health.spare_count, 0)),
          .host_count = count_tolerated_domains(hosts, health.spare_count),
          .room_count = count_tolerated_domains(rooms, health.spare_count)};
}

}  // namespace exnode
