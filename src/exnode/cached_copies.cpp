#include "exnode/cached_copies.h"

#include "common/units.h"
#include "exnode/capacity.h"
#include "exnode/placement.h"
#include "exnode/policy.h"
#include "exnode/repair_space.h"
#include "exnode/rules.h"

namespace exnode {
namespace {

constexpr double kMinMaxFill = 0.01;
// Fractions of CacheSpace::max_fill.
constexpr double kCompactionFraction = 0.8;
constexpr double kAdmissionFraction = 0.9;
constexpr double kEvictionFraction = 0.95;

TierSpace get_depot_space(const pb::DepotInfo& depot) {
  return {.used_bytes = depot.used_bytes(), .total_bytes = depot.used_bytes() + depot.free_bytes()};
}

}  // namespace

const pb::Policy& get_copy_policy() {
  static const pb::Policy policy = [] {
    pb::Policy layout;
    layout.set_id(kCopyPolicy);
    layout.set_name("cached copy");
    layout.set_data_count(1);
    layout.set_cell_size(kDefaultCellSize);
    layout.set_tier(std::string(kCacheTier));
    return layout;
  }();
  return policy;
}

bool is_on_cache_tier(PolicyId policy, const ClusterView& cluster) {
  const pb::Policy* definition = cluster.find_policy(policy);
  return definition != nullptr && definition->tier() == kCacheTier;
}

CacheSpace::CacheSpace(const ClusterView& cluster) {
  // Copies go before a rebuild would lack space. Depots that are only down need none.
  const double headroom = get_outage_fraction(cluster, kCacheTier, pb::DEPOT_STATE_LOST);
  max_fill = std::max(kDefaultMaxFill - headroom, kMinMaxFill);
  const pb::RuleSet& rules = cluster.get_map().rule_set();
  if (rules.max_fill() > 0) max_fill = std::min(max_fill, rules.max_fill());
  for (const pb::Watermark& watermark : rules.watermarks()) {
    if (watermark.tier() == kCacheTier) max_fill = std::min(max_fill, watermark.high());
  }
  // A copy fits on any depot, and each depot has these limits too.
  const TierCapacity capacity = get_tier_capacity(cluster, kCacheTier);
  const TierSpace space{capacity.used_bytes, capacity.used_bytes + capacity.unused_bytes};
  used_bytes = space.used_bytes;
  compaction_limit = space.scale_total(kCompactionFraction * max_fill);
  admission_limit = space.scale_total(kAdmissionFraction * max_fill);
  eviction_limit = space.scale_total(kEvictionFraction * max_fill);
  full_limit = space.scale_total(max_fill);
  for (const pb::DepotInfo& depot : cluster.get_map().depots()) {
    if (depot.tier() == kCacheTier) admissible_bytes += get_admissible_bytes(depot);
  }
  admissible_bytes =
      std::min(admissible_bytes, admission_limit - std::min(admission_limit, used_bytes));
}

Status CacheSpace::check_admission() const {
  if (full_limit == 0) {
    return make_error(ErrorCode::kPolicyUnsatisfiable, "tier '{}' has no depot for cached copies",
                      kCacheTier);
  }
  if (admissible_bytes > 0) return {};
  if (used_bytes < admission_limit) {
    return make_error(ErrorCode::kNoSpace,
                      "no running depot of tier '{}' is below {:.0f}%, the limit for cached copies",
                      kCacheTier, 100 * kAdmissionFraction * max_fill);
  }
  return make_error(ErrorCode::kNoSpace,
                    "tier '{}' holds {}, and takes cached copies only below {}", kCacheTier,
                    format_byte_count(used_bytes), format_byte_count(admission_limit));
}

uint64_t CacheSpace::get_admissible_bytes(const pb::DepotInfo& depot) const {
  if (!accepts_fragments(depot)) return 0;
  const uint64_t limit = get_depot_space(depot).scale_total(kAdmissionFraction * max_fill);
  return limit - std::min(limit, depot.used_bytes());
}

bool CacheSpace::is_full(const pb::DepotInfo& depot) const {
  return get_depot_space(depot).has_reached(max_fill);
}

}  // namespace exnode
