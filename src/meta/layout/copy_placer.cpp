#include "meta/layout/copy_placer.h"

#include <algorithm>

#include "exnode/cached_copies.h"
#include "exnode/renewal_interval.h"

namespace exnode::meta {
namespace {

/// With a renewal interval, the time from a segment's placement until the cluster map shows it.
constexpr Duration kReportDelay = 4s;

}  // namespace

Result<DepotId> CopyPlacer::place_segment(const Placer& placer,
                                          std::span<const DepotId> failed_depots, TimePoint now,
                                          std::mt19937_64& random) {
  const ClusterView& cluster = placer.get_cluster();
  const CacheSpace space(cluster);
  TRY(space.check_admission());
  const TimePoint reported_time = now - kReportDelay - get_renewal_interval(cluster);
  for (; !recent_segments_.empty() && recent_segments_.front().first < reported_time;
       recent_segments_.pop_front()) {
    --recent_counts_[recent_segments_.front().second];
  }
  // The other shards are assumed to place as many segments as this one.
  const auto segment_charge =
      int64_t(std::max(cluster.get_shard_count(), 1U) *
              std::min(kMaxCopyOrderBytes, get_max_segment_length(get_copy_policy(), cluster)));
  PlacementOptions options{.space_class = SpaceClass::kMigration};
  std::vector<DepotId> excluded_depots(failed_depots.begin(), failed_depots.end());
  std::vector<std::pair<int64_t, DepotId>> remaining_bytes;
  for (const pb::DepotInfo& depot : cluster.get_map().depots()) {
    if (depot.tier() != kCacheTier || std::ranges::count(failed_depots, depot.id()) != 0) continue;
    const auto admissible_bytes = int64_t(space.get_admissible_bytes(depot));
    if (admissible_bytes == 0) {
      excluded_depots.push_back(depot.id());
    } else if (has_space(depot, options)) {
      remaining_bytes.emplace_back(admissible_bytes - recent_counts_[depot.id()] * segment_charge,
                                   depot.id());
    }
  }
  // The charge is an upper bound, so if it fills every depot, the emptiest takes the segment.
  const int64_t min_bytes = remaining_bytes.empty()
                                ? 0
                                : std::min(segment_charge, std::ranges::max(remaining_bytes).first);
  for (const auto& [byte_count, depot] : remaining_bytes) {
    if (byte_count < min_bytes) excluded_depots.push_back(depot);
  }
  options.excluded_depots = excluded_depots;
  const DepotId depot = TRY(placer.place_segment(get_copy_policy(), options, random)).front();
  recent_segments_.emplace_back(now, depot);
  ++recent_counts_[depot];
  return depot;
}

}  // namespace exnode::meta
