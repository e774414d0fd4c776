#include "exnode/placement.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <map>

#include "common/buffer.h"
#include "common/crc32c.h"
#include "common/hash.h"
#include "exnode/client_report.h"
#include "exnode/policy.h"
#include "exnode/room_spread.h"

namespace exnode {
namespace {

/// A depot with less than this share of its tier's mean free space is skipped in proportion.
constexpr double kBalancedFreeShare = 0.8;
/// A tier is large for a layout if it has this many depots for each fragment. On a smaller one,
/// the copyset that wraps around a ring's end would load its depots noticeably more.
constexpr size_t kMinPartitionSize = 8;

bool is_usable(const pb::DepotInfo& depot, const PlacementOptions& options) {
  return accepts_fragments(depot) && std::ranges::count(options.excluded_depots, depot.id()) == 0;
}

bool is_impaired(const pb::DepotInfo& depot) { return is_avoided_by_all(depot.health()); }

/// The depots chosen for one segment, under the host and room rules.
class Selection {
 public:
  Selection(const pb::Policy& policy, bool is_staged)
      : fragment_count_(get_fragment_count(policy, is_staged)),
        parity_count_(policy.parity_count()),
        room_limit_(get_room_limit(policy, is_staged)) {}

  bool is_complete() const { return depots_.size() == fragment_count_; }
  uint32_t get_complete_size() const { return fragment_count_; }
  uint32_t get_parity_count() const { return parity_count_; }
  const std::vector<DepotId>& get_depots() const { return depots_; }

  bool can_add(const pb::DepotInfo& depot) const {
    return std::ranges::count(hosts_, depot.host()) == 0 &&
           std::ranges::count(rooms_, depot.room()) < room_limit_;
  }

  uint32_t count_fragments(std::string_view room) const { return std::ranges::count(rooms_, room); }

  void add_if_allowed(const pb::DepotInfo& depot) {
    if (!is_complete() && can_add(depot)) add_fragment(&depot, nullptr);
  }

  /// Adds a fragment that ends up on either of two depots, which may be null.
  void add_fragment(const pb::DepotInfo* depot, const pb::DepotInfo* alternative) {
    if (depot != nullptr) {
      depots_.push_back(depot->id());
      hosts_.push_back(depot->host());
      rooms_.push_back(depot->room());
    }
    if (alternative != nullptr) {
      hosts_.push_back(alternative->host());
      if (depot == nullptr || depot->room() != alternative->room()) {
        rooms_.push_back(alternative->room());
      }
    }
  }

 private:
  uint32_t fragment_count_;
  uint32_t parity_count_;
  uint32_t room_limit_;
  std::vector<DepotId> depots_;
  absl::InlinedVector<std::string_view, 16> hosts_;
  absl::InlinedVector<std::string_view, 16> rooms_;
};

std::string describe_requirement(const pb::Policy& policy, std::string_view tier, bool is_staged) {
  std::string text = fmt::format(
      "policy '{}' ({}) requires {} depots on distinct hosts in tier '{}'", policy.name(),
      describe_coding(policy), get_fragment_count(policy, is_staged), tier);
  if (policy.room_count() > 1) {
    text += fmt::format(", at most {} in one room", get_room_limit(policy, is_staged));
  }
  return text;
}

std::string describe_tier(const ClusterView& cluster, std::string_view tier,
                          const PlacementOptions& options) {
  size_t total_count = 0, down_count = 0, draining_count = 0, excluded_count = 0, full_count = 0;
  for (const auto& depot : cluster.get_map().depots()) {
    if (depot.tier() != tier || depot.state() == pb::DEPOT_STATE_REPLACED) continue;
    ++total_count;
    if (depot.state() != pb::DEPOT_STATE_UP) {
      ++down_count;
    } else if (depot.is_draining()) {
      ++draining_count;
    } else if (!is_usable(depot, options)) {
      ++excluded_count;
    } else if (!has_space(depot, options)) {
      ++full_count;
    }
  }
  return fmt::format("the tier has {} depots: {} down, {} draining, {} failing requests, {} {}",
                     total_count, down_count, draining_count, excluded_count, full_count,
                     options.space_class == SpaceClass::kMigration
                         ? "with only the headroom for user writes free"
                         : "full");
}

/// Checks that `tier` can complete `selection`. A host is in one room, so a greedy choice finds a
/// placement whenever one exists.
Status check_tier(const pb::Policy& policy, std::string_view tier, const ClusterView& cluster,
                  const PlacementOptions& options, Selection selection) {
  Selection ignoring_space = selection;
  for (const auto& depot : cluster.get_map().depots()) {
    if (depot.tier() != tier || !is_usable(depot, options)) continue;
    ignoring_space.add_if_allowed(depot);
    if (has_space(depot, options)) selection.add_if_allowed(depot);
    if (selection.is_complete()) return {};
  }
  return make_error(
      ignoring_space.is_complete() ? ErrorCode::kNoSpace : ErrorCode::kPolicyUnsatisfiable,
      "{}, but only {} can be used ({})", describe_requirement(policy, tier, options.is_staged),
      selection.get_depots().size(), describe_tier(cluster, tier, options));
}

Status check_own_layout(const pb::Policy& policy, const ClusterView& cluster,
                        PlacementOptions options) {
  options.is_staged = false;
  return check_tier(policy, policy.tier(), cluster, options, Selection(policy, false));
}

/// A cyclic order of a tier's depots.
struct Ring {
  std::vector<const pb::DepotInfo*> depots;
  absl::flat_hash_map<DepotId, size_t> positions;
};

/// Orders each room by a hash of the names, so that a new depot changes only the copysets around it
/// and a replacement disk takes its predecessor's position, and interleaves the rooms evenly.
Ring build_ring(std::span<const pb::DepotInfo* const> depots, uint64_t ring_index) {
  using Entry = std::pair<uint64_t, const pb::DepotInfo*>;
  std::map<std::string_view, std::vector<Entry>> rooms;
  for (const auto* depot : depots) {
    rooms[depot->room()].emplace_back(mix_bits(ring_index << 32 | compute_crc32c(depot->name())),
                                      depot);
  }
  std::vector<std::pair<double, const pb::DepotInfo*>> ordered;
  for (auto& [room, entries] : rooms) {
    std::ranges::stable_sort(entries, {}, &Entry::first);
    for (size_t rank = 0; rank < entries.size(); ++rank) {
      ordered.emplace_back((double(rank) + 0.5) / double(entries.size()), entries[rank].second);
    }
  }
  std::ranges::stable_sort(ordered, {}, [](const auto& entry) { return entry.first; });
  Ring ring;
  for (const auto& [fraction, depot] : ordered) {
    ring.positions[depot->id()] = ring.depots.size();
    ring.depots.push_back(depot);
  }
  return ring;
}

struct Arc {
  size_t start = 0;
  size_t length = 0;
};

/// Returns the shortest arc of `ring` that holds those of `fragments` that are on it.
Arc find_covering_arc(const Ring& ring, std::span<const FragmentLocation> fragments) {
  std::vector<size_t> positions;
  for (const auto& fragment : fragments) {
    const auto entry = ring.positions.find(fragment.depot);
    if (entry != ring.positions.end()) positions.push_back(entry->second);
  }
  if (positions.empty()) return {};
  std::ranges::sort(positions);
  Arc shortest{positions.front(), positions.back() - positions.front()};
  for (size_t index = 1; index < positions.size(); ++index) {
    const size_t length = ring.depots.size() - (positions[index] - positions[index - 1]);
    if (length < shortest.length) shortest = {positions[index], length};
  }
  return shortest;
}

using DepotFilter = absl::FunctionRef<bool(const pb::DepotInfo&)>;

class Tier {
 public:
  Tier(std::vector<const pb::DepotInfo*> depots, RoomBalance room_balance, CopysetOptions options)
      : depots_(std::move(depots)), room_balance_(room_balance), options_(options) {
    double total_free_bytes = 0;
    size_t usable_count = 0;
    absl::flat_hash_map<std::string_view, uint64_t> spare_bytes_by_host;
    for (const auto* depot : depots_) {
      if (is_usable(*depot, {})) {
        total_free_bytes += double(depot->free_bytes());
        ++usable_count;
        spare_bytes_by_host[depot->host()] +=
            depot->free_bytes() -
            std::min(depot->free_bytes(), get_reserved_bytes(*depot, SpaceClass::kUser));
      }
      cumulative_free_bytes_.push_back(total_free_bytes);
    }
    for (const auto& [host, spare_bytes] : spare_bytes_by_host) {
      hosts_.emplace_back(spare_bytes, host);
      spare_bytes_ += spare_bytes;
    }
    std::ranges::sort(hosts_, std::greater{});
    balanced_free_bytes_ =
        kBalancedFreeShare * total_free_bytes / double(std::max<size_t>(usable_count, 1));
    const size_t ring_count =
        std::max(options.ring_count, is_partitioned(1) ? options.partition_count : 0);
    for (size_t index = 0; index < ring_count; ++index)
      rings_.push_back(build_ring(depots_, index));
  }

  /// Returns `count` consecutive copysets, or none. The first has a depot drawn in proportion to
  /// its free space.
  std::vector<std::vector<DepotId>> select_copysets(const Selection& empty_selection,
                                                    const PlacementOptions& options, size_t count,
                                                    std::mt19937_64& random) const {
    const size_t width = empty_selection.get_complete_size();
    const bool is_aligned = is_partitioned(width);
    const Ring& ring = rings_[random() % count_rings(width)];
    const double point = draw_fraction(random) * cumulative_free_bytes_.back();
    const size_t index =
        std::ranges::lower_bound(cumulative_free_bytes_, point) - cumulative_free_bytes_.begin();
    const auto required_hosts = list_required_hosts(width);
    std::vector<std::vector<DepotId>> copysets;
    for (size_t start = ring.positions.at(depots_[index]->id()); copysets.size() < count;) {
      if (is_aligned) start = start < depots_.size() ? start - start % width : 0;
      Selection selection = empty_selection;
      add_hosts(required_hosts, ring, start, selection, options);
      if (room_balance_.allows_spread(width, selection.get_parity_count())) {
        // Skipping fuller or excluded depots must not leave too many fragments in one room.
        walk_ring(ring, start, selection, options, random, [&](const pb::DepotInfo& depot) {
          return !is_impaired(depot) &&
                 selection.count_fragments(depot.room()) < selection.get_parity_count();
        });
      }
      walk_ring(ring, start, selection, options, random);
      if (!selection.is_complete()) return {};
      start = is_aligned ? start + width : ring.positions.at(selection.get_depots().back()) + 1;
      copysets.push_back(selection.get_depots());
    }
    return copysets;
  }

  /// Adds as many depots as `selection` lacks and this tier has.
  void extend_selection(Selection& selection, const PlacementOptions& options,
                        std::mt19937_64& random) const {
    walk_ring(rings_.front(), random() % depots_.size(), selection, options, random);
  }

  /// Completes `selection` from the copyset that `fragments` came from.
  void complete_copyset(std::span<const FragmentLocation> fragments, Selection& selection,
                        const PlacementOptions& options, std::mt19937_64& random,
                        DepotFilter is_eligible) const {
    if (selection.is_complete()) return;
    const size_t width = selection.get_complete_size();
    const Ring& ring = *std::ranges::min_element(
        std::span(rings_).first(count_rings(width)), {},
        [&](const Ring& other) { return find_covering_arc(other, fragments).length; });
    const Arc arc = find_covering_arc(ring, fragments);
    // A single depot behind each partition's copyset would limit the rate of a rebuild.
    if (is_partitioned(width) && random() % 2 == 0) {
      return walk_ring(ring, arc.start + arc.length, selection, options, random, is_eligible,
                       Direction::kBackward);
    }
    walk_ring(ring, arc.start, selection, options, random, is_eligible);
  }

 private:
  using HostSpace = std::pair<uint64_t, std::string_view>;
  enum class Direction : uint8_t { kForward, kBackward };

  /// Returns whether copysets of `width` depots start only at multiples of `width`.
  bool is_partitioned(size_t width) const {
    return options_.partition_count > 0 && depots_.size() >= kMinPartitionSize * width;
  }

  size_t count_rings(size_t width) const {
    return is_partitioned(width) ? options_.partition_count : options_.ring_count;
  }

  /// Returns the hosts whose space outlasts that of the others even if they hold a fragment of
  /// every segment. A segment that omits one of them wastes capacity.
  std::span<const HostSpace> list_required_hosts(uint32_t fragment_count) const {
    uint64_t remaining_bytes = spare_bytes_;
    size_t count = 0;
    while (count < std::min<size_t>(hosts_.size(), fragment_count) &&
           hosts_[count].first * (fragment_count - count) > remaining_bytes) {
      remaining_bytes -= hosts_[count++].first;
    }
    // Without a spare host there is no choice, and ring order spreads the parity fragments.
    return std::span(hosts_).first(hosts_.size() > fragment_count ? count : 0);
  }

  static void add_hosts(std::span<const HostSpace> hosts, const Ring& ring, size_t start,
                        Selection& selection, const PlacementOptions& options) {
    const size_t size = ring.depots.size();
    for (size_t step = 0; step < size && selection.get_depots().size() < hosts.size(); ++step) {
      const pb::DepotInfo& depot = *ring.depots[(start + step) % size];
      if (std::ranges::count(hosts, std::string_view(depot.host()), &HostSpace::second) != 0 &&
          is_usable(depot, options) && has_space(depot, options) && !is_impaired(depot)) {
        selection.add_if_allowed(depot);
      }
    }
  }

  static double draw_fraction(std::mt19937_64& random) {
    return std::uniform_real_distribution<double>()(random);
  }

  /// The first lap skips depots with little free space at random, and only the third accepts
  /// impaired depots.
  void walk_ring(const Ring& ring, size_t start, Selection& selection,
                 const PlacementOptions& options, std::mt19937_64& random,
                 DepotFilter is_eligible = accepts_fragments,
                 Direction direction = Direction::kForward) const {
    const size_t size = ring.depots.size();
    const size_t stride = direction == Direction::kForward ? 1 : size - 1;
    for (size_t step = 0; step < 3 * size && !selection.is_complete(); ++step) {
      const pb::DepotInfo& depot = *ring.depots[(start + step * stride) % size];
      if (!is_usable(depot, options) || !has_space(depot, options) || !is_eligible(depot)) continue;
      if (step < 2 * size && is_impaired(depot)) continue;
      if (step < size &&
          double(depot.free_bytes()) < draw_fraction(random) * balanced_free_bytes_) {
        continue;
      }
      selection.add_if_allowed(depot);
    }
  }

  std::vector<const pb::DepotInfo*> depots_;
  RoomBalance room_balance_;
  CopysetOptions options_;
  std::vector<double> cumulative_free_bytes_;
  double balanced_free_bytes_ = 0;
  std::vector<HostSpace> hosts_;  ///< By descending bytes that users may add.
  uint64_t spare_bytes_ = 0;
  std::vector<Ring> rings_;
};

/// Returns the cause of a failed ring walk.
Error explain_failure(const pb::Policy& policy, const ClusterView& cluster,
                      const PlacementOptions& options, const Selection& initial_selection) {
  const Status status = check_tier(policy, policy.tier(), cluster, options, initial_selection);
  if (!status) return status.error();
  return {ErrorCode::kPolicyUnsatisfiable,
          describe_requirement(policy, policy.tier(), options.is_staged) +
              ", but depots of one host have different room labels"};
}

}  // namespace

bool accepts_fragments(const pb::DepotInfo& depot) {
  return depot.state() == pb::DEPOT_STATE_UP && !depot.is_draining();
}

bool has_space(const pb::DepotInfo& depot, const PlacementOptions& options) {
  const uint64_t free_bytes =
      options.ignores_capacity ? depot.file_system().free_bytes() : depot.free_bytes();
  const auto headroom_bytes =
      uint64_t(options.headroom_fraction * double(depot.used_bytes() + free_bytes));
  return free_bytes >
         get_reserved_bytes(depot, options.space_class) + headroom_bytes + options.fragment_length;
}

absl::flat_hash_map<std::string_view, uint32_t> compute_room_shares(const ClusterView& cluster,
                                                                    std::string_view tier,
                                                                    uint32_t fragment_count) {
  absl::flat_hash_map<std::string_view, uint32_t> shares;
  uint32_t depot_count = 0;
  for (const pb::DepotInfo& depot : cluster.get_map().depots()) {
    if (depot.tier() != tier || depot.state() == pb::DEPOT_STATE_REPLACED || depot.is_draining())
      continue;
    ++shares[depot.room()];
    ++depot_count;
  }
  for (auto& [room, share] : shares)
    share = (share * fragment_count + depot_count - 1) / depot_count;
  return shares;
}

absl::InlinedVector<std::string_view, 2> list_tiers(const pb::Policy& policy, bool is_staged) {
  if (is_staged && !policy.staging_tier().empty() && policy.staging_tier() != policy.tier()) {
    return {policy.staging_tier(), policy.tier()};
  }
  return {policy.tier()};
}

Status check_placeable(const pb::Policy& policy, const ClusterView& cluster,
                       SpaceClass space_class) {
  return check_own_layout(policy, cluster, {.space_class = space_class});
}

bool lacks_coding_space(const pb::Policy& policy, const ClusterView& cluster) {
  // Even the smallest orders append over one cell, which on a small depot exceeds the fragment for
  // which get_reserved_bytes() allows.
  const Status status = check_own_layout(
      policy, cluster,
      {.space_class = SpaceClass::kMigration, .fragment_length = 2 * uint64_t{policy.cell_size()}});
  return !status && status.error().code == ErrorCode::kNoSpace;
}

struct Placer::Tiers {
  std::map<std::string_view, Tier> by_name;
};

Placer::Placer(std::shared_ptr<const ClusterView> cluster, CopysetOptions options)
    : cluster_(std::move(cluster)) {
  absl::flat_hash_map<std::string_view, std::vector<const pb::DepotInfo*>> depots_by_tier;
  for (const auto& depot : cluster_->get_map().depots()) {
    if (depot.state() != pb::DEPOT_STATE_REPLACED) depots_by_tier[depot.tier()].push_back(&depot);
  }
  auto tiers = std::make_unique<Tiers>();
  for (auto& [name, depots] : depots_by_tier) {
    tiers->by_name.try_emplace(name, std::move(depots), RoomBalance(*cluster_, name), options);
  }
  tiers_ = std::move(tiers);
}

Placer::~Placer() = default;

Result<std::vector<DepotId>> Placer::place_segment(const pb::Policy& policy,
                                                   const PlacementOptions& options,
                                                   std::mt19937_64& random) const {
  return std::move(TRY(place_segments(policy, options, 1, random)).front());
}

Result<std::vector<std::vector<DepotId>>> Placer::place_segments(const pb::Policy& policy,
                                                                 const PlacementOptions& options,
                                                                 size_t count,
                                                                 std::mt19937_64& random) const {
  if (options.is_staged && options.space_class != SpaceClass::kCompaction) {
    TRY(check_own_layout(policy, *cluster_, options));
  }
  const Selection empty_selection(policy, options.is_staged);
  for (const std::string_view name : list_tiers(policy, options.is_staged)) {
    const auto tier = tiers_->by_name.find(name);
    if (tier == tiers_->by_name.end()) continue;
    // Bytes that migration has no space to code would stay on the staging tier, without any limit.
    if (name != policy.tier() && options.space_class == SpaceClass::kUser &&
        lacks_coding_space(policy, *cluster_)) {
      continue;
    }
    auto copysets = tier->second.select_copysets(empty_selection, options, count, random);
    if (!copysets.empty()) return copysets;
  }
  return std::unexpected(explain_failure(policy, *cluster_, options, empty_selection));
}

Result<std::vector<DepotId>> Placer::place_across_tiers(const pb::Policy& policy,
                                                        const PlacementOptions& options,
                                                        std::mt19937_64& random) const {
  const Selection empty_selection(policy, options.is_staged);
  Selection selection = empty_selection;
  if (const auto tier = tiers_->by_name.find(policy.tier()); tier != tiers_->by_name.end()) {
    tier->second.extend_selection(selection, options, random);
  }
  PlacementOptions other_tier_options = options;
  other_tier_options.space_class = SpaceClass::kMigration;
  for (const auto& [name, tier] : tiers_->by_name) {
    tier.extend_selection(selection, other_tier_options, random);
  }
  if (selection.is_complete()) return selection.get_depots();
  return std::unexpected(explain_failure(policy, *cluster_, options, empty_selection));
}

Result<DepotId> Placer::place_replacement(const pb::Policy& policy, const PlacementOptions& options,
                                          std::span<const FragmentLocation> fragments,
                                          size_t fragment_index, std::mt19937_64& random) const {
  Selection remaining(policy, options.is_staged);
  for (size_t index = 0; index < fragments.size(); ++index) {
    if (index == fragment_index) continue;
    const pb::DepotInfo* depot = cluster_->find_depot(fragments[index].depot);
    if (depot == nullptr) {
      return make_error(ErrorCode::kBusy, "depot {} is not in version {} of the cluster map",
                        fragments[index].depot, cluster_->get_map().version());
    }
    remaining.add_fragment(depot, cluster_->find_depot(fragments[index].pending_depot));
  }
  for (const std::string_view name : list_tiers(policy, options.is_staged)) {
    const auto tier = tiers_->by_name.find(name);
    if (tier == tiers_->by_name.end()) continue;
    const auto shares = compute_room_shares(*cluster_, name, remaining.get_complete_size());
    const auto is_below_share = [&](const pb::DepotInfo& depot) {
      const auto share = shares.find(depot.room());
      return share != shares.end() && remaining.count_fragments(depot.room()) < share->second;
    };
    Selection selection = remaining;
    tier->second.complete_copyset(fragments, selection, options, random, is_below_share);
    tier->second.complete_copyset(fragments, selection, options, random, accepts_fragments);
    if (selection.is_complete()) return selection.get_depots().back();
  }
  return std::unexpected(explain_failure(policy, *cluster_, options, remaining));
}

}  // namespace exnode
